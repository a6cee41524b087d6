package peer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

func TestEachRangesMessagesArriveWholeAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o, now := Outbox{window: startWindow}, then
		var far gathering
		owed, terms := map[ranges.ID][]uint64{}, uint64(0)
		arrive := func(messages []byte) {
			var m consensus.Message
			for r := wire.NewReader(messages); r.More(); owed[m.Range] = owed[m.Range][1:] {
				if err := m.Decode(&r); err != nil || owed[m.Range][0] != m.Term {
					t.Fatalf("got message %d of range %d and %v, when %v were owed", m.Term, m.Range, err, owed)
				}
			}
		}
		send := func(*rapid.T) {
			if now = now.Add(pieceGap); o.pieceDue(now) <= now {
				sent := o.multipart.cut(o.sent, now)
				var p piece
				if r := wire.NewReader(sent.encode(nil)); p.decode(&r) != nil {
					t.Fatal("a piece cannot be read")
				}
				messages, _ := far.add(&p, now)
				arrive(messages)
			}
			arrive(o.frame(nil, now))
		}
		echo := func(*rapid.T) { o.echoed(now, now, 0, 0) }
		t.Repeat(map[string]func(*rapid.T){"send": send, "echo": echo, "add": func(t *rapid.T) {
			m := bulky(ranges.ID(rapid.IntRange(1, 3).Draw(t, "range")), rapid.SampledFrom([]int{10, 10, startWindow, largeMessage}).Draw(t, "size"), consensus.Lazy)
			terms++
			m.Term = terms
			if o.add(m, false) {
				owed[m.Range] = append(owed[m.Range], terms)
			}
		}})
		for o.queued+o.multipart.queued > 0 {
			echo(t)
			send(t)
		}
		for id, left := range owed {
			if len(left) > 0 || len(far) > 0 {
				t.Fatalf("range %d never got %v, and %d multipart messages are unfinished", id, left, len(far))
			}
		}
	})
}

func TestOnlyALeadersMessagesWaitForAMultipartMessage(t *testing.T) {
	for kind, waits := range map[consensus.Kind]bool{
		consensus.Append: true, consensus.Ping: true,
		consensus.AppendReply: false, consensus.PreVote: false, consensus.VoteReply: false, consensus.Resign: false,
	} {
		o := Outbox{window: startWindow}
		o.add(bulky(1, largeMessage, consensus.Urgent), false)
		o.add(&consensus.Message{Range: 1, Kind: kind}, false)
		if waited := len(o.frame(nil, then)) == 0; waited != waits {
			t.Errorf("a message of kind %d waited: %t", kind, waited)
		}
	}
}

func TestOnlyTheWholeOfOneMultipartMessageIsDelivered(t *testing.T) {
	part := func(sum uint64, offset int) piece {
		return piece{id: 1, sum: sum, size: 3, offset: offset, data: []byte{byte(offset)}}
	}
	for _, c := range []struct {
		name   string
		pieces []piece
		whole  bool
	}{
		{"every piece", []piece{part(1, 0), part(1, 1), part(1, 2)}, true},
		{"one lost", []piece{part(1, 0), part(1, 2)}, false},
		{"one repeated", []piece{part(1, 0), part(1, 1), part(1, 1)}, false},
		{"the start of one and the end of another", []piece{part(1, 0), part(2, 1), part(2, 2)}, false},
		{"sent again from the start", []piece{part(1, 0), part(1, 1), part(1, 0), part(1, 1), part(1, 2)}, true},
	} {
		var g gathering
		var got []byte
		for _, p := range c.pieces {
			messages, _ := g.add(&p, then)
			got = append(got, messages...)
		}
		if g.expire(then.Add(gatherTimeout + 1)); bytes.Equal(got, []byte{0, 1, 2}) != c.whole || !c.whole && got != nil || len(g) > 0 {
			t.Errorf("%s: got %v, and %d are kept", c.name, got, len(g))
		}
	}
}

// modelLink carries frames at a fixed rate, and echoes each of them.
type modelLink struct {
	bytesPerSecond int
	trip           time.Duration
}

func (l modelLink) carry(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(l.bytesPerSecond)
}

// drain sends all that o has, and returns how long that took and the longest round trip. best is what the sender takes for the shortest.
func (l modelLink) drain(o *Outbox, best time.Duration) (took, worst time.Duration) {
	type echo struct{ sent, arrives clock.Mono }
	var echoes []echo
	now, free := then, then
	send := func(bytes int) {
		free = max(free, now).Add(l.carry(bytes))
		echoes = append(echoes, echo{now, free.Add(l.trip)})
	}
	for ; o.queued+o.flying+o.multipart.queued+o.multipart.pieces.flying > 0; now = now.Add(pieceGap) {
		for ; len(echoes) > 0 && echoes[0].arrives <= now; echoes = slices.Delete(echoes, 0, 1) {
			worst = max(worst, now.Sub(echoes[0].sent))
			o.echoed(echoes[0].sent, now, now.Sub(echoes[0].sent), best)
		}
		if o.pieceDue(now) <= now {
			send(len(o.multipart.cut(o.sent, now).data))
		} else if o.messagesDue(now) <= now {
			send(len(o.frame(nil, now)))
		}
	}
	return now.Sub(then), worst
}

func TestAMultipartMessageFillsTheLinkAndKeepsItsQueueShort(t *testing.T) {
	const size = 14 << 20
	for _, l := range []modelLink{{250e3, 75 * time.Millisecond}, {1e6, 30 * time.Millisecond}, {1e6, 150 * time.Millisecond}, {10e6, 75 * time.Millisecond}} {
		o := Outbox{window: startWindow}
		o.multipart.add(1, make([]byte, size), 0)
		if took, worst := l.drain(&o, l.trip); worst > 375*time.Millisecond || took > l.carry(size)*11/10+8*l.trip {
			t.Errorf("%+v: it took %v where the link needs %v, and round trips up to %v", l, took, l.carry(size), worst)
		}
	}
}

// At one floor's worth in each round trip, each of these would take over 60 of them.
func TestDistanceIsNotTakenForAQueue(t *testing.T) {
	// The peer was near until just now.
	const total, near = 4 << 20, 30 * time.Millisecond
	for _, trip := range []time.Duration{280 * time.Millisecond, 360 * time.Millisecond} {
		for _, size := range []int{total, 16 << 10} {
			o := Outbox{window: startWindow, bareTrip: near}
			for range total / size {
				o.add(bulky(1, size, consensus.Urgent), false)
			}
			if took, _ := (modelLink{100e6, trip}).drain(&o, near); took > 16*trip {
				t.Errorf("messages of %d bytes took %v over a round trip of %v", size, took, trip)
			}
		}
	}
}
