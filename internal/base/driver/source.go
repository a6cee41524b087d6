package driver

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// Kind says who is at the other end of a socket.
type Kind uint8

const (
	// Peer is another node. Peers are read first, and are handed back last.
	Peer Kind = iota
	Client
)

// Handler serves a socket for the driver. Its methods are called by one goroutine at a time, and must never wait.
// Times are those of clock.Monotonic.
type Handler interface {
	// Read takes what has come, or a pass's share of it. arrived means that the socket has news.
	// It says so only once, so a handler that leaves bytes there must ask to be called again.
	Read(now clock.Mono, arrived bool) Outcome
	// Flush sends what is ready, at the end of a pass that follows Source.Wake. It returns when it
	// must be called without that, or clock.Never.
	Flush(now clock.Mono) (again clock.Mono)
}

// Outcome is what one Read has done.
type Outcome struct {
	// Requests counts those that its frames have added to the driver's queue of them.
	Frames, Requests int
	// Again is when Read must be called although nothing more has arrived, or clock.Never.
	Again clock.Mono
}

// Source is a socket that has been lent to the driver, from Watch until Release.
type Source struct {
	driver  *Driver
	fd      int
	kind    Kind
	handler Handler
	// calling is held during each call to the handler.
	calling sync.Mutex
	// released is closed once isReleased has been set. shed means that the driver was too busy.
	released                chan struct{}
	isReleased, shed, woken atomic.Bool

	// The rest belongs to the present driver.

	reading, flushing entry
	begun, arrived    bool
	// weight is about its share of the driver's work since the last review.
	weight int
}

// sources is the set of them.
type sources struct {
	accepting, refusesPeers, refusesClients, anyWoken atomic.Bool

	mu     sync.Mutex
	poller *poller
	byFD   map[int]*Source
	woken  []*Source
}

var errStopped = errors.New("the driver is not running")

// Accepts reports whether the driver wants another socket of that kind. A nil driver wants none.
func (d *Driver) Accepts(kind Kind) bool {
	return pollsSockets && d != nil && d.sources.accepting.Load() && !d.sources.refusesPeers.Load() && (kind == Peer || !d.sources.refusesClients.Load())
}

// NewSource returns a source that does nothing until Watch.
func (d *Driver) NewSource(kind Kind, handler Handler) *Source {
	s := &Source{driver: d, fd: -1, kind: kind, handler: handler, released: make(chan struct{})}
	s.reading.source, s.flushing.source = s, s
	s.woken.Store(true) // Watch does what an earlier Wake would have.
	return s
}

// Watch has the driver serve a socket that does not block. The descriptor must stay open until
// Release has returned. It should not be one that Go's runtime watches, which would wake a thread
// for each packet.
func (s *Source) Watch(fd int) error {
	all := &s.driver.sources
	all.mu.Lock()
	defer all.mu.Unlock()
	if !all.accepting.Load() || s.isReleased.Load() {
		return errStopped
	}
	if err := all.poller.add(fd); err != nil {
		return err
	}
	s.fd, all.byFD[fd] = fd, s
	s.wakeLocked()
	return nil
}

// Wake has the handler's Flush called at the end of a pass. It never blocks.
func (s *Source) Wake() {
	if all := &s.driver.sources; !s.woken.Swap(true) {
		all.mu.Lock()
		defer all.mu.Unlock()
		s.wakeLocked()
	}
}

func (s *Source) wakeLocked() {
	all := &s.driver.sources
	all.woken = append(all.woken, s)
	all.anyWoken.Store(true)
	s.driver.rouse()
}

// Release takes the socket from the driver. Anyone may call it, the handler too, and more than once.
// The driver calls it when the other end hangs up, when it is too busy, and when it stops.
func (s *Source) Release() {
	all := &s.driver.sources
	all.mu.Lock()
	defer all.mu.Unlock()
	all.release(s)
}

// Released is closed by Release.
func (s *Source) Released() <-chan struct{} { return s.released }

// Finish releases the source, and returns once its handler will never run again. It reports whether
// the driver gave the socket up because it was too busy.
func (s *Source) Finish() (shed bool) {
	s.Release()
	s.calling.Lock()
	defer s.calling.Unlock()
	return s.shed.Load()
}

func (s *Source) read(now clock.Mono) Outcome {
	s.calling.Lock()
	defer s.calling.Unlock()
	if s.isReleased.Load() {
		return Outcome{Again: clock.Never}
	}
	arrived := s.arrived
	s.arrived = false
	return s.handler.Read(now, arrived)
}

func (s *Source) flush(now clock.Mono) (again clock.Mono) {
	s.calling.Lock()
	defer s.calling.Unlock()
	if s.isReleased.Load() {
		return clock.Never
	}
	return s.handler.Flush(now)
}

func (all *sources) open(p *poller) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.poller, all.byFD = p, map[int]*Source{}
	all.accepting.Store(true)
}

func (all *sources) close() {
	all.accepting.Store(false)
	all.releaseAll()
}

func (all *sources) releaseAll() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, s := range slices.Collect(maps.Values(all.byFD)) {
		all.release(s)
	}
}

// release needs the lock.
func (all *sources) release(s *Source) {
	if s.isReleased.Swap(true) {
		return
	}
	if all.byFD[s.fd] == s {
		delete(all.byFD, s.fd)
		all.poller.remove(s.fd)
	}
	close(s.released)
}

// event is news of one socket.
type event struct {
	fd int
	// ended means that the other end has hung up, or the connection has failed.
	ended bool
}

// eachEvent calls arrived for each source that has something to read. It releases those that have
// ended, whose own goroutines read what is left and deal with the error.
func (all *sources) eachEvent(events []event, arrived func(*Source)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, e := range events {
		switch s := all.byFD[e.fd]; {
		case s == nil:
		case e.ended:
			all.release(s)
		default:
			arrived(s)
		}
	}
}

// eachWoken takes the sources that have been woken.
func (all *sources) eachWoken(take func(*Source)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, s := range all.woken {
		s.woken.Store(false)
		take(s)
	}
	clear(all.woken)
	all.woken = all.woken[:0]
	all.anyWoken.Store(false)
}
