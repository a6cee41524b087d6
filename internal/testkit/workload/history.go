package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// history judges the balances that one merchant's answers show. Each balance is
// a point on one line of posts, and its place is the number of posts since the
// first balance seen. The answers are linearizable if:
//
//   - none is before a place that was seen before its request began;
//   - no place has two balances, and no two posts made the same place;
//   - some starting place lets each answer hold all posts acknowledged before it
//     began, and no more than had been sent when it ended.
//
// The starting place is narrowed down from the answers, because reading it
// first would take a request for each merchant and warm every cache.
type history struct {
	bounds
	// shared means that others post too, so that no answer can hold too many posts.
	shared bool
	// recent is sorted, and has the points that an open request may still show.
	recent []point
	// The open requests, linked in the order in which they began.
	oldest, newest *request
}

// bounds is all that a history must keep while no request is open.
type bounds struct {
	sent, acked int64 // new posts

	// latest is the furthest point seen, once seen is set.
	seen   bool
	latest point
	// The run began at a place from minStart to maxStart.
	minStart, maxStart int64
}

func resumeHistory(b bounds) history {
	if !b.seen {
		return history{bounds: b}
	}
	return history{bounds: b, recent: []point{b.latest}}
}

type point struct {
	place, balance int64
	claimed        bool // by a post's receipt
}

// request is what was known when a request began.
type request struct {
	floor        int64 // the furthest place seen
	acked        int64
	older, newer *request
	// legEnded is set for a leg, by a replay.
	legEnded *bool
}

func (h *history) begin(r *request) {
	*r = request{floor: math.MinInt64, acked: h.acked, older: h.newest}
	if h.seen {
		r.floor = h.latest.place
	}
	if h.newest == nil {
		h.oldest = r
	} else {
		h.newest.newer = r
	}
	h.newest = r
}

func (h *history) end(r *request) {
	if r.older == nil {
		h.oldest = r.newer
	} else {
		r.older.newer = r.newer
	}
	if r.newer == nil {
		h.newest = r.older
	} else {
		r.newer.older = r.older
	}

	keep := h.latest.place
	if h.oldest != nil {
		keep = h.oldest.floor
	}
	i, _ := h.find(keep)
	h.recent = h.recent[i:]
}

// read judges a balance that r was shown.
func (h *history) read(r *request, balance int64) error { return h.readAt(r, h.pointOf(balance)) }

// readAt is read for a balance whose place is known.
func (h *history) readAt(r *request, shown point) error {
	place, balance := shown.place, shown.balance
	if place < r.floor {
		return fmt.Errorf("stale: balance %d lacks %d posts that were seen before the request began", balance, r.floor-place)
	}
	minStart, maxStart := max(h.minStart, place-h.sent), min(h.maxStart, place-r.acked)
	if minStart > maxStart && !h.shared {
		return fmt.Errorf("balance %d holds more posts than were sent, or fewer than were acknowledged, by %d", balance, minStart-maxStart)
	}
	if err := h.note(shown); err != nil {
		return err
	}
	h.minStart, h.maxStart = minStart, maxStart
	return nil
}

// posted judges the receipt of r's new post, which is a read of the balance
// before it and a claim on the place after that.
func (h *history) posted(r *request, amount, balance int64) error {
	return h.postedAt(r, h.pointOf(balance-amount), balance)
}

// postedAt is posted for a post whose place is known.
func (h *history) postedAt(r *request, before point, balance int64) error {
	// The balance before the post cannot hold the post itself.
	h.sent--
	err := h.readAt(r, before)
	h.sent++
	h.acked++
	if err != nil {
		return err
	}
	return h.note(point{place: before.place + 1, balance: balance, claimed: true})
}

// pointOf places a balance by the posts that it counts. The first one seen is at place 0.
func (h *history) pointOf(balance int64) point {
	if !h.seen {
		h.seen, h.latest = true, point{balance: balance}
		h.minStart, h.maxStart = math.MinInt64, math.MaxInt64
	}
	return point{place: h.latest.place + postsBetween(h.latest.balance, balance), balance: balance}
}

func (h *history) note(p point) error {
	i, found := h.find(p.place)
	switch {
	case !found:
		h.recent = slices.Insert(h.recent, i, p)
	case h.recent[i].balance != p.balance:
		return fmt.Errorf("balances %d and %d were both shown after the same number of posts", h.recent[i].balance, p.balance)
	case p.claimed && h.recent[i].claimed:
		return fmt.Errorf("two posts were acknowledged with balance %d", p.balance)
	case p.claimed:
		h.recent[i].claimed = true
	}
	if p.place > h.latest.place {
		h.latest = p
	}
	return nil
}

func (h *history) find(place int64) (int, bool) {
	return slices.BinarySearchFunc(h.recent, place, func(p point, place int64) int { return cmp.Compare(p.place, place) })
}
