package ledger

import (
	"context"
	"math"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
)

// The cache alone saves little just when it is needed. Each list in flight reads all that was posted
// since the last one was answered, so the slower the answers, the larger they get. Lists of one
// merchant that overlap therefore share a read.
//
// A list never joins a read that has been sent, since that could miss a post which was acknowledged
// before the list began. It waits for the next one.

const (
	// A read is held back for up to gatherFor while an earlier one is in flight.
	// A busy holder applies posts about this often.
	gatherFor = 3 * time.Millisecond
	// It waits that long again for every usualReads in flight. Slow answers then make reads fewer,
	// so a connection that has fallen behind is given less to carry.
	usualReads = 8
	// sharedPatience is how long a list relies only on a read that runs under another caller's deadline.
	sharedPatience = time.Second
)

// sharedRead is the first read of one or more lists. The list that began it sends it.
type sharedRead struct {
	// limit is the highest among the lists, and joined counts those but the first. Both are
	// guarded by sharedReads.mu until sent is set.
	limit, joined int
	sent          bool
	// done is closed once found is final. That is nil if the read failed.
	done  chan struct{}
	found *listing
	// then has what is to run after that, for lists with no goroutine to wait. It is guarded by sharedReads.mu.
	then []func()
}

// sharedReads has the latest unanswered read of each merchant, and counts them all. It is safe for concurrent use.
type sharedReads struct {
	mu         sync.Mutex
	latest     map[Merchant]*sharedRead
	unanswered map[Merchant]int
}

// join returns the read that will serve a list of m, and whether the caller must send and finish it.
// In that case it first waits a little for any earlier read, so that other lists can join.
func (s *sharedReads) join(ctx context.Context, m Merchant, limit int) (_ *sharedRead, mustSend bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	read, earlier, mustSend := s.enter(m, limit)
	if !mustSend {
		return read, false
	}
	if earlier != nil {
		pause := s.pause(m)
		s.mu.Unlock()
		earlier.wait(ctx, pause)
		s.mu.Lock()
	}
	read.sent = true
	return read, true
}

// enter is join without the wait, under s.mu. It also returns the read to wait for, if there is one.
func (s *sharedReads) enter(m Merchant, limit int) (read, earlier *sharedRead, mustSend bool) {
	earlier = s.latest[m]
	if earlier != nil && !earlier.sent {
		earlier.limit, earlier.joined = max(earlier.limit, limit), earlier.joined+1
		return earlier, nil, false
	}
	if s.latest == nil {
		s.latest, s.unanswered = map[Merchant]*sharedRead{}, map[Merchant]int{}
	}
	read = &sharedRead{limit: limit, done: make(chan struct{})}
	s.latest[m] = read
	s.unanswered[m]++
	return read, earlier, true
}

// pause returns the longest that m's latest read waits for the one before it. s.mu is held.
func (s *sharedReads) pause(m Merchant) time.Duration {
	return gatherFor * time.Duration(1+(s.unanswered[m]-1)/usualReads)
}

func (s *sharedReads) finish(m Merchant, read *sharedRead) {
	s.mu.Lock()
	if s.latest[m] == read {
		delete(s.latest, m)
	}
	if s.unanswered[m]--; s.unanswered[m] == 0 {
		delete(s.unanswered, m)
	}
	close(read.done)
	s.mu.Unlock()
	for _, next := range read.then {
		next()
	}
}

// wait returns what the read found, or nil if it fails or takes too long.
func (read *sharedRead) wait(ctx context.Context, patience time.Duration) *listing {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-read.done:
		return read.found
	case <-timer.C:
	case <-ctx.Done():
	}
	return nil
}

// shareNewest is readNewest, by a read that may serve other lists too.
func (list *listing) shareNewest(ctx context.Context) error {
	// On a node, a read goes with its sender's clock. One that shows a freeze must not be left behind.
	if callers, _ := rpc.CallersClock(ctx); callers != 0 && stamp.SuggestsFreeze(callers, clock.System{}.Now().Wall) {
		return list.readNewest(ctx)
	}
	first, mustSend := list.l.reads.join(ctx, list.m, list.limit)
	if mustSend {
		return list.sendShared(ctx, first)
	}
	found := first.wait(ctx, sharedPatience-gatherFor)
	if found == nil {
		// The second read is shared too. Behind a backlog every list comes here, and a read
		// for each would be more than the connection can carry.
		second, mustSend := list.l.reads.join(ctx, list.m, list.limit)
		if mustSend {
			return list.sendShared(ctx, second)
		}
		found = awaitEither(ctx, first, second)
	}
	if found == nil {
		// The sender's error may be due to its own context, so each list gets one of its own.
		return list.readNewest(ctx)
	}
	list.copyFrom(found)
	return nil
}

// awaitEither returns what either read finds, or nil once the second has failed or ctx has ended.
func awaitEither(ctx context.Context, first, second *sharedRead) *listing {
	for firstDone := first.done; ; firstDone = nil {
		select {
		case <-firstDone:
			if first.found != nil {
				return first.found
			}
		case <-second.done:
			return second.found
		case <-ctx.Done():
			return nil
		}
	}
}

// sendShared makes the read for list, and for all the lists that have joined it.
func (list *listing) sendShared(ctx context.Context, read *sharedRead) error {
	defer list.l.reads.finish(list.m, read)
	if read.joined == 0 {
		return list.readNewest(ctx)
	}
	longest := list.l.newListing(list.m, read.limit, math.MaxInt)
	longest.readOnly = true
	if err := longest.readNewest(ctx); err != nil {
		return err
	}
	read.found = longest
	list.copyFrom(longest)
	return nil
}

// copyFrom starts list with the first read of another, whose limits are no lower.
func (list *listing) copyFrom(other *listing) {
	list.history, list.moreInGroup = other.history, other.moreInGroup
	if len(other.entries) == 0 {
		return
	}
	if list.readOnly {
		// Such a list has no limit in bytes.
		n := min(list.limit, len(other.entries))
		list.entries, list.next = other.entries[:n:n], other.entries[n-1].Seq-1
		return
	}
	list.entries = make([]Entry, 0, min(list.limit, len(other.entries)))
	for _, e := range other.entries {
		if list.add(e); list.complete() {
			break
		}
	}
	unshareData(list.entries)
}
