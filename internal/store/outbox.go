package store

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/consensus"
)

const (
	// A chunk is the most that is put in a frame at once, give or take a message.
	chunkBytes = 64 << 10
	// Past maxQueuedBytes appends are dropped, and past twice that everything is.
	maxQueuedBytes = 8 << 20

	// The window grows while the peer echoes frames within slowEcho, and shrinks
	// when it does not. That is a beat and the longest round trip, with slack.
	startWindow = 256 << 10
	maxWindow   = 8 << 20
	slowEcho    = 350 * time.Millisecond

	// soon is how long a message may wait that no write is yet waiting for.
	soon = 3*minRound - minRound/2
)

// outbox gathers the messages for one peer.
//
// User ranges' messages wait here, not in the network, while too many are on
// their way. A heartbeat or a system range's message then never queues behind
// more than the link can carry in a fraction of a second.
type outbox struct {
	system []byte
	// full holds whole chunks of user ranges' messages, which go before filling.
	full    [][]byte
	filling []byte
	queued  int
	// haste is the greatest of any message here.
	haste consensus.Haste
	// soonAt is when Soon messages must go. It is zero until a turn has ended with some here.
	soonAt clock.Mono
	// prompt means that the next frame's header should not wait for one either.
	prompt bool
	// gap is the least time from sentAt to a frame that is neither full nor prompt.
	gap    time.Duration
	sentAt clock.Mono

	window  int
	flights []flight
	flying  int
}

// flight is a frame that the peer has not echoed.
type flight struct {
	sent  clock.Mono
	bytes int
}

func (o *outbox) add(m *consensus.Message, system bool) bool {
	if system {
		o.system = m.Encode(o.system)
	} else {
		if o.queued > 2*maxQueuedBytes || o.queued > maxQueuedBytes && m.Kind == consensus.Append {
			return false
		}
		before := len(o.filling)
		o.filling = m.Encode(o.filling)
		o.queued += len(o.filling) - before
		if len(o.filling) >= chunkBytes {
			o.full, o.filling = append(o.full, o.filling), nil
		}
	}
	o.haste = max(o.haste, m.Haste)
	return true
}

// congested reports whether the peer gets messages later than they are sent.
func (o *outbox) congested() bool { return o.queued > o.window }

// due returns when the next frame should go, if that is before the next beat.
func (o *outbox) due(now clock.Mono) clock.Mono {
	switch open := o.queued > 0 && o.flying < o.window; {
	case o.prompt, open && len(o.full) > 0:
		return now
	case o.haste == consensus.Lazy, !open && len(o.system) == 0:
		return clock.Never
	case o.haste == consensus.Urgent:
		return max(now, o.sentAt.Add(o.gap))
	case o.soonAt == 0:
		o.soonAt = now.Add(soon)
	}
	return max(o.soonAt, o.sentAt.Add(o.gap))
}

// frame returns header followed by as much as may go in one frame.
func (o *outbox) frame(header []byte, now clock.Mono) []byte {
	var user []byte
	switch {
	case o.flying >= o.window:
	case len(o.full) > 0:
		user, o.full[0], o.full = o.full[0], nil, o.full[1:]
	default:
		user, o.filling = o.filling, o.filling[:0]
	}
	frame := slices.Concat(header, o.system, user)
	o.sentAt = now
	if len(user) > 0 {
		o.flights = append(o.flights, flight{now, len(user)})
		o.queued, o.flying = o.queued-len(user), o.flying+len(user)
	}
	o.system, o.prompt = o.system[:0], false
	if o.queued == 0 {
		o.haste, o.soonAt = consensus.Lazy, 0
	}
	return frame
}

// echoed notes that the peer has had, or never will have, the frames sent up to then.
func (o *outbox) echoed(sent, now clock.Mono) {
	if len(o.flights) == 0 || o.flights[0].sent > sent {
		return
	}
	late, limited, landed, n := now.Sub(o.flights[0].sent) > slowEcho, 2*o.flying >= o.window, 0, 0
	for ; n < len(o.flights) && o.flights[n].sent <= sent; n++ {
		landed += o.flights[n].bytes
	}
	o.flights, o.flying = slices.Delete(o.flights, 0, n), o.flying-landed
	switch {
	case late:
		o.window = max(o.window-landed/2, chunkBytes)
	case limited:
		o.window = min(o.window+landed, maxWindow)
	}
}

// reset forgets all that was queued for a peer that has fallen silent.
func (o *outbox) reset() { *o = outbox{window: startWindow} }
