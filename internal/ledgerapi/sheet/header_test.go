package sheet

import (
	"strings"
	"testing"
)

func TestAnUnknownColumnRefusesTheFileUnlessItIsIgnored(t *testing.T) {
	for name, cell := range map[string]string{
		"side": "debit", "entry_side": "DEBIT", "Af Bij": "Af", "D/K": "D", "Soll/Haben": "S", "status": "failed", "Währung": "USD",
		"Currency (ISO)": "JPY", "Transaction Currency": "USD", "Transaction Type": "Debit", "kind": "debit", "date": "2027-01-05", "": "D",
	} {
		file := []byte("account,id," + name + ",amount\neast/1,a," + cell + ",1250\n")
		if got, err := readRows(file, "another"); err == nil || !strings.Contains(err.Error(), "--ignore-column") {
			t.Errorf("the column %q gave %q, %v", name, describe(got), err)
		}
		if got, err := readRows(file, name); err != nil || got.Rows[0].Amount != 1250 || got.Rows[0].Kind != Post || got.Rows[0].Currency != "" {
			t.Errorf("with the column %q ignored, got %+v, %v", name, got.Rows, err)
		}
	}
}

func TestOnlyAColumnThatAPostCanDoWithoutMayBeIgnored(t *testing.T) {
	file := []byte("account,id,amount,time,currency,kind,transfer\neast/1,a,5,noon,points,post,\n")
	if got, err := readRows(file, "time", "currency"); err != nil || !got.Rows[0].Time.IsZero() || got.Rows[0].Currency != "" {
		t.Errorf("got %+v, %v", got.Rows, err)
	}
	for _, name := range []string{"account", "id", "amount", "kind", "transfer"} {
		if _, err := readRows(file, name); err == nil || !strings.Contains(err.Error(), name+" cannot be ignored") {
			t.Errorf("ignoring %s gave %v", name, err)
		}
	}
}
