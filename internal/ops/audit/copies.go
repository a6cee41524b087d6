package audit

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tallybrook.example/leasekeeper/api"
)

// maxUncopied bounds the records that wait in memory to be sent to other nodes. Further ones are read back from the files.
const maxUncopied = 4096

// uncopied is the node's own records that other nodes have yet to be given. The Log's lock guards it.
type uncopied struct {
	records []*api.AuditRecord
	// overflow is the time of the earliest that did not fit in records, or zero.
	overflow int64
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
	l.uncopied = uncopied{}
	l.mu.Unlock()
	if taken.overflow == 0 {
		return taken.records, nil
	}
	page, err := l.Read(&api.AuditRequest{AfterUnixNano: taken.overflow - 1, Limit: math.MaxInt32})
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.uncopied.missFrom(taken.overflow)
		signal(l.copyable)
	}
	return append(taken.records, slices.DeleteFunc(page.GetRecords(), func(r *api.AuditRecord) bool { return r.Node != l.cfg.Node || !Kind(r.Kind).Copied() })...), err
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
