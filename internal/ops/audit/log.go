package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
)

const (
	// maxUnwritten bounds each kind's records that wait for the disk. Further ones are counted,
	// and commits are refused.
	maxUnwritten = 16 << 10
	// writeEvery spaces the writes that nobody waits for, so a flood costs few syncs.
	writeEvery = 50 * time.Millisecond
)

// Config says where a Log is kept.
type Config struct {
	FS  vfs.FS
	Dir string
	// Node is the node's advertised address. A node has that even before it has an ID.
	Node   string
	Logger *slog.Logger
	// FileBytes is the size of one file. Zero is 8 MiB.
	FileBytes int64
}

// Log is safe for concurrent use. It keeps records in memory until Run writes them.
type Log struct {
	cfg Config
	// wake tells Run of new records, and urgent that somebody waits for them to be written.
	wake   chan struct{}
	urgent chan struct{}
	// copyable tells Uncopied of new records.
	copyable chan struct{}
	kinds    map[Kind]*ofKind

	mu       sync.Mutex // guards these and each kind's memory, and is never held across a disk wait
	latest   int64
	uncopied uncopied
}

type ofKind struct {
	files    *files
	thinning *thinning
	// unwritten is only appended to, until Run drops the first ones once it has written them.
	unwritten []Record
	dropped   uint64
	// next is the write that will take all of unwritten. It is nil while nobody waits for that.
	next *groupCommit
}

// groupCommit is one write and sync, shared by all who began to wait before it started.
type groupCommit struct {
	done chan struct{}
	err  error // set before done is closed
}

// ErrNotRecorded means that a record may not be on disk, so its action must not be carried out.
var ErrNotRecorded = errors.New("nothing was done, because this node cannot write its audit log")

var errSlowDisk = errors.New("its disk is stalled or too slow")

// New returns a log that has yet to touch the disk.
func New(cfg Config) *Log {
	l := &Log{cfg: cfg, wake: make(chan struct{}, 1), urgent: make(chan struct{}, 1), copyable: make(chan struct{}, 1), kinds: map[Kind]*ofKind{}}
	for _, kind := range Kinds {
		l.kinds[kind] = &ofKind{files: newFiles(cfg, kind), thinning: newThinning(kind)}
	}
	return l
}

// Commit records actions of one kind that are about to be carried out, and returns once the records
// are synced or ctx ends. It fills in their time, node and count. Any error wraps ErrNotRecorded, though the
// records may still be written later.
func (l *Log) Commit(ctx context.Context, records ...Record) error {
	return l.commit(ctx, records, func(*thinning, Record) bool { return true })
}

// CommitStep is Commit for a call that one command repeats for each range. The first in each period
// is written and the others are counted, so a crash can lose only how many there were.
func (l *Log) CommitStep(ctx context.Context, r Record) error {
	return l.commit(ctx, []Record{r}, (*thinning).admitUnlessRepeat)
}

func (l *Log) commit(ctx context.Context, records []Record, admit func(*thinning, Record) bool) error {
	if len(records) == 0 {
		return nil
	}
	group, err := l.join(records, admit)
	signal(l.urgent)
	if err == nil {
		err = group.wait(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w (%w): try another node", ErrNotRecorded, err)
	}
	return nil
}

// join queues all the records or none, and returns the write that will take them.
func (l *Log) join(records []Record, admit func(*thinning, Record) bool) (*groupCommit, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	k := l.kinds[records[0].Kind]
	if len(k.unwritten) >= maxUnwritten {
		return nil, errSlowDisk
	}
	for _, r := range records {
		if r = l.stamp(r.clipped()); admit(k.thinning, r) {
			k.unwritten = append(k.unwritten, r)
			l.offerCopy(r)
		}
	}
	if k.next == nil {
		k.next = &groupCommit{done: make(chan struct{})}
	}
	return k.next, nil
}

func (g *groupCommit) wait(ctx context.Context) error {
	select {
	case <-g.done:
		return g.err
	case <-ctx.Done():
		return errSlowDisk
	}
}

// Count records something that has just happened and changed nothing. It never waits, so a crash
// can lose the record. Repeats are counted, and written as one record.
func (l *Log) Count(r Record) {
	r = r.clipped()
	l.mu.Lock()
	defer l.mu.Unlock()
	if r = l.stamp(r); l.kinds[r.Kind].thinning.admit(r) {
		l.queueOwn(r)
	}
}

// stamp needs the lock.
func (l *Log) stamp(r Record) Record {
	r.UnixNano, r.Node, r.Count = l.now(), l.cfg.Node, 1
	return r
}

// now needs the lock.
func (l *Log) now() int64 {
	l.latest = max(l.latest+1, time.Now().UnixNano())
	return l.latest
}

// queueOwn needs the lock.
func (l *Log) queueOwn(records ...Record) {
	for _, r := range records {
		l.queue(r)
		l.offerCopy(r)
	}
}

// queue needs the lock.
func (l *Log) queue(r Record) {
	if k := l.kinds[r.Kind]; len(k.unwritten) < maxUnwritten {
		k.unwritten = append(k.unwritten, r)
	} else {
		k.dropped += r.Count
	}
	signal(l.wake)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Run writes records until ctx ends, and then once more. It tries a write that fails again each period.
func (l *Log) Run(ctx context.Context) {
	periods := time.NewTicker(period)
	defer periods.Stop()
	var pause <-chan time.Time
	for wake, failing := l.wake, false; ctx.Err() == nil; {
		select {
		case <-pause:
			wake = l.wake
			continue
		case <-wake:
			wake, pause = nil, time.After(writeEvery)
		case <-l.urgent:
		case <-periods.C:
			l.takeCounts((*thinning).endPeriod)
		case <-ctx.Done():
		}
		err := l.write()
		if err != nil && !failing {
			l.cfg.Logger.Warn("cannot write the audit log, so its records wait in memory", "error", err)
		}
		failing = err != nil
	}
	l.takeCounts((*thinning).counts)
	if err := l.write(); err != nil {
		l.cfg.Logger.Warn("the last records of the audit log are lost", "error", err)
	}
}

func (l *Log) takeCounts(counts func(*thinning) []Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, k := range l.kinds {
		l.queueOwn(counts(k.thinning)...)
	}
}

func (l *Log) unwritten(k *ofKind) []Record {
	l.mu.Lock()
	defer l.mu.Unlock()
	return k.unwritten
}

func (l *Log) write() (failure error) {
	for _, kind := range Kinds {
		k := l.kinds[kind]
		l.mu.Lock()
		records, group := k.unwritten, k.next
		k.next = nil
		l.mu.Unlock()
		err := k.files.add(records)
		if group != nil {
			group.err = err
			close(group.done)
		}
		if err != nil {
			failure = err
			continue
		}
		l.mu.Lock()
		k.unwritten = append([]Record(nil), k.unwritten[len(records):]...)
		if dropped := k.dropped; dropped > 0 {
			k.dropped = 0
			l.queueOwn(Record{UnixNano: l.now(), Kind: kind, Node: l.cfg.Node, Action: manyActions, Detail: "lost, because the disk did not keep up", Count: dropped})
		}
		l.mu.Unlock()
	}
	return failure
}

// Read returns the first records that match, up to the request's limit. It may wait on the disk.
func (l *Log) Read(req *api.AuditRequest) (*api.AuditPage, error) {
	l.takeCounts((*thinning).counts)
	page := &api.AuditPage{}
	visit := func(r Record) {
		if r.matches(req) {
			page.Records = append(page.Records, r.Proto())
		}
	}
	for kind, k := range l.kinds {
		if len(req.Kinds) > 0 && !slices.Contains(req.Kinds, string(kind)) {
			continue
		}
		// Memory comes first, so a record that is written meanwhile is seen twice and not missed.
		for _, r := range l.unwritten(k) {
			visit(r)
		}
		if err := k.files.read(visit); err != nil {
			return nil, err
		}
		Trim(page, int(req.Limit))
	}
	return page, nil
}

// Trim puts a page's records in order, drops copies, and cuts it to about the limit. The next
// page starts after the last record's time, so all the records with that time stay.
func Trim(page *api.AuditPage, limit int) {
	order := func(a, b *api.AuditRecord) int {
		// A summary has the time of its last record, of which another node may still have a copy.
		return cmp.Or(cmp.Compare(a.UnixNano, b.UnixNano), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Detail, b.Detail))
	}
	slices.SortFunc(page.Records, order)
	records := slices.CompactFunc(page.Records, func(a, b *api.AuditRecord) bool { return order(a, b) == 0 })
	end := min(max(limit, 1), len(records))
	for end < len(records) && records[end].UnixNano == records[end-1].UnixNano {
		end++
	}
	page.Records, page.More = records[:end], page.More || end < len(records)
}
