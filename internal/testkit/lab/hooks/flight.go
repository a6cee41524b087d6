package hooks

import (
	"bytes"
	"errors"
	"net"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/net/framed"
)

const (
	// readBytes is the most that one read takes from the socket.
	readBytes = 32 << 10
	// keptBuffer is the most memory that a connection keeps once it has drained.
	keptBuffer = 1 << 20
)

// flight delays what a connection receives. It takes bytes from the socket as they come,
// and keeps each from the reader until its delay has passed. Until it first sees a delay
// it only passes reads on, and has no goroutine. Nor has it one while it is lent to a driver.
type flight struct {
	source func([]byte) (int, error)
	delay  func() time.Duration

	mu sync.Mutex
	// changed wakes the reader when the first packet is due, and pump when there is room.
	changed sync.Cond
	timer   *time.Timer
	// queues means that bytes go through the queue, and pumping that pump is filling it.
	queues, pumping bool
	// lent means that the reader fills it with add, and must not wait.
	lent    bool
	queued  bytes.Buffer
	packets []packet // their sizes add up to queued's
	closed  bool
}

// packet is what one read of the socket returned. One with an error is the last.
type packet struct {
	size int
	err  error
	due  time.Time
}

func newFlight(source func([]byte) (int, error), delay func() time.Duration) *flight {
	f := &flight{source: source, delay: delay}
	f.changed.L = &f.mu
	f.timer = time.AfterFunc(time.Hour, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.changed.Broadcast()
	})
	f.timer.Stop()
	return f
}

// read is called by one goroutine at a time.
func (f *flight) read(p []byte) (int, error) {
	if !f.queues {
		// A delay may be set while this read waits.
		n, err := f.source(p)
		if f.delay() == 0 {
			return n, err
		}
		f.mu.Lock()
		f.queues = true
		f.mu.Unlock()
		f.add(p[:n], err, time.Now())
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for !f.closed {
		if n, err := f.takeDue(p); n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
		if f.lent {
			return 0, framed.ErrDry
		}
		if !f.pumping && !f.ended() {
			f.pumping = true
			go f.pump()
		}
		if len(f.packets) > 0 {
			f.timer.Reset(time.Until(f.packets[0].due))
		}
		f.changed.Wait()
	}
	return 0, net.ErrClosed
}

// takeDue fills p from the packets that are due. The caller holds mu.
func (f *flight) takeDue(p []byte) (n int, err error) {
	if f.queued.Len() >= window {
		f.changed.Broadcast()
	}
	for now := time.Now(); len(f.packets) > 0 && !f.packets[0].due.After(now); f.packets = f.packets[1:] {
		first := &f.packets[0]
		taken := copy(p[n:], f.queued.Next(min(first.size, len(p)-n)))
		n, first.size = n+taken, first.size-taken
		if first.size > 0 || first.err != nil {
			if n == 0 && first.size == 0 {
				err = first.err
			}
			break
		}
	}
	if f.queued.Len() == 0 && f.queued.Cap() > keptBuffer {
		f.queued = bytes.Buffer{}
	}
	return n, err
}

func (f *flight) pump() {
	defer func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.pumping = false
		f.changed.Broadcast()
	}()
	for buf := make([]byte, readBytes); ; {
		f.mu.Lock()
		for f.queued.Len() >= window && !f.closed {
			f.changed.Wait()
		}
		f.mu.Unlock()
		if n, err := f.source(buf); !f.add(buf[:n], err, time.Now()) {
			return
		}
	}
}

// add queues the outcome of a read, whose delay counts from sent, and reports whether to read again.
func (f *flight) add(data []byte, err error, sent time.Time) (more bool) {
	if errors.Is(err, framed.ErrDry) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queued.Write(data)
	f.packets = append(f.packets, packet{len(data), err, sent.Add(f.delay())})
	if len(f.packets) == 1 && !f.lent {
		f.timer.Reset(time.Until(f.packets[0].due))
	}
	return err == nil && !f.closed && !f.lent
}

// ended reports whether the source has failed. The caller holds mu.
func (f *flight) ended() bool { return len(f.packets) > 0 && f.packets[len(f.packets)-1].err != nil }

// setLent is called by the reader, between two reads.
func (f *flight) setLent(lent bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lent, f.queues = lent, lent || f.pumping || len(f.packets) > 0 || f.delay() > 0
}

// wantsMore reports whether the reader of a lent flight may read the source.
func (f *flight) wantsMore() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.pumping && !f.ended() && f.queued.Len() < window
}

// nextDue returns how long the reader of a lent flight can leave it alone, unless that is for ever.
func (f *flight) nextDue() (time.Duration, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.packets) == 0 {
		return recheckEvery, f.pumping // The pump may have read once more.
	}
	return time.Until(f.packets[0].due), true
}

// delaying reports whether the reader will learn of the connection's end only after a delay.
func (f *flight) delaying() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.queues && !f.closed && (f.pumping || f.delay() > 0)
}

// close ends a read that waits for a packet.
func (f *flight) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	f.timer.Stop()
	f.changed.Broadcast()
}
