package loop

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/driver"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// Loop is the state that all parts of a store share. The loop's goroutine owns it, apart from
// Config, timings and admission, and the methods that say otherwise.
type Loop struct {
	Config
	// Timings is written by whichever goroutine did the work.
	Timings stats.Timings
	// Admission has its own lock, and runs the requests that come to be served.
	Admission *admission.Controller

	// Now is read once in each turn, after the queues have been emptied.
	Now    clock.Time
	Random *rand.Rand
	// Failure stops the loop.
	Failure  error
	Log      *raftlog.Log
	Host     *consensus.Host
	Pulse    Pulse
	Counters stats.Counters

	// Woken means that something in a queue should not wait for a tick.
	Woken atomic.Bool
	Calls Queue[Call]
}

// Call runs on the loop. If the loop has stopped, stopped runs instead.
type Call struct {
	Run, Stopped func()
}

// New returns the loop of a store that has opened the given log.
func New(cfg Config, log *raftlog.Log) *Loop {
	if cfg.Driver == nil {
		cfg.Driver = new(driver.Driver)
	}
	l := &Loop{
		Config: cfg, Admission: admission.New(admission.Config{Clock: cfg.Clock, Memory: cfg.RequestMemory, Scheduler: cfg.Scheduler}),
		Now: cfg.Clock.Now(), Random: rand.New(rand.NewPCG(uint64(cfg.Node), uint64(cfg.Process))),
		Log: log, Host: consensus.NewHost(log), Pulse: Pulse{Round: MinRound},
	}
	l.Host.SetTime(l.Now.Mono)
	return l
}

// ReadClock begins a turn. Each turn gets a time of its own, so that an echo of one shows which it was.
func (l *Loop) ReadClock() {
	last := l.Now.Mono
	l.Now = l.Clock.Now()
	l.Now.Mono = max(l.Now.Mono, last+1)
	l.Host.SetTime(l.Now.Mono)
}

// Fail stops the loop at the end of the turn, unless err is nil.
func (l *Loop) Fail(err error) {
	if l.Failure == nil {
		l.Failure = err
	}
}

// Post has the loop call run, or calls stopped, which may be nil, if the loop never will. It is safe from any goroutine.
func (l *Loop) Post(run, stopped func()) {
	if !l.Calls.Add(Call{run, stopped}) && stopped != nil {
		stopped()
	}
	l.Wake()
}

// Wake has the loop turned in its next round. It is safe from any goroutine.
func (l *Loop) Wake() {
	l.Woken.Store(true)
	l.Driver.Wake()
}

// Signal leaves a token in c, unless it has one.
func Signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// OnLoop has the loop call start, and waits until that or later work calls done. It is for other goroutines.
func (l *Loop) OnLoop(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	done := func(err error) { result <- err }
	l.Post(func() { start(done) }, func() { done(ErrStopped) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
