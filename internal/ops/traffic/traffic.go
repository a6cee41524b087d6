// Package traffic estimates which callers send a node the most requests, and for which key groups.
//
// It counts every request of a quiet node, and a random share of a busy one's that comes to a few
// dozen a second. So neither its memory nor its work grows with the load.
package traffic

import (
	"bytes"
	"cmp"
	"maps"
	"math/bits"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

const (
	// Window is how often Turn should be called. An estimate covers between one and two of them.
	Window = 5 * time.Second
	// A window starts with the share that would have given the one before from wanted samples to
	// twice as many. In case the load has leapt, it halves the share after each halveAfter samples.
	wanted, halveAfter = 100, 256
	// maxGroupBytes cuts short the name of a group, which can be a whole key.
	maxGroupBytes = 200
)

// Meter is safe for concurrent use.
type Meter struct {
	// skipped is one less than the number of requests that a sample stands for, which is a power of two.
	skipped atomic.Uint32

	mu                sync.Mutex
	current, previous window
}

type window struct {
	began time.Time
	// Its first samples each stand for 1<<firstShift requests, and all of them together for requests.
	firstShift, samples int
	requests            uint64
	callers, groups     Tally
}

// NewMeter returns a meter whose first window begins now.
func NewMeter(now time.Time) *Meter {
	m := new(Meter)
	m.Turn(now)
	m.Turn(now)
	return m
}

// Turn begins a new window, and forgets the one before the last.
func (m *Meter) Turn(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	shift := bits.Len64(m.current.requests / (2 * wanted))
	m.previous, m.current = m.current, window{began: now, firstShift: shift, callers: Tally{}, groups: Tally{}}
	m.skipped.Store(m.current.skipped())
}

func (w *window) skipped() uint32 { return 1<<min(w.firstShift+w.samples/halveAfter, 30) - 1 }

// Observe counts a request. It keeps none of the request's memory.
func (m *Meter) Observe(who *auth.Caller, req *api.Request) {
	skipped := m.skipped.Load()
	if rand.Uint32()&skipped != 0 {
		return
	}
	shape, invalid := batch.Check(req)
	sample := rates{reads: float64(skipped + 1)}
	if shape.Writes {
		sample = rates{writes: sample.reads}
	}
	host, _, _ := net.SplitHostPort(who.Addr) // The node's own requests have none.
	group := keys.Group(shape.Key)

	m.mu.Lock()
	defer m.mu.Unlock()
	w := &m.current
	w.callers.add(subject{caller: who.Name, host: host}, sample)
	if invalid == nil {
		w.groups.add(subject{group: string(group[:min(len(group), maxGroupBytes)])}, sample)
	}
	w.samples, w.requests = w.samples+1, w.requests+uint64(skipped)+1
	m.skipped.Store(w.skipped())
}

// Top returns the busiest callers and groups.
func (m *Meter) Top(now time.Time, limit int) *api.TopResponse {
	callers, groups := Tally{}, Tally{}
	m.mu.Lock()
	// Requests wait for this lock, so only the copy is made under it. The earlier window no longer changes.
	windows := []window{m.previous, {callers: maps.Clone(m.current.callers), groups: maps.Clone(m.current.groups)}}
	m.mu.Unlock()
	seconds := max(now.Sub(windows[0].began), time.Second).Seconds()
	for _, w := range windows {
		for who, counted := range w.callers {
			callers.add(who, counted.per(seconds))
		}
		for group, counted := range w.groups {
			groups.add(group, counted.per(seconds))
		}
	}
	return &api.TopResponse{Callers: callers.Busiest(limit), Groups: groups.Busiest(limit)}
}

// subject is a caller on a host, or a key group.
type subject struct{ caller, host, group string }

type rates struct{ reads, writes float64 }

func (r rates) per(seconds float64) rates { return rates{r.reads / seconds, r.writes / seconds} }

// Tally adds up the traffic of callers, or of key groups.
type Tally map[subject]rates

func (t Tally) add(s subject, r rates) { t[s] = rates{t[s].reads + r.reads, t[s].writes + r.writes} }

// Merge adds what a node has reported.
func (t Tally) Merge(reported []*api.RequestRate) {
	for _, r := range reported {
		t.add(subject{r.GetCaller(), r.GetHost(), string(r.GetGroup())}, rates{r.GetReads(), r.GetWrites()})
	}
}

// Busiest returns up to limit subjects, in order.
func (t Tally) Busiest(limit int) (list []*api.RequestRate) {
	for s, r := range t {
		list = append(list, &api.RequestRate{Caller: strings.ToValidUTF8(s.caller, "?"), Host: s.host, Group: []byte(s.group), Reads: r.reads, Writes: r.writes})
	}
	slices.SortFunc(list, func(a, b *api.RequestRate) int {
		return cmp.Or(cmp.Compare(b.Reads+b.Writes, a.Reads+a.Writes), cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.Host, b.Host), bytes.Compare(a.Group, b.Group))
	})
	return list[:min(len(list), limit)]
}
