package router

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/routes"
)

// avoidFor is how long new requests keep off a stream on which they would queue. It is long
// enough for the node's peers to find that they do no better.
const avoidFor = 5 * time.Second

// passage returns how long requests have been on their way to dest, or its frames on their way
// back. A node takes a sample of its clock before it queues the frame's requests, and sends it
// with its next frame, so the time for which a sample is awaited includes none of their service.
//
// It returns zero behind a large value, which takes long on a link that is quick enough for all else.
func (dest *destination) passage(now clock.Mono) (wait time.Duration) {
	if dest.largeAt != 0 {
		return 0
	}
	if asked := dest.stamper.askedAt.Mono; asked != 0 {
		wait = now.Sub(asked)
	}
	if len(dest.queue) > 0 {
		wait = max(wait, now.Sub(dest.queue[0].at))
	}
	return wait
}

// notePassage takes a frame, before the stamper does.
func (dest *destination) notePassage(frame *api.Responses, now clock.Mono) {
	if asked := dest.stamper.askedAt.Mono; frame.Clock != nil && asked != 0 {
		dest.windows.noteRoundTrip(now.Sub(asked))
	}
	if frame.Clock != nil && dest.stamper.askedAt.Mono > dest.largeAt {
		dest.largeAt = 0
	}
	large := func(resp *api.Response) bool { return resp.SizeVT() > frameBytes }
	if dest.owed != 0 && now.Sub(dest.owed) > slowFrame && slices.ContainsFunc(frame.Responses, large) {
		dest.largeAt = now
	}
}

// judgePassage is a sweep's work. Waits shorter than silence are too common to be worth telling.
func (r *Router) judgePassage(dest *destination, now clock.Mono) {
	wait := dest.passage(now)
	if wait <= silence || !dest.open {
		return
	}
	if r.cfg.InTransit != nil {
		r.cfg.InTransit(dest.node, wait)
	}
	// A node that was paused or is overloaded has a queue too, and a detour would only add to its work.
	answering := !dest.suspect && now.Sub(dest.back) > silence
	if wait > firstTimeout && answering && (dest.refusedAt == 0 || now.Sub(dest.refusedAt) > avoidFor) {
		dest.avoidUntil = now.Add(avoidFor)
	}
}

// around returns a replica for a call's first attempt to go through, if the stream to its holder
// is being avoided. Otherwise it returns nil.
//
// If only this stream's path is slow, that is the cure. If the holder's own link is, its peers now
// find that out, and it gives its leases away. It needs the word of several, so the choice is random.
func (r *Router) around(c *call, rt routes.Entry, holder *destination, now clock.Mono) (via *destination) {
	if now >= holder.avoidUntil || c.first.call != nil {
		return nil
	}
	fit := 0
	for node := range rt.Voters().All() {
		if dest := r.destination(node); node != r.cfg.Node && now >= dest.avoidUntil && r.heard(dest, now) {
			if fit++; randomBelow(r, fit) == 0 {
				via = dest
			}
		}
	}
	return via
}
