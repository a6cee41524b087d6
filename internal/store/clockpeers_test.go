package store

import (
	"bytes"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/serve"
)

// stampedGet reads with a stamp from the sample, which was taken the given time ago.
func (n *node) stampedGet(sample *api.ClockSample, elapsed time.Duration) **api.Response {
	answer := new(*api.Response)
	n.Server.Submit(&api.Request{
		Stamp: &api.Stamp{Sample: sample, ElapsedNanos: int64(elapsed)},
		Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte("k")}}}}},
	}, func(resp *api.Response) { *answer = resp })
	return answer
}

func TestStampSparesAReadTheClockPeer(t *testing.T) {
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
		sample := holder.Server.SampleClock()
		c.advance(age)
		tc.change(sample, holder.Server.SampleClock())
		holder.muted = true
		answer := holder.stampedGet(sample, tc.elapsed)
		if held := *answer == nil; held != tc.held {
			t.Errorf("%s: held is %t", tc.name, held)
		}
		// The request for the time was lost, and the next tick sends another.
		holder.muted = false
		c.advance(health.Tick)
		if (*answer).GetResult() == nil {
			t.Errorf("%s: the answer is %v", tc.name, *answer)
		}
	}
}

func TestACallerThatIsFarAheadWaitsForAMajority(t *testing.T) {
	for ahead, waits := range map[time.Duration]bool{100 * time.Millisecond: false, 101 * time.Millisecond: true, time.Hour: true} {
		c, holder := newCluster(t, voters(3)...)
		c.advance(time.Second)
		var answer *api.Response
		holder.Server.Submit(&api.Request{
			Stamp: &api.Stamp{WallNanos: int64(c.now.Wall.Add(ahead))},
			Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte("k")}}}}},
		}, func(resp *api.Response) { answer = resp })
		if c.advance(step); (answer == nil) != waits {
			t.Errorf("%v ahead: once a peer has told the time, the answer is %v", ahead, answer)
		}
		if c.advance(5 * health.Tick); answer.GetResult() == nil {
			t.Errorf("%v ahead: in the end the answer is %v", ahead, answer)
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
		if frame[0] == peer.TimeReplyFrame {
			*replies = append(*replies, bytes.Clone(frame))
		}
	}
	return c, holder, replies
}

func TestReplyClearsOnlyTheReadsThatCameBeforeItsRequest(t *testing.T) {
	c, holder, replies := withheldReplies(t)
	first, second, third := holder.get("k"), holder.get("k"), holder.get("k")
	for range 2 {
		holder.Deliver(c.other(holder).loop.Node, (*replies)[0])
	}
	if *first == nil || *second != nil || len(*replies) != 2 {
		t.Fatalf("after %d requests the reads have %v and %v", len(*replies), *first, *second)
	}
	holder.Deliver(c.other(holder).loop.Node, (*replies)[1])
	if (*second).GetResult() == nil || (*third).GetResult() == nil {
		t.Errorf("the batch has %v and %v", *second, *third)
	}
}

func TestReplyThatProvesNothingClearsNoRead(t *testing.T) {
	for name, change := range map[string]func(*peer.TimeFrame){
		"to an earlier process":       func(f *peer.TimeFrame) { f.Asker-- },
		"from a restarted clock peer": func(f *peer.TimeFrame) { f.ClockPeer++ },
		"to a request not yet made":   func(f *peer.TimeFrame) { f.Number++ },
		"from a second after a thaw":  func(f *peer.TimeFrame) { f.Now = f.Now.Add(time.Second) },
	} {
		c, holder, replies := withheldReplies(t)
		answer := holder.get("k")
		var reply peer.TimeFrame
		c.must(reply.Decode((*replies)[0][1:]))
		change(&reply)
		holder.Deliver(c.other(holder).loop.Node, reply.Encode(peer.TimeReplyFrame))
		c.await("an answer", func() bool { return *answer != nil })
		if (*answer).Error.GetCode() != api.Code_CODE_UNAVAILABLE || holder.Server.ClockPeers.Bytes != 0 {
			t.Errorf("a reply %s: the read got %v, and %d bytes are still held", name, *answer, holder.Server.ClockPeers.Bytes)
		}
	}
}

func TestHeldReadsAreBoundedAndEndWithTheStore(t *testing.T) {
	_, holder, _ := withheldReplies(t)
	holder.Server.ClockPeers.Bytes = serve.MaxHeldBytes - 1
	last, tooMany := holder.get("k"), holder.get("k")
	if *last != nil || (*tooMany).GetError().GetCode() != api.Code_CODE_OVERLOADED {
		t.Errorf("at the limit, reads got %v and %v", *last, *tooMany)
	}
	holder.Server.ClockPeers.Stop()
	for _, answer := range []**api.Response{last, holder.get("k")} {
		if (*answer).GetError().GetCode() != api.Code_CODE_UNAVAILABLE {
			t.Errorf("a stopped store answers %v", *answer)
		}
	}
}

// The nearest peer may be in a far region. A reply then arrives after later requests have
// gone out, and after its reads have waited for a whole tick.
func TestDistantClockPeerClearsEveryRead(t *testing.T) {
	for _, tc := range []struct {
		trip time.Duration
		// doubt is for how long the replies prove nothing.
		doubt time.Duration
	}{{60 * time.Millisecond, 0}, {150 * time.Millisecond, 0}, {60 * time.Millisecond, 5 * step}, {150 * time.Millisecond, 5 * step}} {
		trip, limit := tc.trip, tc.trip+step
		if tc.doubt > 0 {
			limit += tc.doubt + health.Tick
		}
		c, holder := newCluster(t, voters(2)...)
		c.advance(time.Second)
		remote := c.other(holder)
		remote.muted = true
		onTheWay := map[clock.Mono][][]byte{}
		c.overhear = func(from, _ ranges.NodeID, frame []byte) {
			if due := c.now.Mono.Add(trip); from == remote.loop.Node {
				onTheWay[due] = append(onTheWay[due], bytes.Clone(frame))
			}
		}
		var longest time.Duration
		var sent, served int
		// The link first has time to learn its round trip.
		for elapsed := -3 * time.Second; elapsed < 3*time.Second; elapsed += step {
			if began := c.now.Mono; elapsed >= 0 && elapsed < time.Second {
				sent++
				holder.Server.Submit(&api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte("k")}}}}}}, func(resp *api.Response) {
					if longest = max(longest, c.now.Mono.Sub(began)); resp.Error == nil {
						served++
					}
				})
			}
			c.advance(step)
			for _, frame := range onTheWay[c.now.Mono] {
				var reply peer.TimeFrame
				if frame[0] == peer.TimeReplyFrame && elapsed < trip+tc.doubt && tc.doubt > 0 {
					c.must(reply.Decode(frame[1:]))
					reply.Now = reply.Now.Add(time.Second)
					frame = reply.Encode(peer.TimeReplyFrame)
				}
				holder.Deliver(remote.loop.Node, frame)
			}
		}
		if served != sent || longest > limit {
			t.Errorf("with %+v, %d reads of %d were served, and the slowest took %v", tc, served, sent, longest)
		}
	}
}
