package router

import (
	"cmp"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Host supplies a router's clock, randomness, timers and streams, so that a simulation can run it from a seed.
//
// A hosted router starts no goroutine, provided that it is used from only one, through Start and Forward, and
// never from inside one of its own callbacks. It calls the host under its lock, so the host must call back later.
type Host interface {
	clock.Clock
	Machine() clock.Machine
	// Int64N returns a random number from 0 to n-1.
	Int64N(n int64) int64
	After(d time.Duration, run func())
	// Locate and Open take the place of those in Config.
	Locate(req *api.LocateRequest, done func(*api.LocateResponse, error))
	Open(node ranges.NodeID, end StreamEnd) HostedStream
}

// HostedStream is a stream whose frames a Host moves.
type HostedStream interface {
	// Wake asks for a call to StreamEnd.Take.
	Wake()
	// HangUp asks for a call to StreamEnd.Close. It may be called more than once.
	HangUp(why error)
}

// StreamEnd is the router's end of a HostedStream.
type StreamEnd struct {
	router *Router
	dest   *destination
}

// Take returns a frame with all that the router has to send, or nil.
func (e StreamEnd) Take() *api.Requests {
	requests, send, sample := e.router.drain(e.dest)
	if !send {
		return nil
	}
	return &api.Requests{Requests: requests, SampleClock: sample}
}

// Deliver gives the router a frame from the node.
func (e StreamEnd) Deliver(frame *api.Responses) { e.router.deliver(e.dest, frame) }

// Close tells the router that the stream has ended. It must be the last call.
func (e StreamEnd) Close(why error) { e.router.streamEnded(e.dest, why) }

func (r *Router) now() clock.Time {
	if r.cfg.Host != nil {
		return r.cfg.Host.Now()
	}
	return clock.System{}.Now()
}

func (r *Router) monotonic() clock.Mono {
	if r.cfg.Host != nil {
		return r.cfg.Host.Now().Mono
	}
	return clock.Monotonic()
}

func (r *Router) machine() clock.Machine {
	if r.cfg.Host != nil {
		return r.cfg.Host.Machine()
	}
	return clock.ThisMachine()
}

func (r *Router) after(d time.Duration, run func()) {
	if r.cfg.Host != nil {
		r.cfg.Host.After(d, run)
	} else {
		time.AfterFunc(d, run)
	}
}

// randomBelow returns a number from 0 to n-1.
func randomBelow[N ~int | ~int64](r *Router, n N) N {
	if r.cfg.Host != nil {
		return N(r.cfg.Host.Int64N(int64(n)))
	}
	return rand.N(n)
}

// valuesOf yields a map's values. A hosted router gets them in the order of their keys, so that its runs repeat.
func valuesOf[K cmp.Ordered, V any](r *Router, m map[K]V) iter.Seq[V] {
	return func(yield func(V) bool) {
		if r.cfg.Host == nil {
			maps.Values(m)(yield)
			return
		}
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if !yield(m[key]) {
				return
			}
		}
	}
}
