// Package changes is a store's side of the change feed. It has the node's history written and
// trimmed, and reads it for consumers. Package feed has the consumers' side.
//
// The node reads its history and surveys its ranges once for all the sessions that are keeping up.
// A session reads by itself only for keys that are behind, or whose range is changing.
//
// Each session runs on its own goroutine. The loop never waits for one, and none keeps
// any history from being deleted.
package changes

import (
	"cmp"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/serve"
)

const (
	// DefaultAge is how long history is kept, unless it needs over one part in diskShare of the disk.
	DefaultAge = time.Hour
	diskShare  = 10
)

// Service is safe from any goroutine, apart from Tick.
type Service struct {
	loop     *loop.Loop
	server   *serve.Server
	replicas *replicas.Set

	dispatcher *dispatcher
	// requests counts the requests that have brought subscriptions, and so gives them an order that rests on no clock.
	requests atomic.Uint64

	// These belong to the loop.
	writing      bool
	renewals     []*renewal
	renewalsLeft int

	// squeezed thins the warnings of a disk that stays nearly full.
	squeezed rate.Sometimes

	sessions atomic.Int64
	sent     atomic.Uint64
}

// New takes the parts of the store that it is built on.
func New(l *loop.Loop, server *serve.Server, set *replicas.Set) *Service {
	// A restart applies the Raft log again only from the engine's last flush, and the receiver of a
	// snapshot never applies what is in it. So the history of those writes has to be durable by then.
	l.Engine.SetBarrier(l.History.Sync)
	return &Service{loop: l, server: server, replicas: set, dispatcher: newDispatcher(l.History), squeezed: rate.Sometimes{Interval: 10 * time.Minute}}
}

// Tick runs on the loop.
func (s *Service) Tick() {
	s.renewalsLeft = renewalsPerTick
	if s.sessions.Load() > 0 {
		s.renewalsLeft = s.loop.Admission.Share(renewalsPerTick)
	}
	s.renew()
	if s.writing || !s.loop.History.Backlog() {
		return
	}
	s.writing = true
	write := func() error {
		s.loop.History.Write()
		return nil
	}
	s.loop.Work(loop.ChoreLane, write, func() { s.writing = false })
}

// Retention bounds a node's history. A zero field means the default.
type Retention struct {
	Age   time.Duration
	Bytes int64
}

// maxBytes lets history of the given size give way to a lack of room only as far as its usual share of the disk.
// That much counts as data, since nothing could bring back the changes that a continuous backup has yet to save.
func (r Retention) maxBytes(size, diskBytes, spare int64) (limit int64, squeezed bool) {
	share := diskBytes / diskShare
	wanted := cmp.Or(r.Bytes, share)
	limit = min(wanted, max(size+spare, share))
	return limit, limit < min(wanted, size)
}

// Trim deletes old history, and should be called about once a second. It waits on the disk.
// spare is how much more of the disk history may take, and is negative if the disk is short of room.
func (s *Service) Trim(keep Retention, diskBytes, spare int64) {
	size, _ := s.loop.History.Usage()
	limit, squeezed := keep.maxBytes(size, diskBytes, spare)
	if squeezed {
		s.squeezed.Do(func() {
			s.loop.Logger.Warn("the disk is nearly full, so the node is deleting its history of changes early: a feed that is behind may be unable to resume",
				"history_bytes", size, "kept_bytes", limit)
		})
	}
	s.loop.History.Trim(s.loop.Clock.Now().Mono, cmp.Or(keep.Age, DefaultAge), limit)
}

// Close releases the history's files. It follows the closing of the engine, whose last flush syncs them.
func (s *Service) Close() { s.loop.History.Close() }

// Status is for metrics.
type Status struct {
	Sessions, HistoryBytes int64
	// Sent counts changes, and DroppedBytes the history that could not be saved.
	Sent, DroppedBytes uint64
}

// Status never waits.
func (s *Service) Status() Status {
	size, dropped := s.loop.History.Usage()
	return Status{Sessions: s.sessions.Load(), HistoryBytes: size, Sent: s.sent.Load(), DroppedBytes: dropped}
}
