package changes

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/storage/history"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

var rangeSpan = keys.Span{Start: []byte("a"), End: []byte("m")}

// sharing returns a dispatcher whose one range has had its writes up to 10.
func sharing() (*history.Log, *dispatcher, *sharedRange) {
	log := history.InMemory()
	d, r := newDispatcher(log), &sharedRange{desc: &ranges.Descriptor{Span: rangeSpan, Generation: 5}, written: 10, after: 10}
	d.ranges["a"] = r
	return log, d, r
}

// write returns a record that concerns every feed of the range.
func write(previous, at clock.Timestamp) *history.Record {
	return &history.Record{Span: rangeSpan, Generation: 5, Previous: previous, Time: at, Closed: at, ChangesLoss: true}
}

func TestOnlyTheNextRecordOfTheSameRangeIsDispatched(t *testing.T) {
	for name, c := range map[string]struct {
		edit           func(*history.Record)
		given, retired bool
	}{
		"the next":             {func(*history.Record) {}, true, false},
		"after a move":         {func(r *history.Record) { r.Generation++ }, true, false},
		"a repeat":             {func(r *history.Record) { r.Previous, r.Time = 9, 10 }, false, false},
		"another range's":      {func(r *history.Record) { r.Span = keys.Span{Start: []byte("m")} }, false, false},
		"after a gap":          {func(r *history.Record) { r.Previous++ }, false, true},
		"after a split":        {func(r *history.Record) { r.Span.End = []byte("f") }, false, true},
		"after a recovery":     {func(r *history.Record) { r.Epoch++ }, false, true},
		"from an older branch": {func(r *history.Record) { r.Generation-- }, false, true},
	} {
		log, d, r := sharing()
		in, elsewhere := d.open(feed.Filter{Shards: 1}), d.open(feed.Filter{Span: keys.Span{Start: []byte("x")}, Shards: 1})
		record := write(10, 20)
		c.edit(record)
		log.Append(record)
		records, _, _ := d.take(in)
		if (len(records) == 1) != c.given || (r.closed == 20) != c.given || r.retired != c.retired || len(elsewhere.ready) > 0 {
			t.Errorf("%s: %d records were given, and the range is %+v", name, len(records), r)
		}
	}
}

// A write can apply between a session's reading and its survey. The simulation runs the two as one event, and so cannot show this.
func TestTimeIsClosedOnlyBehindTheWritesThatHaveBeenTaken(t *testing.T) {
	log, d, r := sharing()
	s, sub := &Session{inbox: d.open(feed.Filter{Shards: 1})}, &subscription{shared: r, after: 10}
	log.Append(write(10, 20))
	expect := func(stage string, want clock.Timestamp) {
		shared := r.follow(replicas.Progress{LastWrite: 20, Time: 30, Closed: 30}, d.passes)
		if s.takePosition(sub); !shared || sub.closed != want || sub.after != max(want, 10) {
			t.Errorf("%s, the range is shared: %t, and the keys are at %+v", stage, shared, sub)
		}
	}
	expect("with the write unread", 0)
	d.read()
	expect("with the write in the inbox", 0)
	d.take(s.inbox)
	expect("with the write taken", 30)

	missing := replicas.Progress{LastWrite: 40, Time: 40, Closed: 40}
	for range 2 {
		d.read()
		r.retired = !r.follow(missing, d.passes)
	}
	if !r.retired || r.closed != 30 {
		t.Errorf("with a write that the history lacks, the range is %+v", r)
	}
}

func TestASessionThatFallsBehindIsToldAndHoldsNoMemory(t *testing.T) {
	log, d, r := sharing()
	slow, quick := d.open(feed.Filter{Shards: 1}), d.open(feed.Filter{Shards: 1})
	for at := clock.Timestamp(10); at < 10+2*(keptBytes>>20); at++ {
		record := write(at, at+1)
		record.Effects = make([]byte, 1<<20)
		log.Append(record)
		if records, _, overrun := d.take(quick); len(records) != 1 || overrun || !quick.hasTaken(r) || slow.hasTaken(r) || d.keptBytes > keptBytes {
			t.Fatalf("at %d, the quick session got %d records, and %d bytes are kept", at, len(records), d.keptBytes)
		}
	}
	if records, _, overrun := d.take(slow); len(records) > 0 || !overrun {
		t.Errorf("the slow session got %d records, and overrun is %t", len(records), overrun)
	}
	d.close(slow)
	if d.close(quick); len(d.kept)+len(d.ranges) > 0 {
		t.Errorf("with no session, %d records and %d ranges are kept", len(d.kept), len(d.ranges))
	}
}
