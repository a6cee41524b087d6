package console

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

const (
	// pulseEvery gives a failover a dozen samples. pulsePerNode slows that down from
	// 50 nodes on, so that watching never takes over 500 calls a second.
	pulseEvery   = 100 * time.Millisecond
	pulsePerNode = 2 * time.Millisecond
	// pulseTimeout is how long a sample waits for a node. Later samples do not wait for
	// it to finish, so a silent node delays the chart and leaves no hole in it.
	pulseTimeout = 500 * time.Millisecond
	// A survey takes every node past all its replicas, so it is rarer the more
	// ranges there are: every 6 s at 120,000.
	surveyEvery    = time.Second
	surveyPerRange = 50 * time.Microsecond
	// linger is how long watching goes on after the last look. It lets an operator
	// leave the page, stop a node and come back to see what happened.
	linger     = time.Minute
	maxSamples = int(2 * linger / pulseEvery)
)

// sample is the leases that all nodes served when they were asked at one instant.
type sample struct {
	// At is in Unix milliseconds.
	At int64 `json:"at"`
	// Home and Away count user ranges.
	Home   uint64 `json:"home"`
	Away   uint64 `json:"away"`
	System uint64 `json:"system"`
	// Down lists the nodes that were silent, or said that they could not serve.
	Down []ranges.NodeID `json:"down,omitempty"`
	// Of is how many user ranges there were, or zero before the first survey.
	Of uint64 `json:"of"`
}

// picture is all that watching has found. Its slices are never changed in place.
type picture struct {
	samples []sample
	nodes   []admin.NodePulse
	// survey is nil until the first has finished.
	survey *api.StatusResponse
	// user and system count ranges. A survey misses a range whose replicas are all
	// silent, so the count falls only with one that has found every key served.
	user, system uint64
}

func (p *picture) surveyPause() time.Duration {
	return max(surveyEvery, time.Duration(p.user)*surveyPerRange)
}

// watch follows the cluster while somebody looks, once for all who do.
type watch struct {
	ctx    context.Context
	pulses func(context.Context, time.Duration) []admin.NodePulse
	survey func(context.Context) (*api.StatusResponse, error)

	mu sync.Mutex
	// lookedAt is zero while nothing runs.
	lookedAt time.Time
	picture  picture
}

// look returns the picture so far, and keeps it coming.
func (w *watch) look() picture {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lookedAt.IsZero() {
		go w.run()
	}
	w.lookedAt = time.Now()
	return w.picture
}

// silent says why a node gave no answer to the latest pulse, if it did not.
func (w *watch) silent(id ranges.NodeID) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, n := range w.picture.nodes {
		if n.Node.ID == id && n.Pulse == nil {
			return errors.New(n.Silence)
		}
	}
	return nil
}

func (w *watch) run() {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	first := make(chan struct{})
	close(first)
	previous := w.startPulse(ctx, first)
	go w.keepSurveying(ctx, previous)
	for {
		pause, wanted := w.next(cancel)
		if !wanted || !system.Pause(ctx, pause) {
			return
		}
		previous = w.startPulse(ctx, previous)
	}
}

// next says when to take the next sample. If nobody looks any more, it stops the
// work before it forgets the picture, so that no late answer is added to the next.
func (w *watch) next(stop context.CancelFunc) (pause time.Duration, wanted bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.lookedAt) > linger {
		stop()
		w.lookedAt, w.picture = time.Time{}, picture{user: w.picture.user, system: w.picture.system}
		return 0, false
	}
	return max(pulseEvery, time.Duration(len(w.picture.nodes))*pulsePerNode), true
}

// startPulse takes a sample now, and records it after the previous one.
func (w *watch) startPulse(ctx context.Context, previous <-chan struct{}) chan struct{} {
	at, recorded := time.Now(), make(chan struct{})
	go func() {
		defer close(recorded)
		nodes := w.pulses(ctx, pulseTimeout)
		s := addUp(at, nodes)
		<-previous
		w.update(ctx, func(p *picture) {
			s.Of = p.user
			p.nodes, p.samples = nodes, append(p.samples[max(0, len(p.samples)+1-maxSamples):], s)
		})
	}()
	return recorded
}

func addUp(at time.Time, nodes []admin.NodePulse) sample {
	s := sample{At: at.UnixMilli()}
	for _, n := range nodes {
		s.Home += n.Home()
		s.Away += n.Pulse.GetAway()
		s.System += n.Pulse.GetSystem()
		if n.Pulse == nil || n.Pulse.GetVitals().GetNotReady() != "" {
			s.Down = append(s.Down, n.Node.ID)
		}
	}
	return s
}

// keepSurveying starts once a pulse has shown which nodes not to wait for.
func (w *watch) keepSurveying(ctx context.Context, pulsed <-chan struct{}) {
	<-pulsed
	for pause := time.Duration(0); system.Pause(ctx, pause); {
		survey, err := w.survey(ctx)
		w.update(ctx, func(p *picture) {
			if err == nil && survey.GetMissingCount() == 0 && survey.GetUser().GetLeased() == survey.GetUser().GetTotal() {
				p.user = 0
			}
			if err == nil {
				p.survey, p.user, p.system = survey, max(p.user, survey.GetUser().GetTotal()), max(p.system, survey.GetSystem().GetTotal())
			}
			pause = p.surveyPause()
		})
	}
}

func (w *watch) update(ctx context.Context, change func(*picture)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if ctx.Err() == nil {
		change(&w.picture)
	}
}

// after returns the samples taken later than a time in Unix milliseconds.
func (p *picture) after(at int64) []sample {
	if i := slices.IndexFunc(p.samples, func(s sample) bool { return s.At > at }); i >= 0 {
		return p.samples[i:]
	}
	return nil
}
