package store

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/consensus"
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
