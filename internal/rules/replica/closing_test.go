package replica

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

func TestOnlyEntriesThatTakeEffectCloseTime(t *testing.T) {
	s := Initial(&ranges.Descriptor{ID: 1}, 1)
	for _, step := range []struct {
		name                    string
		command                 Command
		stale                   bool
		refused                 error
		time, lastWrite, closed clock.Timestamp
	}{
		{name: "an acquisition", command: Command{Kind: Acquire, Time: 10}, time: 10, closed: 10},
		{name: "a write at a closed time", command: Command{Kind: Write, Time: 10}, refused: ErrOutOfOrder, time: 10, closed: 10},
		{name: "a write with no time", command: Command{Kind: Write}, refused: ErrOutOfOrder, time: 10, closed: 10},
		{name: "a renewal under an old lease", command: Command{Kind: Renew, Time: 90, Closed: 90}, stale: true, refused: ErrLeaseChanged, time: 10, closed: 10},
		{name: "a prepare", command: Command{Kind: Write, Time: 20, Closed: 19, Parts: 1}, time: 20, lastWrite: 20, closed: 19},
		{name: "an acquisition that inherits it", command: Command{Kind: Acquire, Time: 30}, time: 30, lastWrite: 20, closed: 19},
		{name: "a renewal by a slower clock", command: Command{Kind: Renew, Time: 15, Closed: 15}, time: 30, lastWrite: 20, closed: 19},
		{name: "a renewal", command: Command{Kind: Renew, Time: 40, Closed: 35}, time: 40, lastWrite: 20, closed: 35},
	} {
		c := step.command
		c.Sequence, c.Seen, c.Over, c.Holder, c.Period = s.Lease.Sequence, s.Lease, s.Head, lease.Holder{Replica: 1}, lease.Period{Length: 1}
		if step.stale {
			c.Sequence--
		}
		logged, err := DecodeCommand(c.Encode())
		if err != nil {
			t.Fatalf("decoding %s gave %v", step.name, err)
		}
		refused := s.Apply(Position{s.Applied.Index + 1, 2}, &logged).Refused
		if err := s.DecodeProgress(s.AppendProgress(nil)); err != nil {
			t.Fatal(err)
		}
		if !errors.Is(refused, step.refused) || s.Time != step.time || s.LastWrite != step.lastWrite || s.Closed != step.closed {
			t.Errorf("%s gave %v, and left the time at %d, the last write at %d and %d closed", step.name, refused, s.Time, s.LastWrite, s.Closed)
		}
	}
}
