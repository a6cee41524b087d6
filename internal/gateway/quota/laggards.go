package quota

import (
	"sync"
	"time"
)

const (
	// A link has stalled once it has taken StallTime to move less than progressBytes, and others have
	// needed its memory all that time. That is a third of the speed that a feed expects of the slowest link.
	StallTime     = 3 * time.Second
	progressBytes = 64 << 10
	reviewEvery   = 250 * time.Millisecond
)

// Link is one direction of a caller's connection. The zero Link never stalls.
type Link struct {
	// Moved rises by the bytes that pass.
	Moved func() int64
	// Cut ends the connection, and must not wait. Nothing less frees what gRPC has queued for it.
	Cut func()
}

// Laggards cuts the links that have stalled while they hold memory which others need. It is safe for concurrent use.
type Laggards struct {
	// Short reports whether others need the memory.
	Short func() bool

	mu        sync.Mutex
	awaited   map[*transfer]struct{}
	reviewing bool
}

type transfer struct {
	Link
	// moved is from the last review that found progress or no shortage, and idle counts the reviews
	// since. Unlike the time, that does not blame callers for a pause of the node's own.
	moved int64
	idle  int
}

// Await says that the node holds memory until the link has moved something, which done then reports.
func (l *Laggards) Await(link Link) (done func()) {
	if link.Moved == nil {
		return func() {}
	}
	t := &transfer{Link: link}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.reviewing {
		l.awaited, l.reviewing = map[*transfer]struct{}{}, true
		time.AfterFunc(reviewEvery, l.review)
	}
	l.awaited[t] = struct{}{}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.awaited, t)
	}
}

func (l *Laggards) review() {
	for _, t := range l.takeStalled(l.Short()) {
		t.Cut()
	}
}

func (l *Laggards) takeStalled(short bool) (stalled []*transfer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for t := range l.awaited {
		if moved := t.Moved(); !short || moved >= t.moved+progressBytes {
			t.moved, t.idle = moved, 0
		} else if t.idle++; t.idle >= int(StallTime/reviewEvery) {
			delete(l.awaited, t)
			stalled = append(stalled, t)
		}
	}
	if l.reviewing = len(l.awaited) > 0; l.reviewing {
		time.AfterFunc(reviewEvery, l.review)
	}
	return stalled
}
