package changes

import (
	"context"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/storage/history"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

const (
	// dispatchEvery is the least time between two reads of a history that is being kept up with. A busy
	// node would otherwise wake a session, and send a response, for every write.
	dispatchEvery = 15 * time.Millisecond
	// keptBytes bounds the records that wait for sessions, and is about five seconds of a holder at its peak.
	// A session that falls further behind reads the history by itself.
	keptBytes = 8 << 20
)

// dispatcher reads the node's history once for all the sessions that are keeping up, and gives each
// the records that it may want. A session then costs what it delivers, and not what the node writes.
type dispatcher struct {
	// mu guards the rest, the shared ranges and the inboxes. It may be held while waiting on the disk.
	mu     sync.Mutex
	reader *history.Reader
	// passes counts the times that the reader has come to the end of the history.
	passes uint64
	// ranges are by their first keys. They were last surveyed at surveyedAt, when the node's replicas were local.
	ranges     map[string]*sharedRange
	surveyedAt clock.Mono
	local      replicas.Entries
	// wanted is signalled when the first range is shared.
	wanted  chan struct{}
	inboxes feed.Index[*inbox]
	// kept has the latest records that some inbox was given, from the one numbered first.
	kept      []dispatched
	first     uint64
	keptBytes int
}

// dispatched is a record that is known to be the next of its range. Nothing changes it.
type dispatched struct {
	*history.Record
	of *sharedRange
}

// inbox has the numbers of the records that wait for one session.
type inbox struct {
	numbers []uint64
	// overrun means that one of them was dropped before the session took it. The inbox then gets no more.
	overrun bool
	// ready is signalled by each new number.
	ready chan struct{}
}

func newDispatcher(log *history.Log) *dispatcher {
	// Numbers start from 1, so that zero is below them all.
	return &dispatcher{reader: log.NewReader(), ranges: map[string]*sharedRange{}, wanted: make(chan struct{}, 1), first: 1}
}

func sizeOf(record *history.Record) int { return len(record.Effects) + recordBytes }

// Dispatch wakes each session when the history has something for it, until ctx ends. Without it,
// sessions find their changes only when their next steps are due.
func (s *Service) Dispatch(ctx context.Context) {
	for d := s.dispatcher; ctx.Err() == nil; {
		pacer := s.loop.Admission.NewPacer()
		d.mu.Lock()
		caughtUp, more := d.read(), (<-chan struct{})(d.wanted)
		if len(d.ranges) > 0 {
			more = d.reader.Appended()
		}
		d.mu.Unlock()
		if pacer.Yield(ctx) == nil && caughtUp {
			time.Sleep(dispatchEvery)
			select {
			case <-more:
			case <-ctx.Done():
			}
		}
	}
}

// read does a bounded amount of work, and reports whether it has come to the end of the history. The caller holds mu.
func (d *dispatcher) read() (caughtUp bool) {
	if len(d.ranges) == 0 {
		return true
	}
	defer d.reader.Shed()
	for read := 0; read < stepReadBytes; {
		record := d.reader.Next()
		if record == nil {
			d.passes++
			return true
		}
		read += sizeOf(record)
		switch r := d.ranges[string(record.Span.Start)]; {
		case r == nil || record.Time <= r.after:
		case record.Previous > r.after || !r.isStill(record.Span, record.Generation, record.Epoch):
			d.retire(r)
		default:
			d.dispatch(record, r)
			r.written, r.after, r.closed = record.Time, record.Time, max(r.closed, record.Closed)
		}
	}
	return false
}

func (d *dispatcher) dispatch(record *history.Record, of *sharedRange) {
	number, given := d.first+uint64(len(d.kept)), false
	change, err := state.Effects(record.Effects).Change(feed.Everything)
	if err != nil || record.ChangesLoss {
		change = nil
	} else if change == nil {
		return
	}
	d.inboxes.Match(record.Span, change, func(in *inbox) {
		if last := len(in.numbers) - 1; d.checkOverrun(in) || last >= 0 && in.numbers[last] == number {
			return
		}
		in.numbers, given = append(in.numbers, number), true
		loop.Signal(in.ready)
	})
	if !given {
		return
	}
	own := *record
	own.Span, own.Effects = of.desc.Span, slices.Clone(record.Effects)
	d.kept, d.keptBytes, of.lastKept = append(d.kept, dispatched{&own, of}), d.keptBytes+sizeOf(record), number
	d.keepOnly(keptBytes)
}

// keepOnly drops the oldest records.
func (d *dispatcher) keepOnly(bytes int) {
	for d.keptBytes > bytes {
		d.first, d.keptBytes = d.first+1, d.keptBytes-sizeOf(d.kept[0].Record)
		d.kept[0], d.kept = dispatched{}, d.kept[1:]
	}
}

func (d *dispatcher) checkOverrun(in *inbox) bool {
	if len(in.numbers) > 0 && in.numbers[0] < d.first {
		in.numbers, in.overrun = nil, true
	}
	return in.overrun
}

// take reads on, and returns about as many of an inbox's records as one step may send. After an
// overrun it returns none, and the inbox starts afresh.
func (d *dispatcher) take(in *inbox) (records []dispatched, more, overrun bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.read()
	select {
	case <-in.ready:
	default:
	}
	overrun, in.overrun = d.checkOverrun(in), false
	for bytes := 0; bytes < stepSendBytes && len(in.numbers) > 0; in.numbers = in.numbers[1:] {
		next := d.kept[in.numbers[0]-d.first]
		records, bytes = append(records, next), bytes+sizeOf(next.Record)
	}
	return records, len(in.numbers) > 0, overrun
}

// hasTaken reports whether no record of r waits in the inbox, or has been dropped from it. The caller holds dispatcher.mu.
func (in *inbox) hasTaken(r *sharedRange) bool {
	return !in.overrun && (len(in.numbers) == 0 || in.numbers[0] > r.lastKept)
}

func (d *dispatcher) open(filter feed.Filter) *inbox {
	in := &inbox{ready: make(chan struct{}, 1)}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inboxes.Add(filter, in)
	return in
}

func (d *dispatcher) close(in *inbox) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.inboxes.Remove(in); d.inboxes.Len() == 0 {
		clear(d.ranges)
		d.keepOnly(0)
		d.local = nil
	}
}
