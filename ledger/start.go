package ledger

import (
	"context"
	"math"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// A goroutine that waits for an answer has 8 to 16 KB of stack, which the garbage collector scans. So a
// program with a backlog of them pays more for each call, just when it must catch up. The calls here wait
// as a record in the client. They take a goroutine only for a rare step, which they leave to the usual code.

// StartBalance is Balance without a goroutine to wait for it. done is called once, perhaps
// before StartBalance returns. It must not block, since other answers wait behind it.
func (l *Ledger) StartBalance(ctx context.Context, m Merchant, done func(int64, error)) {
	if m.check() != nil || !l.typed() {
		go func() { done(l.Balance(ctx, m)) }()
		return
	}
	op := &api.LedgerOp{Call: readBalance}
	l.kv.Start(ctx, m.batchOf(ctx, op), func(result client.Result, err error) {
		found, _, err := outcomeOf(op, result, err)
		done(m.balanceIn(found, err))
	})
}

// StartPost is Post in the way of StartBalance. Do not change p.Data afterwards.
func (l *Ledger) StartPost(ctx context.Context, m Merchant, p Posting, done func(Receipt, error)) {
	if p.Floor != nil {
		p.Floor = new(*p.Floor)
	}
	if p.Check(m) != nil || !l.typed() || l.checkEffective(ctx, p.Effective) != nil {
		go func() { done(l.Post(ctx, m, p)) }()
		return
	}
	s := &startedPost{submission: submission{history: history{l: l, m: m}}, ctx: ctx, done: done}
	s.only[0] = submitted{p.proto(), &s.first}
	s.open = s.only[:]
	s.lookAndSend()
}

// startedPost is one call of StartPost.
type startedPost struct {
	submission
	ctx   context.Context
	done  func(Receipt, error)
	first firstAnswer
	only  [1]submitted
	// looks counts the times that it has looked in the archive, or has had no need to.
	looks int
}

// lookAndSend is submission.send for an ID that the archive does not have.
func (s *startedPost) lookAndSend() {
	call := s.newCall()
	if s.looks++; call.Upkeep.GetCopied() == 0 {
		s.start(call)
		return
	}
	checked := checkpoint(s.l.checked.get(s.m))
	get := client.Get(s.m.keys().id(archiveIDs, string(s.only[0].Id)))
	s.l.kv.Start(s.ctx, client.Batch{Then: []client.Op{get}}, func(result client.Result, err error) {
		switch {
		case err != nil:
			s.end(err)
		case checked.rulesOut(result):
			call.Upkeep.Checked = int64(checked)
			s.start(call)
		default:
			go s.resume(nil)
		}
	})
}

func (s *startedPost) start(call *api.Posts) {
	op := s.operation(call, s.open)
	s.l.kv.Start(s.ctx, s.m.batchOf(s.ctx, op), func(result client.Result, err error) {
		found, result, err := outcomeOf(op, result, err)
		switch stopped, err := s.take(call, s.open, found, result, err); {
		case stopped == nil:
			s.end(err)
		case stopped.Obstacle == api.Obstacle_OBSTACLE_ARCHIVE && s.looks < postAttempts:
			// This is not rare. A round of archiving turns away every post that has waited through it.
			s.lookAndSend()
		default:
			go s.resume(stopped)
		}
	})
}

// resume clears the obstacle of stopped, if that is not nil, and goes on as Post does.
func (s *startedPost) resume(stopped *api.Posted) {
	var err error
	if stopped != nil {
		err = s.clear(s.ctx, stopped, s.only[0])
	}
	if err == nil && !s.first.given {
		err = s.run(s.ctx)
	}
	s.end(err)
}

func (s *startedPost) end(err error) {
	if err != nil {
		s.done(Receipt{}, err)
	} else {
		s.done(s.first.Receipt, s.first.Err)
	}
}

// StartList is List in the way of StartBalance. The entries share memory with other lists, so
// neither the slice nor their data may be changed.
func (l *Ledger) StartList(ctx context.Context, m Merchant, limit int, done func([]Entry, error)) {
	if m.checkList(limit) != nil || !l.typed() {
		go func() { done(l.List(ctx, m, limit)) }()
		return
	}
	s := &startedList{listing: *l.newListing(m, limit, math.MaxInt), ctx: ctx, done: done}
	s.readOnly = true
	l.reads.mu.Lock()
	read, earlier, mustSend := l.reads.enter(m, limit)
	switch {
	case !mustSend:
		s.await(read)
	case earlier != nil:
		timer := time.AfterFunc(l.reads.pause(m), func() { s.send(read) })
		earlier.then = append(earlier.then, func() {
			if timer.Stop() {
				s.send(read)
			}
		})
	}
	l.reads.mu.Unlock()
	if mustSend && earlier == nil {
		s.send(read)
	}
}

// startedList is one call of StartList.
type startedList struct {
	listing
	ctx  context.Context
	done func([]Entry, error)
}

// await has the list take what another's read finds. sharedReads.mu is held.
func (s *startedList) await(read *sharedRead) {
	stop := context.AfterFunc(s.ctx, s.readAlone) // That fails at once, with the client's own error.
	read.then = append(read.then, func() {
		switch {
		case !stop():
		case read.found == nil:
			// The sender's error may be due to its own context.
			s.readAlone()
		default:
			s.copyFrom(read.found)
			s.end(nil)
		}
	})
}

func (s *startedList) readAlone() { s.startNewest(s.ctx, s.end) }

// send is listing.sendShared.
func (s *startedList) send(read *sharedRead) {
	reads := &s.l.reads
	reads.mu.Lock()
	read.sent = true
	reads.mu.Unlock()
	longest := s.l.newListing(s.m, read.limit, math.MaxInt)
	longest.readOnly = true
	longest.startNewest(s.ctx, func(err error) {
		if err == nil {
			read.found = longest
			s.copyFrom(longest)
		}
		reads.finish(s.m, read)
		s.end(err)
	})
}

// startNewest is readNewest, where the nodes take the ledger's own operations.
func (list *listing) startNewest(ctx context.Context, done func(error)) {
	cached, first := list.planNewest()
	op := list.operation(first, maxSeq)
	list.l.kv.Start(ctx, list.m.batchOf(ctx, op), func(result client.Result, err error) {
		found, result, err := outcomeOf(op, result, err)
		if err == nil {
			err = list.saw(result)
		}
		if err == nil {
			err = list.addNewest(found, cached, first)
		}
		done(err)
	})
}

// end follows the first read.
func (s *startedList) end(err error) {
	switch {
	case err != nil:
		s.done(nil, err)
	case s.complete() || len(s.entries) == 0 && !s.moreInGroup:
		s.done(s.entries, nil)
	default:
		go func() { s.done(s.readOlder(s.ctx)) }()
	}
}
