package peer

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

const (
	// A chunk is the most that is put in a frame at once, give or take a message.
	chunkBytes = 64 << 10
	// Past maxQueuedBytes appends are dropped, and past twice that everything is.
	maxQueuedBytes = 8 << 20

	// The window grows while the peer echoes frames within slowEcho, and shrinks
	// when it does not. That is a tick and the usual longest round trip, with slack.
	startWindow = 256 << 10
	maxWindow   = 8 << 20
	slowEcho    = 350 * time.Millisecond
	// However far away the peer is, a window may add leastLag to the round trip.
	leastLag = 50 * time.Millisecond

	// Soon is how long a message may wait that no write is yet waiting for.
	Soon = 5*loop.MinRound - loop.MinRound/2
)

// Outbox gathers the messages for one peer.
//
// User ranges' messages wait here, not in the network, while too many are on
// their way. A heartbeat or a system range's message then never queues behind
// more than the link can carry in a fraction of a second. Large messages go as multipart messages.
type Outbox struct {
	system []byte
	// full holds whole chunks of user ranges' messages, which go before filling.
	full    [][]byte
	filling []byte
	queued  int
	// priority is the greatest of any message here.
	priority consensus.Priority
	// soonAt is when Soon messages must go. It is zero until a turn has ended with some here.
	soonAt clock.Mono
	// Prompt means that the next frame's header should not wait for one either.
	Prompt bool
	// gap is the least time from sentAt to a frame that is neither full nor prompt.
	gap    time.Duration
	sentAt clock.Mono

	window int
	flights
	// sent counts the bytes that have left full and filling.
	sent      uint64
	multipart multipartQueue
	// bareTrip is the shortest round trip since both windows last had only their floors in flight.
	// Shrinking them cannot shorten it.
	bareTrip time.Duration
}

// sentChunks has the memory of chunks that have been copied into frames. Growing each chunk
// anew would make four bytes of garbage for every byte sent.
var sentChunks = sync.Pool{New: func() any { return new([]byte) }}

// flights is what a window has let through, oldest first.
type flights struct {
	list   []flight
	flying int
}

func (f *flights) add(now clock.Mono, bytes int) {
	f.list, f.flying = append(f.list, flight{now, bytes}), f.flying+bytes
}

// land removes those sent up to then, and returns their bytes.
func (f *flights) land(sent clock.Mono) (landed int) {
	n := 0
	for ; n < len(f.list) && f.list[n].sent <= sent; n++ {
		landed += f.list[n].bytes
	}
	f.list, f.flying = slices.Delete(f.list, 0, n), f.flying-landed
	return landed
}

// flight is a frame that the peer has not echoed.
type flight struct {
	sent  clock.Mono
	bytes int
}

func (o *Outbox) add(m *consensus.Message, system bool) bool {
	full := func(queued, limit int) bool { return queued > 2*limit || queued > limit && m.Kind == consensus.Append }
	switch {
	case system:
		o.system = m.Encode(o.system)
	case followsMultipart(m.Kind) && o.multipart.of(m.Range) != nil:
		if full(o.multipart.queued, maxMultipartQueued) {
			return false
		}
		o.multipart.add(m.Range, m.Encode(nil), 0)
		return true
	case full(o.queued, maxQueuedBytes):
		return false
	default:
		before := len(o.filling)
		if o.filling = m.Encode(o.filling); len(o.filling)-before > largeMessage {
			large := o.filling[before:]
			o.filling = slices.Clone(o.filling[:before])
			if full(o.multipart.queued, maxMultipartQueued) {
				return false
			}
			o.multipart.add(m.Range, large, o.sent+uint64(o.queued))
			if o.queued > 0 {
				o.priority = consensus.Urgent // The multipart message waits for what is here.
			}
			return true
		}
		o.queued += len(o.filling) - before
		if len(o.filling) >= chunkBytes {
			o.full, o.filling = append(o.full, o.filling), *sentChunks.Get().(*[]byte)
		}
	}
	o.priority = max(o.priority, m.Priority)
	return true
}

// Congested reports whether the peer gets messages later than they are sent.
func (o *Outbox) Congested() bool {
	return o.queued > o.window || o.multipart.queued > maxMultipartQueued/2
}

// due returns when the next frame should go, if that is before the next tick.
func (o *Outbox) due(now clock.Mono) clock.Mono { return min(o.messagesDue(now), o.pieceDue(now)) }

func (o *Outbox) pieceDue(now clock.Mono) clock.Mono { return o.multipart.due(o.sent, now) }

func (o *Outbox) messagesDue(now clock.Mono) clock.Mono {
	switch open := o.queued > 0 && o.flying < o.window; {
	case o.Prompt, open && len(o.full) > 0:
		return now
	case o.priority == consensus.Lazy, !open && len(o.system) == 0:
		return clock.Never
	case o.priority == consensus.Urgent:
		return max(now, o.sentAt.Add(o.gap))
	case o.soonAt == 0:
		o.soonAt = now.Add(Soon)
	}
	return max(o.soonAt, o.sentAt.Add(o.gap))
}

// frame returns header followed by as much as may go in one frame.
func (o *Outbox) frame(header []byte, now clock.Mono) []byte {
	var user []byte
	switch {
	case o.flying >= o.window:
	case len(o.full) > 0:
		user, o.full[0], o.full = o.full[0], nil, o.full[1:]
		defer sentChunks.Put(new(user[:0]))
	default:
		user, o.filling = o.filling, o.filling[:0]
	}
	frame := bytes.Join([][]byte{header, o.system, user}, nil)
	o.sentAt = now
	if len(user) > 0 {
		o.flights.add(now, len(user))
		o.queued, o.sent = o.queued-len(user), o.sent+uint64(len(user))
	}
	o.system, o.Prompt = o.system[:0], false
	if o.queued == 0 {
		o.priority, o.soonAt = consensus.Lazy, 0
	}
	return frame
}

// echoed notes that the peer has had, or never will have, the frames sent up to then. trip is
// the round trip that the echo shows, and best the link's with no queue.
func (o *Outbox) echoed(sent, now clock.Mono, trip, best time.Duration) {
	atFloor := min(o.window, o.flying) <= chunkBytes && min(o.multipart.window, o.multipart.pieces.flying) <= minMultipartWindow
	if atFloor || trip < o.bareTrip {
		o.bareTrip = trip
	}
	// Distance must not pass for a queue, or a far peer would be sent one floor's worth in each round trip.
	harmless := min(o.bareTrip+leastLag, health.UsableTrip)
	o.multipart.echoed(sent, trip, max(min(best+multipartLag, multipartTrip), harmless))
	if len(o.list) == 0 || o.list[0].sent > sent {
		return
	}
	late, limited := now.Sub(o.list[0].sent) > slowEcho && trip >= harmless, 2*o.flying >= o.window
	landed := o.land(sent)
	switch {
	case late:
		o.window = max(o.window-landed/2, chunkBytes)
	case limited:
		o.window = min(o.window+landed, maxWindow)
	}
}

// reset forgets all that was queued for a peer that has fallen silent. The window starts again
// from its least: if a full link was the cause, a larger one would silence the peer again as soon as it was heard.
func (o *Outbox) reset() { *o = Outbox{window: chunkBytes} }
