package peer

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

func FuzzTimeFrame(f *testing.F) {
	whole := (&TimeFrame{Asker: 1, Number: 2, ClockPeer: 3, Now: clock.Time{Wall: 4, Mono: 5}, Machine: 6}).Encode(TimeReplyFrame)[1:]
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second TimeFrame
		if first.Decode(data) == nil && (second.Decode(first.Encode(TimeReplyFrame)[1:]) != nil || first != second) {
			t.Errorf("%+v came back as %+v", first, second)
		}
	})
}
