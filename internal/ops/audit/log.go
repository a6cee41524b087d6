package audit

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
)

const (
	// maxUnwritten bounds each kind's records that wait for the disk. Further ones are counted.
	maxUnwritten = 16 << 10
	// maxUncopied bounds the records that wait to be sent to other nodes. Further ones get no copy.
	maxUncopied = 4096
	// patience is how long Flush waits for a disk that may be stalled.
	patience = 500 * time.Millisecond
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
	// wake tells Run of new records, and flushes that somebody waits for them to be written.
	wake    chan struct{}
	flushes chan chan struct{}
	// uncopied has the node's own records that other nodes should keep too.
	uncopied chan Record
	kinds    map[Kind]*ofKind

	mu     sync.Mutex // guards latest and each kind's memory, and is never held across a disk wait
	latest int64
}

type ofKind struct {
	files    *files
	thinning *thinning
	// unwritten is only appended to, until Run drops the first ones once it has written them.
	unwritten []Record
	dropped   uint64
}

// New returns a log that has yet to touch the disk.
func New(cfg Config) *Log {
	l := &Log{cfg: cfg, wake: make(chan struct{}, 1), flushes: make(chan chan struct{}), uncopied: make(chan Record, maxUncopied), kinds: map[Kind]*ofKind{}}
	for _, kind := range Kinds {
		l.kinds[kind] = &ofKind{files: newFiles(cfg.FS, cfg.Dir, kind, cmp.Or(cfg.FileBytes, fileBytes)), thinning: newThinning(kind)}
	}
	return l
}

// Add records that something has just happened on this node. It fills in the time, node and count.
func (l *Log) Add(r Record) { l.add(r, false) }

// Count is Add for what may happen very often. Its repeats are counted, and written as one
// record. It reports whether r is written by itself.
func (l *Log) Count(r Record) bool { return l.add(r, true) }

func (l *Log) add(r Record, thin bool) bool {
	r = r.clipped()
	l.mu.Lock()
	defer l.mu.Unlock()
	r.UnixNano, r.Node, r.Count = l.now(), l.cfg.Node, 1
	if thin && !l.kinds[r.Kind].thinning.admit(r) {
		return false
	}
	l.queueOwn(r)
	return true
}

// now needs the lock.
func (l *Log) now() int64 {
	l.latest = max(l.latest+1, time.Now().UnixNano())
	return l.latest
}

// queueOwn needs the lock.
func (l *Log) queueOwn(records ...Record) {
	for _, r := range records {
		if l.queue(r); r.Kind.Copied() {
			select {
			case l.uncopied <- r:
			default:
			}
		}
	}
}

// queue needs the lock.
func (l *Log) queue(r Record) {
	if k := l.kinds[r.Kind]; len(k.unwritten) < maxUnwritten {
		k.unwritten = append(k.unwritten, r)
	} else {
		k.dropped += r.Count
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Uncopied yields the node's own records that other nodes should be given.
func (l *Log) Uncopied() <-chan Record { return l.uncopied }

// KeepCopy adds a record of another node's.
func (l *Log) KeepCopy(r Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.Kind.Copied() {
		l.queue(r.clipped())
	}
}

// Flush waits until the records so far have been written, the disk has failed, or a short time has passed.
func (l *Log) Flush() {
	written, limit := make(chan struct{}), time.After(patience)
	select {
	case l.flushes <- written:
		select {
		case <-written:
		case <-limit:
		}
	case <-limit:
	}
}

// Run writes records until ctx ends, and then once more. It tries a write that fails again each period.
func (l *Log) Run(ctx context.Context) {
	periods := time.NewTicker(period)
	defer periods.Stop()
	var pause <-chan time.Time
	for wake, failing := l.wake, false; ctx.Err() == nil; {
		written := make(chan struct{})
		select {
		case <-pause:
			wake = l.wake
			continue
		case <-wake:
			wake, pause = nil, time.After(writeEvery)
		case written = <-l.flushes:
		case <-periods.C:
			l.takeCounts((*thinning).endPeriod)
		case <-ctx.Done():
		}
		err := l.write()
		close(written)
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
		records := l.unwritten(k)
		if err := k.files.add(records); err != nil {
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
	for _, k := range l.kinds {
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
		return cmp.Or(cmp.Compare(a.UnixNano, b.UnixNano), cmp.Compare(a.Node, b.Node))
	}
	slices.SortFunc(page.Records, order)
	records := slices.CompactFunc(page.Records, func(a, b *api.AuditRecord) bool { return order(a, b) == 0 })
	end := min(max(limit, 1), len(records))
	for end < len(records) && records[end].UnixNano == records[end-1].UnixNano {
		end++
	}
	page.Records, page.More = records[:end], page.More || end < len(records)
}
