package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// pageBytes ends a page of entries. With one more entry of 1 MiB, a response is still under gRPC's default limit of 4 MiB.
const pageBytes = 2 << 20

// Server is a node's side of the calls that ledgers send whole. Programs have no use for it.
type Server struct{ l *Ledger }

// NewServer returns a server that makes calls through l, which must not delegate them.
func NewServer(l *Ledger) Server { return Server{l} }

// Archived reports whether the account with the given key group is known to have an archive.
// Its holder would then only leave a post to the server.
func (s Server) Archived(group []byte) bool { return s.l.rounds.get(merchantOfGroup(group)) > 0 }

// Serve makes the call in op, which has posts or is whole, and has passed the store's check. id is its request's.
// begun is what the holder has done for the posts so far, or nil. Exactly one of the results is set.
func (s Server) Serve(ctx context.Context, op *api.LedgerOp, id *api.RequestID, begun *api.Posted) (*api.OpResult, *api.Error) {
	out := new(api.OpResult)
	var err error
	if posts := op.GetPosts(); posts != nil {
		out.Posted, err = s.post(ctx, merchantOfGroup(op.Account), posts, account.WriterOf(id), begun)
	} else if books := op.GetWhole().GetBooks(); books != nil {
		out.Reply = new(api.LedgerReply)
		out.Reply.Books, err = s.books(ctx, books)
	} else if find := op.GetWhole().GetFindRef(); find != nil {
		out.Reply = new(api.LedgerReply)
		out.Reply.Found, err = s.findRef(ctx, op.Account, find)
	} else if retention := op.GetWhole().GetRetention(); retention != nil {
		out.Reply = new(api.LedgerReply)
		out.Reply.Retention, err = s.retention(ctx, retention)
	} else {
		out.Reply = new(api.LedgerReply)
		err = s.whole(ctx, merchantOfGroup(op.Account), op.GetWhole(), id, out.Reply)
	}
	if err == nil {
		return out, nil
	}
	bits := bitsOf(err)
	if damage, is := errors.AsType[*DamageError](err); is {
		leg := slices.IndexFunc(op.GetWhole().GetTransfer().GetLegs(), func(leg *api.LegCall) bool { return merchantOfGroup(leg.Account) == damage.Merchant })
		return nil, &api.Error{Code: api.Code_CODE_LEDGER, Message: damage.Problem, Op: damageBit, Part: uint32(max(leg, 0))}
	}
	switch {
	case bits&finalBits != 0:
		return &api.OpResult{Reply: &api.LedgerReply{FailureBits: bits, Failure: err.Error()}}, nil
	case bits != 0 && !gaveUp(ctx, err):
		return nil, &api.Error{Code: api.Code_CODE_LEDGER, Message: err.Error(), Op: bits}
	case errors.Is(err, client.ErrOutcomeUnknown) || bits == 0:
		return nil, &api.Error{Code: api.Code_CODE_OUTCOME_UNKNOWN, Message: err.Error()}
	case errors.Is(err, client.ErrOverloaded):
		return nil, &api.Error{Code: api.Code_CODE_OVERLOADED, Message: err.Error()}
	}
	return nil, &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: err.Error()}
}

// gaveUp reports whether err says only that this node has stopped trying. The caller may have time to try another.
func gaveUp(ctx context.Context, err error) bool {
	e, _ := errors.AsType[*client.Error](err)
	return ctx.Err() != nil || e != nil && (e.Is(client.ErrUnavailable) || e.Is(client.ErrOutcomeUnknown) || e.Is(client.ErrOverloaded) || e.Is(client.ErrAborted))
}

func (s Server) post(ctx context.Context, m Merchant, call *api.Posts, writer uint64, begun *api.Posted) (*api.Posted, error) {
	firsts, done := make([]firstAnswer, len(call.Posts)), len(begun.GetAnswers())
	rest := submission{history: *s.l.history(m), ordered: len(call.Posts) > 1, before: call.BeforeRevision, mayHavePosted: begun.GetAdded() > 0}
	for i := done; i < len(call.Posts); i++ {
		p := call.Posts[i] // Another attempt may be reading it.
		own := &api.Post{Id: p.Id, Amount: p.Amount, Data: p.Data, Floor: p.Floor, UnixMilli: p.UnixMilli, HoldMillis: p.HoldMillis, Adjusts: p.Adjusts, Effective: p.Effective, Writer: account.WriterOfPost(p, i, writer)}
		rest.open = append(rest.open, submitted{own, &firsts[i]})
	}
	if begun.GetObstacle() == api.Obstacle_OBSTACLE_ARCHIVE {
		s.l.rounds.set(m, begun.Copied)
	}
	err := rest.run(ctx)
	posted := &api.Posted{Answers: slices.Clone(begun.GetAnswers()), Added: begun.GetAdded() + rest.added, Holding: s.l.holding.get(m)}
	for _, first := range firsts[done:] {
		if !first.given {
			break
		}
		posted.Answers = append(posted.Answers, first.proto())
	}
	if err != nil && (len(posted.Answers) == 0 || stopsEveryPost(err)) {
		return nil, afterSomePosts(rest.mayHavePosted && rest.ordered, err)
	} else if len(posted.Answers) < len(call.Posts) {
		posted.Obstacle = api.Obstacle_OBSTACLE_ASK_AGAIN
	}
	return posted, nil
}

// proto is the inverse of firstAnswerOf.
func (first firstAnswer) proto() *api.FirstAnswer {
	a := &api.FirstAnswer{Seq: first.Seq, Balance: first.Balance, Repeat: first.Repeat || first.hold.Repeat}
	switch {
	case errors.Is(first.Err, ErrConflict):
		a.Verdict = api.Verdict_VERDICT_CONFLICT
	case errors.Is(first.Err, ErrPeriodClosed):
		a.Verdict = api.Verdict_VERDICT_PERIOD_CLOSED
	case errors.Is(first.Err, client.ErrOverflow):
		a.Verdict = api.Verdict_VERDICT_OVERFLOWED
	case first.Err != nil:
		a.Verdict = api.Verdict_VERDICT_DECLINED
	case first.hold.State == HoldOpen:
		a.Held, a.ExpiresUnixMilli = first.hold.Held, first.hold.Expires.UnixMilli()
	default:
		a.HoldEnded = string(first.hold.State)
	}
	return a
}

func (s Server) whole(ctx context.Context, m Merchant, whole *api.LedgerCall, id *api.RequestID, reply *api.LedgerReply) (err error) {
	var a Account
	switch call := whole.GetCall().(type) {
	case *api.LedgerCall_Transfer:
		return s.transfer(ctx, call.Transfer, id, reply)
	case *api.LedgerCall_Void:
		return s.l.Void(ctx, m, string(call.Void))
	case *api.LedgerCall_Lookup:
		e, err := s.l.Lookup(ctx, m, string(call.Lookup))
		reply.Entries = []*api.EntryLine{DatedEntry{Entry: e}.proto()}
		return err
	case *api.LedgerCall_Answered:
		return s.l.checkAnswered(ctx, m, string(call.Answered))
	case *api.LedgerCall_Find:
		return s.l.find(ctx, m, call.Find, reply)
	case *api.LedgerCall_Holds:
		reply.Holds, err = s.l.readHolds(ctx, m, call.Holds)
		return err
	case *api.LedgerCall_Older:
		return s.older(ctx, m, call.Older, reply)
	case *api.LedgerCall_Retired:
		reply.Retired, err = s.retired(ctx, m, call.Retired)
		return err
	case *api.LedgerCall_Statement:
		return s.statement(ctx, m, call.Statement, reply)
	case *api.LedgerCall_Period:
		period, err := s.l.Period(ctx, m, Date(call.Period.GetFrom()), Date(call.Period.GetTo()))
		reply.First, reply.Last, reply.Final = period.First, period.Last, period.Final
		return err
	case *api.LedgerCall_Open:
		a, err = s.l.Open(ctx, m, string(call.Open))
	case *api.LedgerCall_Close:
		a, err = s.l.Close(ctx, m)
	case *api.LedgerCall_BalanceAt:
		a.Balance, err = s.l.BalanceAt(ctx, m, Date(call.BalanceAt))
	case *api.LedgerCall_Rules:
		a, reply.Turns, err = s.rules(ctx, m, cmp.Or(call.Rules, new(api.RulesCall)))
	case *api.LedgerCall_State:
		a, err = s.l.Account(ctx, m)
	default:
		return fmt.Errorf("%w: this node does not know the call", ErrInvalid)
	}
	reply.Account = &api.Account{Currency: a.Currency, Closed: a.Closed, Balance: a.Balance, Held: a.Held, Entries: a.Entries, Floor: a.Floor, Frozen: a.Frozen}
	return err
}

// transfer builds its transactions from the request's own writer, and from no clock. Every copy of the call, at any node,
// then builds the same ones from the same accounts, and so finishes what an earlier copy has left.
func (s Server) transfer(ctx context.Context, call *api.TransferCall, id *api.RequestID, reply *api.LedgerReply) error {
	t := Transfer{ID: string(call.Id), Data: call.Data, Effective: Date(call.Effective), Legs: make([]Leg, len(call.Legs))}
	for i, leg := range call.Legs {
		t.Legs[i] = Leg{Merchant: merchantOfGroup(leg.Account), Amount: leg.Amount, Floor: leg.Floor}
		if m := t.Legs[i].Merchant; s.l.currencies.get(m) == "" {
			s.l.takeHint(m, leg.Hint)
		}
	}
	// The store's clock replaces now. The ID's time could have more digits than that overwrites.
	by := caller{now: time.UnixMilli(0), writer: account.WriterOf(id)}
	o := t.under(call.Terms)
	if err := s.l.checkOrder(ctx, o); err != nil {
		return err
	}
	receipts, err := s.l.settle(ctx, o, by)
	for i, r := range receipts {
		reply.Hints = append(reply.Hints, s.l.hint(t.Legs[i].Merchant))
		reply.Receipts = append(reply.Receipts, firstAnswer{Answer: Answer{Receipt: r}}.proto())
	}
	return err
}

// older returns a page of a list whose newer entries have been read, and whose next has left the key group.
func (s Server) older(ctx context.Context, m Merchant, call *api.OlderCall, reply *api.LedgerReply) error {
	limit := int(min(call.GetLimit(), MaxList))
	list := s.l.newListing(m, limit, int(min(call.GetMaxBytes(), pageBytes)))
	list.entries = make([]Entry, 0, limit) // The first must then have the number next.
	h, oldest, err := s.l.oldestLive(ctx, m)
	if list.next = call.GetLast(); err == nil && (limit < 1 || list.next < 1) {
		return fmt.Errorf("%w: a list has 1 to %d entries, which are numbered from 1", ErrInvalid, MaxList)
	} else if err == nil && list.next >= min(oldest, h.seq+1) {
		// Above that, the archive may have entries of a history that has been lost.
		return m.recoveredMeanwhile()
	}
	for err == nil && !list.complete() {
		err = list.readArchive(ctx)
	}
	for _, e := range list.entries {
		reply.Entries = append(reply.Entries, DatedEntry{Entry: e}.proto())
	}
	return err
}

// statement returns one page, and the number of the statement's last entry.
func (s Server) statement(ctx context.Context, m Merchant, call *api.StatementCall, reply *api.LedgerReply) error {
	mark, size := bookmarkOf(call.GetAfter()), 0
	newest, err := s.l.history(m).resume(ctx, &mark)
	if err != nil {
		return err
	}
	reply.Last = min(call.GetLast(), newest)
	// The service reads one entry past its own longest page.
	last, failed := min(reply.Last, min(mark.Last, maxSeq)+MaxList+1), error(nil)
	add := func(e DatedEntry, err error) bool {
		if failed = err; err == nil {
			reply.Entries, size = append(reply.Entries, e.proto()), size+len(e.ID)+len(e.Data)
		}
		return size < pageBytes
	}
	if call.GetDated() {
		s.l.DatedEntriesAfter(ctx, m, &mark, last)(add)
	} else {
		s.l.EntriesAfter(ctx, m, &mark, last)(func(e Entry, err error) bool { return add(DatedEntry{Entry: e}, err) })
	}
	if reply.Bookmark = mark.proto(); len(reply.Entries) > 0 {
		return nil // The caller gets the entries that came before an error, and its next page meets that again.
	}
	return failed
}
