package audit

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
)

// maxUncopied bounds the records that wait in memory to be sent to other nodes. Further ones are read back from the files.
const maxUncopied = 4096

// uncopied is the node's own records that other nodes have yet to be given. The Log's lock guards it.
type uncopied struct {
	records []*api.AuditRecord
	// overflow is the time of the earliest that did not fit in records, or zero.
	overflow int64
	// takenThrough is the time up to which Uncopied has returned every record.
	takenThrough int64
}

// copiedFile has the time up to which the node's records have been copied, in decimal.
const copiedFile = "copied"

// ResumeCopying makes Uncopied start with the records that an earlier run left without copies.
func (l *Log) ResumeCopying() {
	// If the file cannot be read, every record is copied again, which does no harm.
	text, _ := disk.ReadFile(l.cfg.FS, l.cfg.FS.PathJoin(l.cfg.Dir, copiedFile))
	through, _ := strconv.ParseInt(string(text), 10, 64)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.uncopied.missFrom(min(through, l.now()) + 1)
	signal(l.copyable)
}

// Copied notes that all that Uncopied has returned has its copies.
func (l *Log) Copied() error {
	l.mu.Lock()
	through := l.uncopied.takenThrough
	l.mu.Unlock()
	return disk.WriteFile(l.cfg.FS, l.cfg.FS.PathJoin(l.cfg.Dir, copiedFile), strconv.AppendInt(nil, through, 10))
}

// offerCopy needs the lock.
func (l *Log) offerCopy(r Record) {
	switch u := &l.uncopied; {
	case !r.Kind.Copied():
		return
	case len(u.records) < maxUncopied:
		u.records = append(u.records, r.Proto())
	default:
		u.missFrom(r.UnixNano)
	}
	signal(l.copyable)
}

func (u *uncopied) missFrom(unixNano int64) { u.overflow = min(cmp.Or(u.overflow, unixNano), unixNano) }

// Uncopied waits for records of the node's own that other nodes should be given, and returns each at least once.
// After an error, the next call tries again for those that it could not read.
func (l *Log) Uncopied(ctx context.Context) ([]*api.AuditRecord, error) {
	select {
	case <-l.copyable:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	l.mu.Lock()
	taken := l.uncopied
	l.uncopied = uncopied{takenThrough: l.latest}
	l.mu.Unlock()
	if taken.overflow == 0 {
		return taken.records, nil
	}
	page, err := l.Read(&api.AuditRequest{AfterUnixNano: taken.overflow - 1, Kinds: []string{string(Command), string(SpanDelete)}, Limit: math.MaxInt32})
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.uncopied.missFrom(taken.overflow)
		signal(l.copyable)
	}
	return append(taken.records, slices.DeleteFunc(page.GetRecords(), func(r *api.AuditRecord) bool { return r.Node != l.cfg.Node })...), err
}

// KeepCopy adds a record of another node's. It fails while too many wait for the disk.
func (l *Log) KeepCopy(r Record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !r.Kind.Copied() {
		return nil
	}
	// Half of the room stays for the node's own records, whose actions would otherwise be refused.
	if len(l.kinds[r.Kind].unwritten) >= maxUnwritten/2 {
		return errSlowDisk
	}
	l.queue(r.clipped())
	return nil
}
