package sheet

import "testing"

func TestACurrencyMayBeGivenByItsNumber(t *testing.T) {
	for cell, want := range map[string]string{"978": "EUR", "392": "JPY", "036": "AUD", "36": "AUD", "1": "1", "USD": "USD", "": ""} {
		if got, err := readRows([]byte("account,id,amount,Currency Code\neast/1,a,5," + cell)); err != nil || got.Rows[0].Currency != want {
			t.Errorf("%q gave %+v, %v", cell, got, err)
		}
	}
}
