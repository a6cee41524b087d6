package hooks

import (
	"bytes"
	"net"
	"sync"
	"time"
)

const (
	// readBytes is the most that one read takes from the socket.
	readBytes = 32 << 10
	// keptBuffer is the most memory that a connection keeps once it has drained.
	keptBuffer = 1 << 20
)

// flight delays what a connection receives. It takes bytes from the socket as they come,
// and keeps each from the reader until its delay has passed. Until it first sees a delay
// it only passes reads on, and has no goroutine.
type flight struct {
	source func([]byte) (int, error)
	delay  func() time.Duration

	mu sync.Mutex
	// changed wakes the reader when the first packet is due, and pump when there is room.
	changed sync.Cond
	timer   *time.Timer
	pumping bool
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
	if !f.pumping {
		// A delay may be set while this read waits.
		n, err := f.source(p)
		if f.delay() == 0 {
			return n, err
		}
		f.mu.Lock()
		f.pumping = true
		f.mu.Unlock()
		if f.add(p[:n], err) {
			go f.pump()
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for !f.closed {
		if n, err := f.takeDue(p); n > 0 || err != nil || len(p) == 0 {
			return n, err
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
	for buf := make([]byte, readBytes); ; {
		f.mu.Lock()
		for f.queued.Len() >= window && !f.closed {
			f.changed.Wait()
		}
		f.mu.Unlock()
		if n, err := f.source(buf); !f.add(buf[:n], err) {
			return
		}
	}
}

// add queues the outcome of a read, and reports whether to read again.
func (f *flight) add(data []byte, err error) (more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queued.Write(data)
	f.packets = append(f.packets, packet{len(data), err, time.Now().Add(f.delay())})
	if len(f.packets) == 1 {
		f.timer.Reset(time.Until(f.packets[0].due))
	}
	return err == nil && !f.closed
}

// delaying reports whether the reader will learn of the connection's end only after a delay.
func (f *flight) delaying() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.pumping && !f.closed
}

// close ends a read that waits for a packet.
func (f *flight) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	f.timer.Stop()
	f.changed.Broadcast()
}
