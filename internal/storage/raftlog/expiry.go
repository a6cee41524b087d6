package raftlog

import "slices"

// expiry gets old entries off the disk, however slowly the log grows. Dropping their segments is not
// enough: the one being written is never dropped, and a reused file keeps whatever is not written over.
// So the files go through three steps, one for each call of Age.
type expiry struct {
	// fenceWanted has the next Sweep set files.fence, which is the first step.
	fenceWanted bool
	// The segments up to closed take one write each, so that the log soon leaves them and their spares behind.
	closed segmentID
	// Those up to expired may go whatever the log's size.
	expired segmentID
}

// Age should be called at a steady interval. Three calls after an entry was written, Expired reports its
// segment. Once that has been dropped and swept, no file has the entry. No entry expires within one interval.
func (l *Log) Age() {
	l.expiry = expiry{fenceWanted: true, closed: segmentID(l.files.fence.Load()), expired: l.expiry.closed}
}

// Expired returns the bytes in the oldest segments that have expired, for the caller to take off what Truncate keeps.
func (l *Log) Expired() (bytes int64) {
	for _, s := range l.segments[:len(l.segments)-1] {
		if s.id <= l.expiry.expired {
			bytes += s.bytes
		}
	}
	return bytes
}

// setFence keeps every file that the log now has from being used again.
func (f *files) setFence() {
	f.naming.Lock()
	defer f.naming.Unlock()
	f.fence.Store(f.named.Load())
}

// Fence stands for the files that the log had at some moment.
type Fence segmentID

// Fence begins to expire all that has been written, with no wait for Age. Any goroutine may call it. It waits for the disk.
func (l *Log) Fence() Fence {
	l.files.setFence()
	return Fence(l.files.fence.Load())
}

// Expire has the log leave the fence's files behind, and reports whether it has. From then on, Expired counts them.
func (l *Log) Expire(fence Fence) bool {
	l.expiry.closed = max(l.expiry.closed, segmentID(fence))
	left := l.active().id > segmentID(fence)
	if left {
		l.expiry.expired = max(l.expiry.expired, segmentID(fence))
	}
	return left
}

// Deleted reports whether all of the fence's files have gone. Any goroutine may call it. It waits for the disk.
func (l *Log) Deleted(fence Fence) (bool, error) {
	ids, err := l.files.list()
	return err == nil && !slices.ContainsFunc(ids, func(id segmentID) bool { return id <= segmentID(fence) }), err
}
