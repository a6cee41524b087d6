package quota

import (
	"sync"
	"time"
)

const (
	// A link has stalled once it has taken StallTime to move less than progressBytes. That is a third
	// of the speed that a feed expects of the slowest link.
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
	// Unseen, if set, returns how much longer than StallTime its peer may now read with no sign in Moved.
	Unseen func() time.Duration
}

// Laggards cuts the links that have stalled while they hold memory which others need. It is safe for concurrent use.
type Laggards struct {
	// Short reports whether others need the memory.
	Short func() bool
	// Grace is how long a shortage must have lasted, since a cut is needless if room comes soon.
	Grace time.Duration

	mu        sync.Mutex
	awaited   map[*transfer]struct{}
	reviewing bool
	// shortFor is how long the reviews have found a shortage.
	shortFor time.Duration
}

type transfer struct {
	Link
	// moved is from the last review that found progress, and idle adds up the reviews since. Unlike
	// the clock, that does not blame callers for a pause of the node's own.
	moved int64
	idle  time.Duration
}

// stalled takes one review.
func (t *transfer) stalled() bool {
	if moved := t.Moved(); moved >= t.moved+progressBytes {
		t.moved, t.idle = moved, 0
		return false
	}
	t.idle += reviewEvery
	return t.idle >= StallTime && (t.Unseen == nil || t.idle >= StallTime+t.Unseen())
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
		l.awaited, l.reviewing, l.shortFor = map[*transfer]struct{}{}, true, 0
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
	if l.shortFor += reviewEvery; !short {
		l.shortFor = 0
	}
	for t := range l.awaited {
		if t.stalled() && short && l.shortFor >= l.Grace {
			delete(l.awaited, t)
			stalled = append(stalled, t)
		}
	}
	if l.reviewing = len(l.awaited) > 0; l.reviewing {
		time.AfterFunc(reviewEvery, l.review)
	}
	return stalled
}
