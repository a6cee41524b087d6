package ledger

import (
	"math"
	"strconv"
	"testing"

	"tallybrook.example/leasekeeper/internal/rules/account"
)

func FuzzAnAmountKeepsItsValueAndItsCountOfLegs(f *testing.F) {
	for _, amount := range []int64{0, 100, -100, math.MinInt64, math.MaxInt64} {
		f.Add(amount, uint8(0), false, []byte("+"))
		f.Add(amount, uint8(MaxLegs), true, []byte{})
	}
	f.Fuzz(func(t *testing.T, amount int64, legs uint8, lead bool, rest []byte) {
		count := legCount{int(legs), lead && amount >= 0}
		text := account.AppendCounted(nil, amount, count.legs, count.lead)
		earlier, err := strconv.ParseInt(string(text), 10, 64) // This is how releases 0.2 and 0.3 read it.
		value, got := append(append(text, ' '), rest...), int64(0)
		if _, ok := account.CutNumbers(value, &got); !ok || err != nil || got != amount || earlier != amount || legCountOf(value) != count {
			t.Errorf("%q reads as %d and %+v", value, got, legCountOf(value))
		}
		if legCountOf(rest).legs < 0 {
			t.Errorf("%q has a negative count", rest)
		}
	})
}
