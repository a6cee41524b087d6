package peer

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

const then = clock.Mono(time.Hour)

// bulky returns a message of a little over the given size.
func bulky(id ranges.ID, size int, priority consensus.Priority) *consensus.Message {
	m := &consensus.Message{Range: id, Kind: consensus.OutOfBand, From: 1, To: 2, Term: 1, Priority: priority}
	m.SetOutOfBand(0, make([]byte, size))
	return m
}

func rangesIn(frame []byte) (ids []ranges.ID) {
	var m consensus.Message
	for r := wire.NewReader(frame); r.More() && m.Decode(&r) == nil; {
		ids = append(ids, m.Range)
	}
	return ids
}

func TestOutboxDue(t *testing.T) {
	for _, c := range []struct {
		name    string
		flying  int
		message *consensus.Message
		system  bool
		want    clock.Mono
	}{
		{"lazy waits for the tick", 0, bulky(1, 0, consensus.Lazy), false, clock.Never},
		{"unless it fills a chunk", 0, bulky(1, chunkBytes, consensus.Lazy), false, then},
		{"soon", 0, bulky(1, 0, consensus.Soon), false, then.Add(Soon)},
		{"urgent, with the window just open", startWindow - 1, bulky(1, 0, consensus.Urgent), false, then},
		{"urgent, with it full", startWindow, bulky(1, 0, consensus.Urgent), false, clock.Never},
		{"a system range's ignores the window", startWindow, bulky(1, 0, consensus.Urgent), true, then},
	} {
		o := Outbox{window: startWindow, flights: flights{flying: c.flying}}
		o.add(c.message, c.system)
		if o.due(then) != c.want {
			t.Errorf("%s: got %d, want %d", c.name, o.due(then), c.want)
		}
		o.frame(nil, then)
		if o.due(then) != clock.Never {
			t.Errorf("%s: another frame is due", c.name)
		}
	}
}

func TestLaterMessagesDoNotPutOffAFrame(t *testing.T) {
	o := Outbox{window: startWindow}
	o.add(bulky(1, 0, consensus.Soon), false)
	first := o.due(then)
	o.add(bulky(1, 0, consensus.Soon), false)
	if o.due(then+1) != first {
		t.Errorf("it was due at %d, and now at %d", first, o.due(then+1))
	}
}

func TestOutboxDrops(t *testing.T) {
	for _, c := range []struct {
		name         string
		queued       int
		kind         consensus.Kind
		system, kept bool
	}{
		{"an append at the limit", maxQueuedBytes, consensus.Append, false, true},
		{"an append past it", maxQueuedBytes + 1, consensus.Append, false, false},
		{"a vote at twice the limit", 2 * maxQueuedBytes, consensus.Vote, false, true},
		{"a vote past that", 2*maxQueuedBytes + 1, consensus.Vote, false, false},
		{"a system range's append", 2*maxQueuedBytes + 1, consensus.Append, true, true},
	} {
		o := Outbox{window: startWindow, queued: c.queued}
		if kept := o.add(&consensus.Message{Kind: c.kind}, c.system); kept != c.kept || (len(o.frame(nil, then)) > 0) != c.kept {
			t.Errorf("%s: kept is %t", c.name, kept)
		}
	}
}

func TestWindow(t *testing.T) {
	for _, c := range []struct {
		name           string
		window, flying int
		echo           clock.Mono
		after          time.Duration
		want           int
	}{
		{"grows when it is the limit", startWindow, startWindow / 2, then, slowEcho, startWindow * 3 / 2},
		{"stays when it is not", startWindow, startWindow/2 - 1, then, slowEcho, startWindow},
		{"shrinks when the echo is late", startWindow, startWindow, then, slowEcho + 1, startWindow / 2},
		{"ignores the echo of an earlier frame", startWindow, startWindow, then - 1, time.Hour, startWindow},
		{"has a ceiling", maxWindow, maxWindow, then, 0, maxWindow},
		{"and a floor", chunkBytes, chunkBytes, then, time.Hour, chunkBytes},
	} {
		o := Outbox{window: c.window, flights: flights{[]flight{{then, c.flying}}, c.flying}}
		o.echoed(c.echo, then.Add(c.after), c.after, 0)
		if o.window != c.want || (o.flying == 0) != (c.echo == then) {
			t.Errorf("%s: it is %d, with %d flying", c.name, o.window, o.flying)
		}
	}
}

func TestOutboxKeepsOrderAndNeverHoldsBackASystemRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o, now := Outbox{window: startWindow}, then
		var id ranges.ID
		var system, user []ranges.ID
		send := func(t *rapid.T) {
			now++
			full := o.flying >= o.window
			got := rangesIn(o.frame(nil, now))
			if want := slices.Concat(system, user); len(got) < len(system) || !slices.Equal(got, want[:len(got)]) || full && len(got) > len(system) {
				t.Fatalf("sent %v of %v and %v, with the window full: %t", got, system, user, full)
			}
			system, user = nil, user[len(got)-len(system):]
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": send,
			"echo": func(t *rapid.T) { o.echoed(now-clock.Mono(rapid.IntRange(0, 8).Draw(t, "frames ago")), now, 0, 0) },
			"system": func(*rapid.T) {
				id, system = id+1, append(system, id+1)
				o.add(bulky(id, 10, consensus.Lazy), true)
			},
			"user": func(t *rapid.T) {
				id++
				if o.add(bulky(id, rapid.SampledFrom([]int{10, chunkBytes / 2, startWindow}).Draw(t, "size"), consensus.Lazy), false) {
					user = append(user, id)
				}
			},
		})
		for range len(user) + 1 {
			o.echoed(now, now, 0, 0)
			send(t)
		}
		o.echoed(now, now, 0, 0)
		if len(user) > 0 || o.queued != 0 || o.flying != 0 {
			t.Fatalf("%v never went, and %d bytes are queued and %d flying", user, o.queued, o.flying)
		}
	})
}
