package sheet

import "testing"

func TestACurrencyMayBeGivenByItsNumber(t *testing.T) {
	for cell, want := range map[string]string{"978": "EUR", "392": "JPY", "036": "AUD", "36": "AUD", "1": "1", "USD": "USD", "": ""} {
		if got, err := readRows([]byte("account,id,amount,Currency Code\neast/1,a,5," + cell)); err != nil || got.Rows[0].Currency != want {
			t.Errorf("%q gave %+v, %v", cell, got, err)
		}
	}
}

func TestEveryCurrencyColumnCounts(t *testing.T) {
	for _, names := range []string{"CCY,Currency Code", "currency,ccy"} {
		start := "account,id,amount," + names + "\neast/1,a,5,"
		for _, cells := range []string{",USD", "USD,", "USD,usd", "USD,840"} {
			if got, err := readRows([]byte(start + cells)); err != nil || got.Rows[0].Currency != "USD" {
				t.Errorf("%s under %s gave %+v, %v", cells, names, got, err)
			}
		}
		if _, err := readRows([]byte(start + "EUR,USD")); err == nil {
			t.Errorf("two currencies passed under %s", names)
		}
	}
}
