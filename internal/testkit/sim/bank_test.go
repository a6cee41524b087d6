package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/books"
)

func (s *script) pay(args []string) {
	var groups []group
	op := &books.Op{Kind: books.Transfer}
	for i, name := range args {
		groups, op.Legs = append(groups, groupNamed(name)), append(op.Legs, books.Leg{Account: i, Amount: 1})
	}
	op.Legs[0].Amount = int64(1 - len(args))
	s.bank.open(groups...)
	s.bank.books.Begin(op, s.now)
	id := &api.RequestID{UnixMilli: epoch.Add(s.now).UnixMilli(), Nonce: binary.BigEndian.AppendUint64([]byte("scripted"), uint64(op.Number))}
	p := s.leases.holder(groups[0])
	p.do(func() { p.driver.Run(&api.Request{Id: id, Batch: s.bank.books.Batch(op)}, func(*api.Response) {}) })
}

func (s *script) unlocked(args []string) {
	// A prepare that is still on its way must get there before the read.
	const farthest = 100 * time.Millisecond
	s.advance(farthest)
	var reads []*call
	for _, g := range s.bank.groups[1:] {
		c, holder := s.clients.newCall(g, get, 0), s.leases.holder(g)
		c.region, reads = holder.region, append(reads, c)
		c.try(holder.node)
	}
	waits := func() bool { return slices.ContainsFunc(reads, func(c *call) bool { return c.op.ended == 0 }) }
	s.advance(farthest)
	switch {
	case !waits():
		s.say("nothing was locked")
	case s.await(duration(setting(args, "within", ""))-2*farthest, time.Millisecond, func() bool { return !waits() }):
		s.say("the locks have gone in time")
	default:
		s.say("some group is still locked")
	}
}
