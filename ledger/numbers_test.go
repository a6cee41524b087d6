package ledger

import (
	"strconv"
	"testing"

	"tallybrook.example/leasekeeper/internal/rules/account"
)

func FuzzParseNumberAgreesWithStrconv(f *testing.F) {
	for _, text := range []string{"", "-", "0", "-0", "+7", "--7", "007", "1/", "1:", "-999999999999999999", "9223372036854775808", "-9223372036854775808"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, wantErr := strconv.ParseInt(text, 10, 64)
		if got, err := account.ParseNumber([]byte(text)); got != want || (err == nil) != (wantErr == nil) {
			t.Errorf("%q is %d (%v), want %d (%v)", text, got, err, want, wantErr)
		}
	})
}
