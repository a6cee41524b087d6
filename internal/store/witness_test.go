package store

import (
	"bytes"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// stampedGet reads with a stamp from the sample, which was taken the given time ago.
func (n *node) stampedGet(sample *api.ClockSample, elapsed time.Duration) **api.Response {
	answer := new(*api.Response)
	n.Submit(&api.Request{
		Stamp: &api.Stamp{Sample: sample, ElapsedNanos: int64(elapsed)},
		Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte("k")}}}}},
	}, func(resp *api.Response) { *answer = resp })
	return answer
}

func TestStampSparesAReadTheWitness(t *testing.T) {
	const age = time.Second
	for _, tc := range []struct {
		name    string
		change  func(sample, latest *api.ClockSample)
		elapsed time.Duration
		held    bool
	}{
		{"a good stamp", func(_, _ *api.ClockSample) {}, age, false},
		{"one that shows a second's freeze", func(_, _ *api.ClockSample) {}, 2 * age, true},
		{"a sample from after the last heartbeat", func(sample, latest *api.ClockSample) { sample.Nanos = latest.Nanos }, 0, true},
		{"another process's clock", func(sample, _ *api.ClockSample) { sample.Process++ }, age, true},
		{"another node's clock", func(sample, _ *api.ClockSample) { sample.NodeId++ }, age, true},
		{"time that runs backwards", func(_, _ *api.ClockSample) {}, -1, true},
	} {
		c, holder := newCluster(t, voters(3)...)
		sample := holder.SampleClock()
		c.advance(age)
		tc.change(sample, holder.SampleClock())
		holder.muted = true
		answer := holder.stampedGet(sample, tc.elapsed)
		if held := *answer == nil; held != tc.held {
			t.Errorf("%s: held is %t", tc.name, held)
		}
		// The request for the time was lost, and the next beat sends another.
		holder.muted = false
		c.advance(health.Beat)
		if (*answer).GetResult() == nil {
			t.Errorf("%s: the answer is %v", tc.name, *answer)
		}
	}
}

// withheldReplies returns a holder that hears no peer, and where the replies to its requests
// for the time go instead.
func withheldReplies(t *testing.T) (*cluster, *node, *[][]byte) {
	c, holder := newCluster(t, voters(2)...)
	c.advance(time.Second)
	replies := new([][]byte)
	c.other(holder).muted = true
	c.overhear = func(_, _ ranges.NodeID, frame []byte) {
		if frame[0] == timeReplyFrame {
			*replies = append(*replies, bytes.Clone(frame))
		}
	}
	return c, holder, replies
}

func TestReplyClearsOnlyTheReadsThatCameBeforeItsRequest(t *testing.T) {
	c, holder, replies := withheldReplies(t)
	first, second, third := holder.get("k"), holder.get("k"), holder.get("k")
	for range 2 {
		holder.Deliver(c.other(holder).cfg.Node, (*replies)[0])
	}
	if *first == nil || *second != nil || len(*replies) != 2 {
		t.Fatalf("after %d requests the reads have %v and %v", len(*replies), *first, *second)
	}
	holder.Deliver(c.other(holder).cfg.Node, (*replies)[1])
	if (*second).GetResult() == nil || (*third).GetResult() == nil {
		t.Errorf("the batch has %v and %v", *second, *third)
	}
}

func TestReplyThatProvesNothingClearsNoRead(t *testing.T) {
	for name, change := range map[string]func(*timeFrame){
		"to an earlier process":      func(f *timeFrame) { f.asker-- },
		"from a restarted witness":   func(f *timeFrame) { f.witness++ },
		"to a request not yet made":  func(f *timeFrame) { f.number++ },
		"from a second after a thaw": func(f *timeFrame) { f.now = f.now.Add(time.Second) },
	} {
		c, holder, replies := withheldReplies(t)
		answer := holder.get("k")
		var reply timeFrame
		c.must(reply.decode((*replies)[0][1:]))
		change(&reply)
		holder.Deliver(c.other(holder).cfg.Node, reply.encode(timeReplyFrame))
		c.await("an answer", func() bool { return *answer != nil })
		if (*answer).Error.GetCode() != api.Code_CODE_UNAVAILABLE || holder.witnesses.bytes != 0 {
			t.Errorf("a reply %s: the read got %v, and %d bytes are still held", name, *answer, holder.witnesses.bytes)
		}
	}
}

func TestHeldReadsAreBoundedAndEndWithTheStore(t *testing.T) {
	_, holder, _ := withheldReplies(t)
	holder.witnesses.bytes = maxHeldBytes - 1
	last, tooMany := holder.get("k"), holder.get("k")
	if *last != nil || (*tooMany).GetError().GetCode() != api.Code_CODE_OVERLOADED {
		t.Errorf("at the limit, reads got %v and %v", *last, *tooMany)
	}
	holder.witnesses.stop()
	for _, answer := range []**api.Response{last, holder.get("k")} {
		if (*answer).GetError().GetCode() != api.Code_CODE_UNAVAILABLE {
			t.Errorf("a stopped store answers %v", *answer)
		}
	}
}

// The nearest peer may be in a far region. A reply then arrives after later requests have
// gone out, and after its reads have waited for a whole beat.
func TestDistantWitnessClearsEveryRead(t *testing.T) {
	for _, tc := range []struct {
		trip time.Duration
		// doubt is for how long the replies prove nothing.
		doubt time.Duration
	}{{60 * time.Millisecond, 0}, {150 * time.Millisecond, 0}, {60 * time.Millisecond, 5 * step}, {150 * time.Millisecond, 5 * step}} {
		trip, limit := tc.trip, tc.trip+step
		if tc.doubt > 0 {
			limit += tc.doubt + health.Beat
		}
		c, holder := newCluster(t, voters(2)...)
		c.advance(time.Second)
		peer := c.other(holder)
		peer.muted = true
		onTheWay := map[clock.Mono][][]byte{}
		c.overhear = func(from, _ ranges.NodeID, frame []byte) {
			if due := c.now.Mono.Add(trip); from == peer.cfg.Node {
				onTheWay[due] = append(onTheWay[due], bytes.Clone(frame))
			}
		}
		var longest time.Duration
		var sent, served int
		// The link first has time to learn its round trip.
		for elapsed := -3 * time.Second; elapsed < 3*time.Second; elapsed += step {
			if began := c.now.Mono; elapsed >= 0 && elapsed < time.Second {
				sent++
				holder.Submit(&api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte("k")}}}}}}, func(resp *api.Response) {
					if longest = max(longest, c.now.Mono.Sub(began)); resp.Error == nil {
						served++
					}
				})
			}
			c.advance(step)
			for _, frame := range onTheWay[c.now.Mono] {
				var reply timeFrame
				if frame[0] == timeReplyFrame && elapsed < trip+tc.doubt && tc.doubt > 0 {
					c.must(reply.decode(frame[1:]))
					reply.now = reply.now.Add(time.Second)
					frame = reply.encode(timeReplyFrame)
				}
				holder.Deliver(peer.cfg.Node, frame)
			}
		}
		if served != sent || longest > limit {
			t.Errorf("with %+v, %d reads of %d were served, and the slowest took %v", tc, served, sent, longest)
		}
	}
}
