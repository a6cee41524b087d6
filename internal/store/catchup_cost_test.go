package store

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// BenchmarkRenewal covers one renewal of each lease, and the heartbeats of that time.
func BenchmarkRenewal(b *testing.B) {
	c := newCrowd(b, 5000)
	c.reportMedians(b, func() {}, func() { c.advance(5 * time.Second) }, func() {})
}

// BenchmarkCatchUp has the third store miss 20 s of renewals, and some writes to each range.
func BenchmarkCatchUp(b *testing.B) {
	for _, writes := range []int{0, 13} {
		b.Run(fmt.Sprint(writes, " writes"), func(b *testing.B) {
			c := newCrowd(b, 1300)
			away := c.nodes[2]
			c.reportMedians(b, func() {
				cutOff(away)
				c.advance(20*time.Second - time.Duration(writes)*time.Second)
				for range writes {
					c.writeToEach()
					c.advance(time.Second)
				}
			}, func() {
				away.muted, away.deaf = false, false
				var followers []consensus.Follower
				for id := ranges.ID(1); int(id) <= c.ranges; id++ {
					group := c.nodes[0].Replicas.Get(id).Group
					missed := group.Last()
					c.await("a range to catch up", func() bool {
						followers = group.Followers(followers[:0])
						return followers[1].Match >= missed
					})
				}
			}, func() {})
		})
	}
}

// writeToEach puts 500 bytes in each range, and does not wait for the answers.
func (c *crowd) writeToEach() {
	for i := range c.ranges {
		id := &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), uint64(i))}
		c.nodes[0].submit(id, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: fmt.Appendf(nil, "k%05d", i), Value: make([]byte, 500)}}})
		if i%50 == 0 {
			c.advance(step)
		}
	}
}

func TestAFollowerThatMissedLittleIsCaughtUpWithoutPings(t *testing.T) {
	for _, writes := range []int{0, 3} {
		c := newCrowd(t, 200)
		away, pings := c.nodes[2], 0
		away.Peers.Hooks.Dispatch = func(m *consensus.Message, from *peer.Link) {
			if m.Kind == consensus.Ping {
				pings++
			}
			away.dispatch(m, from)
		}
		cutOff(away)
		c.advance(20 * time.Second)
		for range writes {
			c.writeToEach()
			c.advance(time.Second)
		}
		away.muted, away.deaf = false, false
		c.advance(time.Second)
		for _, e := range c.nodes[0].Replicas.All() {
			if has := away.Replicas.Get(e.Desc.ID).Group.Last(); has < e.Replica.State.Applied.Index-1 {
				t.Errorf("after %d writes, range %d has entry %d of %d", writes, e.Desc.ID, has, e.Replica.State.Applied.Index)
			}
		}
		// A few answer the pre-votes that it sends before it knows that it is behind.
		if writes == 0 && pings > c.ranges/4 || writes > 0 && pings < c.ranges {
			t.Errorf("after %d writes it took %d pings", writes, pings)
		}
	}
}

func TestARenewalAllocatesOnlyToGrowTheLogsIndex(t *testing.T) {
	allocations := func(count int) float64 {
		c := newCrowd(t, count)
		for _, n := range c.nodes {
			n.loop.Audit = false
		}
		c.advance(10 * time.Second)
		return testing.AllocsPerRun(4, func() { c.advance(5 * time.Second) })
	}
	// Each of five indexes grows once in about ten entries.
	if each := (allocations(600) - allocations(100)) / 500; each > 1.5 {
		t.Errorf("a renewal allocates %.1f times", each)
	}
}
