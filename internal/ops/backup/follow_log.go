package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
)

const (
	// A write can be restored once a segment has a mark that is past it. Marks trail by up to 6.5 s, and a
	// segment ends at the first mark after segmentEvery. Of the 15 s that may be at risk, over 5 s are left for the upload.
	segmentEvery = 2 * time.Second
	// segmentBytes ends a segment sooner. A follower holds one that is filling and one that is being saved.
	segmentBytes = 32 << 20
	// longestStepBack is how long the times that can be restored may stand still, because this machine's clock was set back.
	longestStepBack = time.Minute
)

var (
	errLostKeysChanged = errors.New("lost keys were restored or released, which only a base records")
	errClockSetBack    = errors.New("this machine's clock has been set back")
	errRivalFollower   = errors.New("another command is following the same shard into this backup")
)

// saveLog returns nil when ctx ends, or an error that waiting will not cure.
func (f *follower) saveLog(ctx context.Context) error {
	// deadCursor is one from which the feed cannot go on.
	deadCursor := ""
	var kept readings
	var watching sync.WaitGroup
	defer watching.Wait()
	watch, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	watching.Go(func() { f.clocks.run(watch, f.cluster) })
	for ctx.Err() == nil {
		last, err := f.resumeFrom(ctx)
		if err == nil {
			f.saved.Store(new(*last))
			w := &logWriter{follower: f, last: *last}
			switch {
			case last.Cursor == deadCursor || last.Cursor == "":
				w.last.Cursor = ""
				f.clocks.take() // They may be from before this machine's clock was set back.
			case len(kept) > 0:
				w.readings = kept
			default:
				w.readings = readings{{timestamp: last.Time, unixMilli: last.UnixMilli}}
			}
			err = w.follow(ctx)
			kept = w.readings
			last.Cursor = cmp.Or(w.last.Cursor, last.Cursor)
		}
		switch is := func(target error) bool { return errors.Is(err, target) }; {
		case ctx.Err() != nil:
		case is(client.ErrCompacted), is(client.ErrRewritten), is(errLostKeysChanged), is(errClockSetBack):
			f.opts.Logger.Error("the log has a gap, and later times cannot be restored until there is a new base", "reason", err)
			deadCursor = last.Cursor
		case is(errRivalFollower), is(errBackupReplaced), is(backuplog.ErrDamaged), is(client.ErrOtherCluster), is(client.ErrInvalid), is(client.ErrDenied):
			return err
		default:
			f.opts.Logger.Warn("cannot save the log, and will try again", "error", err)
			system.Pause(ctx, segmentEvery)
		}
	}
	return nil
}

// resumeFrom returns the header that the shard's next segment follows. If the location has lost its last segments,
// their numbers are not used again: a base stands for all that is numbered below its anchor.
func (f *follower) resumeFrom(ctx context.Context) (*backuplog.Header, error) {
	var latest base
	events, err := f.refreshBase(ctx, &latest)
	if err != nil {
		return nil, err
	}
	shard := f.opts.Shard.Index
	last, err := f.lastHeader(ctx, shard)
	if errors.Is(err, backuplog.ErrDamaged) {
		f.opts.Logger.Error("the log ends in damage, and later times cannot be restored until there is a new base", "reason", err)
		last = &backuplog.Header{Place: f.place(shard, 0)}
		last.Number, err = f.lastSegment(ctx, shard)
	}
	if err = cmp.Or(f.checkIdentity(ctx), err); err != nil {
		return nil, err
	}
	if known := *f.saved.Load(); known.Number > last.Number {
		last = &known
	}
	used := lastOf(events.restarts[shard]) - 1
	if latest.Number != 0 {
		used = max(used, latest.Anchors[shard])
	}
	if used > last.Number {
		return &backuplog.Header{Place: f.place(shard, used)}, nil
	}
	return last, nil
}

// logWriter saves one call of the feed.
type logWriter struct {
	*follower
	// last is the header of the last segment saved. With no cursor, the feed starts at the present.
	last     backuplog.Header
	readings readings
	// wrote is set once it has saved a segment.
	wrote bool
}

// pending is what the feed has delivered since the last segment.
type pending struct {
	records []backuplog.Record
	size    int
	mark    backuplog.Mark
}

// follow reads the feed while the last segment is being saved. It saves what it has before it returns why it ended.
func (w *logWriter) follow(ctx context.Context) error {
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	saving, stopSaving := outlast(ctx, w.opts.Timeout)
	defer stopSaving()

	full, from := make(chan pending), w.last.Mark
	var readErr, saveErr error
	go func() {
		defer close(full)
		readErr = w.read(reading, from, full)
	}()
	for p := range full {
		if saveErr == nil {
			saveErr = w.save(saving, p)
		}
		if saveErr != nil {
			stopReading()
		}
	}
	return cmp.Or(saveErr, readErr)
}

// read divides the feed into segments.
func (f *follower) read(ctx context.Context, from backuplog.Mark, full chan<- pending) error {
	next := pending{mark: from}
	var endedAt time.Time
	end := func() {
		if len(next.records) > 0 || next.mark.Cursor != from.Cursor {
			full <- next
			next, from, endedAt = pending{mark: next.mark}, next.mark, time.Now()
		}
	}
	defer end()
	opts := client.FeedOptions{Cursor: from.Cursor, Shard: f.opts.Shard.Index, Shards: f.Shards, Parts: true}
	for event, err := range client.FollowFunc(f.cluster.runFeed).Feed(ctx, client.Span{}, opts) {
		switch {
		case err != nil:
			return err
		case event.Mark != nil:
			next.mark = backuplog.Mark{Cursor: event.Mark.Cursor, Time: clock.Timestamp(event.Mark.Time)}
			if time.Since(endedAt) >= segmentEvery || f.stopping.Load() {
				end()
			}
		case event.Change.LostKeysChanged:
			return errLostKeysChanged
		default:
			next.records = backuplog.AppendRecords(next.records, event.Change)
			if next.size += event.Change.SizeVT(); next.size >= segmentBytes {
				end()
			}
		}
	}
	return nil
}

// save writes one segment, or several if the clocks leapt or stood still on the way to p's mark.
// The first has all the records, so each may have the mark's cursor.
func (w *logWriter) save(ctx context.Context, p pending) error {
	w.readings = append(w.readings, w.clocks.take()...)
	if last := lastOf(w.readings); last.timestamp < p.mark.Time || time.Since(time.UnixMilli(last.unixMilli)) > segmentEvery/2 {
		w.clocks.read(ctx, w.cluster)
		w.readings = append(w.readings, w.clocks.take()...)
	}
	var steps []clock.Timestamp
	if w.last.Cursor != "" {
		steps = w.readings.stepsBetween(w.last.Mark, p.mark.Time)
	}
	for _, p.mark.Time = range append(steps, p.mark.Time) {
		unspent := w.readings
		if err := w.saveSegment(ctx, p); err != nil {
			w.readings = unspent // The next attempt may have an earlier mark.
			return err
		}
		p.records = nil
	}
	return nil
}

func (w *logWriter) saveSegment(ctx context.Context, p pending) error {
	shard := w.opts.Shard.Index
	h := backuplog.Header{Place: w.place(shard, w.last.Number+1), Mark: p.mark, Previous: w.last.Cursor, Revoked: max(w.last.Revoked, w.revoked.Load())}
	h.UnixMilli, h.Doubt = w.date(h.Time)
	if h.Previous != "" {
		if w.last.UnixMilli-time.Now().UnixMilli() > longestStepBack.Milliseconds() {
			return errClockSetBack
		}
		// A restore searches by this time, so it stands still while the clock repeats one.
		h.UnixMilli = max(h.UnixMilli, w.last.UnixMilli)
	}
	if h.Previous == "" {
		if err := w.events().Put(ctx, fmt.Sprintf(restartFormat, shard, h.Number), nil); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	segment, err := backuplog.Encode(h, p.records)
	if err == nil {
		err = w.log(shard).Put(ctx, backuplog.Name(h.Number), segment)
	}
	// The first name may go to an upload that was given up and arrived after all. The log can go on from that.
	if errors.Is(err, fs.ErrExist) && w.wrote {
		return errRivalFollower
	} else if err == nil {
		w.last, w.wrote = h, true
		w.saved.Store(&h)
	}
	return err
}

// date returns the time of a mark, and its doubt.
func (w *logWriter) date(t clock.Timestamp) (unixMilli, doubt int64) {
	if w.last.Cursor != "" && t == w.last.Time {
		return w.last.UnixMilli, w.last.Doubt
	}
	earliest, known := w.readings.earliest(t)
	if unixMilli = w.readings.date(t, time.Now()); known {
		doubt = max(unixMilli-earliest, 0)
	}
	return unixMilli, doubt
}
