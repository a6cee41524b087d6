package sim

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

// shard is a consumer of some of the keys, from the first mark of a consumer of them all. A node
// gives such a feed only the records that it may want, so it must be shown to miss none.
type shard struct {
	*consumer
	filter feed.Filter
	// mark is the time of its last mark, or else of its start.
	mark int64
	had  map[keyWrite]bool
}

// keyWrite is one put to one key.
type keyWrite struct {
	key                  string
	timestamp, committed int64
}

func writesOf(change *api.Change) (writes []keyWrite) {
	for _, kv := range change.Puts {
		writes = append(writes, keyWrite{string(kv.Key), change.Timestamp, change.CommitTime})
	}
	return writes
}

// startShard follows c's first mark. The shard's span may begin inside a range.
func (c *consumer) startShard(from *api.FeedMark) {
	req := &api.FeedRequest{Cursor: from.Cursor, Shards: 1 + c.lots.Uint32N(3), Start: groupNames[c.lots.IntN(int(userGroups))]}
	req.Shard = c.lots.Uint32N(req.Shards)
	filter, _, err := feed.Check(req)
	must(err)
	tracker, err := feed.NewTracker(clusterID, req)
	must(err)
	s := &shard{filter: filter, mark: from.Time, had: map[keyWrite]bool{}}
	s.consumer = &consumer{world: c.world, lots: c.lots, tracker: tracker, calls: map[ranges.NodeID]*pull{}, divert: s.take}
	c.shard = s
	c.every(feed.StepEvery, s.step)
}

func (s *shard) take(resp *api.FeedResponse) {
	for _, change := range resp.Changes {
		for _, w := range writesOf(change) {
			if !s.filter.Has([]byte(w.key)) || s.had[w] || w.committed <= s.mark && !change.BeforeStart {
				violated(0, "after its mark at %d, the feed of %+v got %+v, which it should not have", s.mark, s.filter, w)
			}
			s.had[w] = true
		}
	}
	s.mark = max(s.mark, resp.Mark.GetTime())
}

// compare takes the writes that the consumer of all the keys has had, and ends the shard.
func (s *shard) compare(all []keyWrite) {
	for _, w := range all {
		if w.committed <= s.mark && s.filter.Has([]byte(w.key)) && !s.had[w] {
			violated(0, "the feed of %+v has a mark at %d, and lacks %+v", s.filter, s.mark, w)
		}
	}
	s.stop()
}
