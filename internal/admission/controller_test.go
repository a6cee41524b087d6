package admission

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

type testClock struct{ mono atomic.Int64 }

func (c *testClock) Now() clock.Time { return clock.Time{Mono: clock.Mono(c.mono.Load())} }

// node is a controller with no workers, so that a test takes each step itself.
type node struct {
	*Controller
	t     *testing.T
	clock *testClock
}

func newNode(t *testing.T, memory int64) node {
	n := node{t: t, clock: new(testClock)}
	n.advance(time.Hour)
	n.Controller = New(Config{Clock: n.clock, Memory: memory, Threads: 4})
	n.pool.active, n.pool.armed, n.pool.soon = 1, true, true
	return n
}

func (n node) advance(d time.Duration) { n.clock.mono.Add(int64(d)) }

type testJob struct {
	Ticket
	name string
}

func (*testJob) Run()              {}
func (j *testJob) Refuse(*Refusal) { j.Finish(0) }

func request(op *api.Op, id *api.RequestID) *api.Request {
	return &api.Request{Id: id, Batch: &api.Batch{ThenOps: []*api.Op{op}}}
}

func put(size int) *api.Request {
	return request(&api.Op{Op: &api.Op_Put{Put: &api.Put{Value: make([]byte, size)}}}, new(api.RequestID))
}

var (
	balance  = request(&api.Op{Op: &api.Op_Get{Get: new(api.Get)}}, nil)
	list     = request(&api.Op{Op: &api.Op_Scan{Scan: new(api.Scan)}}, nil)
	post     = put(100)
	megabyte = put(1 << 20)
	internal = &api.Request{Space: api.Space_SPACE_SYSTEM}
)

// add returns how many of count requests were taken.
func (n node) add(cl *Client, name string, req *api.Request, count int) (taken int) {
	for range count {
		if j := (&testJob{name: name}); cl.Add(&j.Ticket, j, req, n.now()) == nil {
			taken++
		}
	}
	return taken
}

// start starts all that may start.
func (n node) start() (jobs []*testJob) {
	for t := n.next(n.now()); t != nil; t = n.next(n.now()) {
		jobs = append(jobs, t.job.(*testJob))
	}
	return jobs
}

func (n node) expect(when, want string) []*testJob {
	n.t.Helper()
	jobs := n.start()
	var got strings.Builder
	for _, j := range jobs {
		got.WriteString(j.name)
	}
	if got.String() != want {
		n.t.Fatalf("%s: started %q, want %q", when, got.String(), want)
	}
	return jobs
}

func TestClientsTakeTurns(t *testing.T) {
	n := newNode(t, 0)
	n.add(n.NewClient(nil), "a", balance, 5)
	n.add(n.NewClient(nil), "b", balance, 2)
	n.add(n.NewClient(nil), "s", internal, 1)
	n.expect("with one client's backlog first", "sababaaa")
}

func TestReadsKeepTheirOrderAndAlternateWithWrites(t *testing.T) {
	n := newNode(t, 0)
	cl := n.NewClient(nil)
	n.add(cl, "l", list, 2)
	n.add(cl, "b", balance, 3)
	n.add(cl, "p", post, 3)
	n.expect("after lists had queued", "lplpbpbb")
}

func TestRequestsAreRefusedByAge(t *testing.T) {
	for name, req := range map[string]*api.Request{"quick": balance, "long": megabyte} {
		n := newNode(t, 0)
		cl := n.NewClient(nil)
		n.add(cl, "", req, 1)
		n.add(cl, "", internal, 1)
		n.advance(maxWait)
		n.queues.expire(n.now())
		if n.advance(1); len(n.queues.expire(n.now())) != 1 || cl.waiting != 1 {
			t.Errorf("%s: it was not refused after exactly %v, or a system request was", name, maxWait)
		}
	}
}

func TestLargeWritesFillOnlyTheirOwnWindow(t *testing.T) {
	n := newNode(t, 0)
	n.queues.long.extra = maxLongWindow - minLongWindow
	bulk := n.NewClient(nil)
	n.add(bulk, "m", megabyte, 10)
	var started []*testJob
	for range clientWindow >> 20 {
		started = append(started, n.expect("with room in the window", "m")...)
		started[len(started)-1].Ran(0, 1<<20)
	}
	n.add(bulk, "p", post, 1)
	n.expect("with its window full", "p")
	n.add(n.NewClient(nil), "o", megabyte, 1)
	n.expect("for another client", "o")
	started[0].Park()
	n.expect("once one waits for a lease", "m")
}

func TestWindowForLongWritesFollowsTheirDelay(t *testing.T) {
	const roundTrip, now = 150 * time.Millisecond, clock.Mono(1)
	var w longWindow
	w.finished(0, roundTrip, now)
	for range 100 {
		w.finished(1<<20, roundTrip+queueDelay, now)
	}
	if w.size() != maxLongWindow {
		t.Errorf("after quick writes it is %d", w.size())
	}
	for range maxLongWindow >> 20 {
		w.finished(1<<20, roundTrip+queueDelay+1, now)
	}
	if w.size() != minLongWindow {
		t.Errorf("after a window of slow ones it is %d", w.size())
	}
	for excess, rest := range map[time.Duration]time.Duration{0: 0, 50 * time.Millisecond: 150 * time.Millisecond, time.Minute: maxLongRest} {
		w := longWindow{quickest: roundTrip, quickestAt: now}
		w.finished(1<<20, roundTrip+queueDelay+excess, now)
		if !w.hasRoom(0, now.Add(rest)) || rest > 0 && w.hasRoom(0, now.Add(rest-1)) {
			t.Errorf("one that is slow by %v in the smallest window must be followed by a rest of %v", excess, rest)
		}
	}
}

func TestBacklogHoldsBackLongWritesFirst(t *testing.T) {
	for _, c := range []struct {
		backlog Backlog
		want    string
	}{
		{Backlog{Bytes: BusyBacklog}, "mmbp"},
		{Backlog{Bytes: BusyBacklog + 1}, "mbp"},
		{Backlog{PeersBusy: true}, "mbp"},
		{Backlog{Bytes: strainedBacklog + 1}, "bp"},
		{Backlog{Bytes: maxHolderBacklog + 1}, "b"},
		{Backlog{Age: maxHolderWait + 1}, "b"},
	} {
		n := newNode(t, 0)
		n.queues.long.extra = maxLongWindow - minLongWindow
		n.SetBacklog(c.backlog)
		for _, name := range "mmbp" {
			n.add(n.NewClient(nil), string(name), map[rune]*api.Request{'m': megabyte, 'b': balance, 'p': post}[name], 1)
		}
		n.expect("with a backlog", c.want)
	}
}

func TestCostlyRequestRunsAgainAmongTheFewLongOnes(t *testing.T) {
	n := newNode(t, 0)
	greedy, other := n.NewClient(nil), n.NewClient(nil)
	n.add(greedy, "g", list, 3)
	n.add(other, "o", list, 1)
	for _, j := range n.start() {
		if err := j.Proceed(Work{Keys: quickKeys}); err != nil {
			t.Fatalf("within the allowance: %v", err)
		}
		if err := j.Proceed(Work{Keys: 1, DeletedKeys: quickKeys}); !errors.Is(err, ErrLong) {
			t.Fatalf("past it: %v", err)
		}
		j.Lengthen()
	}
	long := n.expect("as long ones", "go")[0]
	if err := long.Proceed(Work{Keys: 1 << 30}); err != nil {
		t.Fatalf("a long one: %v", err)
	}
	n.add(greedy, "b", balance, 1)
	n.expect("meanwhile", "b")
	greedy.Close()
	if err := long.Proceed(Work{}); !errors.Is(err, callerGone) {
		t.Errorf("after its caller had gone: %v", err)
	}
	long.Finish(1 << 20)
	if n.expect("then", ""); n.memory.unread.Load() != 0 {
		t.Error("a caller that has gone still has memory")
	}
}

func TestClientThatDoesNotReadHoldsUpOnlyItself(t *testing.T) {
	n := newNode(t, 0)
	deaf := n.NewClient(nil)
	deaf.Hold(clientUnread)
	n.add(deaf, "d", balance, 1)
	n.add(n.NewClient(nil), "o", balance, 1)
	n.expect("while it does not read", "o")
	deaf.Release(1)
	n.expect("once it has", "d")
}

func TestNoClientCanUseAllTheMemoryForRequests(t *testing.T) {
	n := newNode(t, minBudget)
	if taken := n.add(n.NewClient(nil), "", megabyte, 100); taken != minBudget/4>>20-1 {
		t.Errorf("one client has %d MiB in flight", taken)
	}
	for range 100 {
		n.add(n.NewClient(nil), "", megabyte, 5)
	}
	if n.memory.requests > minBudget/2 || n.add(n.NewClient(nil), "", post, 1000) != 1000 {
		t.Errorf("large requests have %d bytes, and leave no room for posts", n.memory.requests)
	}
}

func TestOnlyATrickleStartsUntilTheLoopKeepsUp(t *testing.T) {
	n := newNode(t, 0)
	cl := n.NewClient(nil)
	expect := func(when string, started int, keptUp bool, strain health.Strain) {
		t.Helper()
		n.add(cl, "", balance, 2*trickle-cl.waiting)
		got := len(n.start())
		if n.EndRound(Round{Ended: n.now(), KeptUp: keptUp}); got != started || n.Starvation(n.now()) != strain {
			t.Errorf("%s: started %d and is %v, want %d and %v", when, got, n.Starvation(n.now()), started, strain)
		}
	}
	n.EndRound(Round{Ended: n.now(), KeptUp: true, Next: health.Tick})
	n.advance(health.Tick + grace)
	expect("after an idle tick and a hiccup", 2*trickle, false, health.AtEase)
	n.advance(1)
	expect("after two late rounds", trickle, false, health.Busy)
	pacer := n.NewPacer()
	if n.advance(time.Millisecond); n.Share(100) != 10 || pacer.rest() != 9*time.Millisecond {
		t.Errorf("background work does %d%%, and rests %v for each millisecond", n.Share(100), pacer.rest())
	}
	n.advance(strainedAfter)
	expect("when that has not helped", trickle, false, health.Strained)
	n.EndRound(Round{Ended: n.now(), KeptUp: true})
	expect("after a round on time", 2*trickle, true, health.Busy)
	n.advance(grace + 1)
	expect("late again", trickle, true, health.Busy)

	n.advance(busyFor)
	n.EndRound(Round{Ended: n.now(), KeptUp: true})
	n.advance(grace)
	if expect("after a later hiccup", 2*trickle, true, health.AtEase); n.Share(100) != 100 || pacer.rest() != 0 {
		t.Error("background work still gives way")
	}
	for short, want := range map[bool]int{false: 16, true: 2} {
		if n.EndRound(Round{Ended: n.now(), Next: time.Second, KeptUp: true, ShortOfCPU: short}); n.Places(16) != want {
			t.Errorf("short of CPU %v: %d jobs may run, want %d", short, n.Places(16), want)
		}
	}
}

func TestLargeResultsAreKeptAtABoundedRate(t *testing.T) {
	const disk = 4 << 30
	n := newNode(t, 0)
	n.SetDiskSize(disk)
	n.add(n.NewClient(nil), "", post, 1)
	write := n.start()[0]
	kept := func(size, freed int, full bool) (bytes int) {
		for ; bytes < disk && write.Keep(size, freed, full) == nil; bytes += size {
		}
		return bytes
	}
	if got := kept(1<<20, 0, false); got != disk/diskShare/2>>20<<20 {
		t.Errorf("a burst kept %d bytes", got)
	}
	if write.Keep(modestResult, 0, false) != nil {
		t.Error("large results left no room for a modest one")
	}
	if got := kept(200, 0, true); got > disk/diskShare {
		t.Errorf("deletes that free nothing kept %d bytes on a full disk", got)
	}
	if write.Keep(freeResult, 0, false) != nil || write.Keep(200, 400, true) != nil {
		t.Error("an ordinary write, or a delete that pays for itself, was refused")
	}
	if n.advance(keptFor); write.Keep(1<<20, 0, false) != nil || !errors.Is(write.Keep(10_000, 1000, true), resultOnFullDisk) {
		t.Error("once those have expired, only a full disk may refuse a large result")
	}
}

// blockingJob stands for a request that waits on the disk if it has a channel.
type blockingJob struct {
	testJob
	disk  chan struct{}
	ended *sync.WaitGroup
}

func (j *blockingJob) Run() {
	if j.disk != nil {
		<-j.disk
	}
	j.Finish(0)
	j.ended.Done()
}

func TestWorkersThatWaitOnTheDiskAreReplaced(t *testing.T) {
	// The clock stands still, so that nothing is refused however slow the machine is.
	c := New(Config{Clock: new(testClock), Threads: 2})
	defer c.Close()
	ready, disk := make(chan struct{}, 1), make(chan struct{})
	cl := c.NewClient(func() {
		select {
		case ready <- struct{}{}:
		default:
		}
	})
	var slow, quick sync.WaitGroup
	for _, j := range slices.Concat(slices.Repeat([]blockingJob{{disk: disk, ended: &slow}}, 20), []blockingJob{{ended: &quick}}) {
		j.ended.Add(1)
		if refused := cl.Add(&j.Ticket, &j, balance, cl.Now()); refused != nil {
			t.Fatal(refused)
		}
	}
	cl.Start()
	quick.Wait()
	<-ready
	close(disk)
	slow.Wait()
}

func TestARestoresWritesNeedNotRest(t *testing.T) {
	const now = clock.Mono(1)
	w := longWindow{quickestAt: now, restoring: true}
	w.finished(1<<20, time.Second, now)
	if !w.hasRoom(restoreWindow-1, now) || w.hasRoom(restoreWindow, now) {
		t.Error("after a slow write, a restore's window is not its least")
	}
}
