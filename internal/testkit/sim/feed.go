package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/testkit/feedcheck"
)

const (
	clusterID = "simulated"
	// catchUpLimit is how long a feed may take to pass the last write of a settled cluster.
	catchUpLimit = feed.GapTimeout + feed.DefaultLag
)

// consumer follows a feed of every user key, and keeps a copy of them. It starts with no routes.
type consumer struct {
	*world
	// lots are its own random numbers, so that its calls change no other draw.
	lots    *rand.Rand
	judge   feedcheck.Judge
	tracker *feed.Tracker
	calls   map[ranges.NodeID]*pull
	// unscanned has the groups that it has yet to read since its first mark. Events wait in held meanwhile.
	unscanned groupSet
	held      []*api.FeedResponse
	// ended is the error that has ended its feed, or nil.
	ended error
	// patient makes it try again when the only node that has some change is down for long.
	patient bool
	// shard is nil until its first mark. It is compared with writes, which are all that have been delivered.
	shard  *shard
	writes []keyWrite
	// divert, if set, takes the responses in place of the judge.
	divert func(*api.FeedResponse)
}

// newConsumer starts a feed now.
func (w *world) newConsumer() *consumer {
	c := &consumer{world: w, lots: rand.New(rand.NewPCG(uint64(w.trace), uint64(len(w.consumers))))}
	w.consumers = append(w.consumers, c)
	c.resume()
	w.every(feed.StepEvery, c.step)
	if len(w.consumers) == 1 {
		w.every(feed.StepEvery, func() { w.closing.sample(w.running()) })
	}
	return c
}

// followThrough has consumers start and restart at random moments of the given time.
func (w *world) followThrough(length time.Duration) {
	first := w.newConsumer()
	first.patient = true
	sometime := func() time.Duration { return time.Duration(first.lots.Int64N(int64(length))) }
	w.after(sometime(), func() { w.newConsumer().patient = true })
	for range first.lots.IntN(3) {
		stopAt := sometime()
		w.after(stopAt, first.stop)
		w.after(min(stopAt+sometime(), length), first.resume)
	}
}

// stop ends the feed, as a crash of the consumer would.
func (c *consumer) stop() {
	for _, call := range c.calls {
		call.over = true
	}
	c.tracker, c.calls, c.held = nil, map[ranges.NodeID]*pull{}, nil
}

// resume starts the feed again from the last mark.
func (c *consumer) resume() {
	c.stop()
	var err error
	c.tracker, err = feed.NewTracker(clusterID, &api.FeedRequest{Cursor: c.judge.Resume()})
	c.ended = nil
	must(err)
}

func (c *consumer) end(err error) {
	c.note(0, "a feed ends: %v", err)
	c.stop()
	if c.ended = err; c.patient && errors.Is(err, feed.ErrCompacted) && len(c.faults) > 0 {
		c.after(time.Second, c.resume)
	}
}

func (c *consumer) step() {
	if c.scan(); c.tracker == nil {
		return
	}
	var nodes []ranges.NodeID
	for _, m := range c.machines {
		nodes = append(nodes, m.node)
	}
	c.tracker.SetNodes(nodes)
	sends, mark, err := c.tracker.Step(clock.Mono(c.now))
	if err != nil {
		c.end(err)
		return
	}
	for _, send := range sends {
		if c.calls[send.Node] == nil {
			c.calls[send.Node] = c.newPull(send.Node)
		}
		c.calls[send.Node].send(send.Request)
	}
	if mark != nil {
		c.deliver(&api.FeedResponse{Mark: mark})
	}
}

func (c *consumer) deliver(resp *api.FeedResponse) {
	if c.divert != nil {
		c.divert(resp)
		return
	}
	if c.unscanned != 0 {
		c.held = append(c.held, resp)
		return
	}
	var err error
	for _, change := range resp.Changes {
		c.tally.FeedChanges++
		c.closing.check(change)
		c.writes = append(c.writes, writesOf(change)...)
		err = errors.Join(err, c.judge.Change(change))
	}
	if resp.Mark != nil {
		err = errors.Join(err, c.judge.Mark(resp.Mark))
	}
	if err != nil {
		violated(0, "%v", err)
	}
	if resp.Mark != nil && c.judge.Marks == 1 {
		if c.patient {
			c.startShard(resp.Mark)
		}
		c.unscanned = 1<<userGroups - 1
		c.scan()
	}
}

// scan reads each group as soon after the first mark as it is served.
func (c *consumer) scan() {
	for g := range c.unscanned.all() {
		if kvs, served := c.read(g); served {
			c.judge.Scanned(kvs)
			c.unscanned &^= 1 << g
		}
	}
	for ; c.unscanned == 0 && len(c.held) > 0; c.held = c.held[1:] {
		c.deliver(c.held[0])
	}
}

// read returns what the group's holder would answer now.
func (c *consumer) read(g group) (_ []*api.KeyValue, served bool) {
	p := c.leases.holder(g)
	if p == nil {
		return nil, false
	}
	desc, shared := p.store.Replicas.FindSharedState(g.space(), groupNames[g], false)
	if shared == nil || shared.Grant.Load() == nil {
		return nil, false
	}
	span := keys.GroupSpan(groupNames[g])
	span.End = keys.Prefix(span.End).End // The ledger's accounts come just after a group.
	var kvs []*api.KeyValue
	for span.Start != nil {
		resp, err := p.engine.Read(&api.Request{Batch: scan(span.Start, span.End)}, desc)
		if err != nil {
			return nil, false // The holder is damaged.
		}
		kvs, span.Start = append(kvs, resp.Result.Results[0].Kvs...), resp.Result.Results[0].Resume
	}
	return kvs, true
}

// behind finds a range whose last write the feed's marks have not passed.
func (c *consumer) behind() *violation {
	for _, p := range c.running() {
		for _, e := range p.store.Replicas.Published() {
			if c.ended == nil && !e.Desc.System() && int64(e.Replica.Progress().LastWrite) >= c.judge.Last().GetTime() {
				return complaint(e.Desc.ID, "a feed's last mark, %v, is behind range %d", c.judge.Last(), e.Desc.ID)
			}
		}
	}
	return nil
}

// check follows the end of all faults and traffic. Only a recovery or a lost disk may have ended the feed.
func (c *consumer) check() {
	if c.patient && errors.Is(c.ended, feed.ErrCompacted) {
		c.resume()
	}
	c.insist(catchUpLimit, c.behind)
	switch {
	case errors.Is(c.ended, feed.ErrRewritten) && c.tally.Confirmations > 0:
		return
	case errors.Is(c.ended, feed.ErrCompacted) && c.lostHistory:
		c.tally.FeedGaps++
		return
	case c.ended != nil:
		violated(0, "a feed has ended: %v", c.ended)
	}
	var stored []*api.KeyValue
	for g := range userGroups {
		c.insist(userLimit, func() *violation {
			if _, served := c.read(g); !served {
				return complaint(0, "%v is not served", g)
			}
			return nil
		})
		kvs, _ := c.read(g)
		stored = append(stored, kvs...)
	}
	if err := c.judge.Compare(stored); err != nil {
		violated(0, "%v", err)
	}
	if c.shard != nil {
		c.shard.compare(c.writes)
	}
	c.tally.FeedsJudged++
	c.stop()
}
