package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// Posts and holds are decided by the account's leaseholder, under the rules of package account. Those see only the key
// group. What they leave is done here: looking in the archive, ending expired holds, and converting an account.

// bytesPerRequest keeps a request of many posts from holding up the range's other writes. A larger post goes alone.
const bytesPerRequest = 1 << 20

// errUnreadable is for an answer that no node of this release gives.
var errUnreadable = fmt.Errorf("%w: the node's answer cannot be read", client.ErrOutcomeUnknown)

// do runs op, which is about m, and returns its result and that of the batch.
func (l *Ledger) do(ctx context.Context, m Merchant, op *api.LedgerOp) (*client.OpResult, client.Result, error) {
	result, err := l.kv.Do(ctx, m.batchOf(ctx, op))
	return outcomeOf(op, result, err)
}

// batchOf addresses op to m, for a call that ends with ctx.
func (m Merchant) batchOf(ctx context.Context, op *api.LedgerOp) client.Batch {
	op.Account = m.group()
	return batchOf(ctx, op)
}

// batchOf takes an operation that names its key group.
func batchOf(ctx context.Context, op *api.LedgerOp) client.Batch {
	if deadline, set := ctx.Deadline(); set && account.MayTakeMore(op) {
		op.TimeoutMillis = uint32(min(max(time.Until(deadline).Milliseconds(), 1), math.MaxUint32))
	}
	return client.Batch{Then: []client.Op{client.Ledger(op)}}
}

// outcomeOf takes what the batch of op has returned, and returns it as do does.
func outcomeOf(op *api.LedgerOp, result client.Result, err error) (*client.OpResult, client.Result, error) {
	switch {
	case err != nil:
		return nil, result, failureOf(op, err)
	case len(result.Ops) != 1:
		return nil, result, errUnreadable
	case result.Ops[0].Reply.GetFailureBits() != 0:
		return nil, result, &failure{result.Ops[0].Reply.FailureBits, result.Ops[0].Reply.Failure}
	}
	return result.Ops[0], result, nil
}

func (p Posting) proto() *api.Post {
	post := &api.Post{Id: []byte(p.ID), Amount: p.Amount, Data: p.Data, Effective: int64(p.Effective)}
	if p.Floor != nil {
		post.Floor = new(*p.Floor) // The request can outlast the call.
	}
	if !p.Time.IsZero() {
		post.UnixMilli = new(p.Time.UnixMilli())
	}
	return post
}

func (h Hold) proto() *api.Post {
	post := Posting{ID: h.ID, Amount: h.Amount, Floor: h.Floor}.proto()
	post.HoldMillis = h.For.Milliseconds()
	return post
}

// submission is one call of Post, PostAll or Hold.
type submission struct {
	history
	// ordered means that no post may go ahead of an earlier one that a recovery has lost.
	ordered bool
	// open has the posts that have no answer yet, in their order.
	open []submitted
	// before is the Posts.BeforeRevision of a caller on whose behalf the call is made, or 0.
	before int64
	// added sums up Posted.Added.
	added int64
	// ended goes with the next request.
	ended api.HoldsEnded
	// upgraded means that the call has brought the account to format 2.
	upgraded bool
	// mayHavePosted means that a request has used a new ID, or has an unknown outcome.
	mayHavePosted bool
	// elsewhere means that some answer has been read since the key group last answered.
	elsewhere bool
	// holdEnded is set once the hold of an adjustment has been found to have ended.
	holdEnded error
}

// submitted is a post or a hold, with the place for its answer.
type submitted struct {
	*api.Post
	into *firstAnswer
}

// firstAnswer is the final answer for a post or a hold.
type firstAnswer struct {
	Answer
	hold  HoldReceipt
	given bool
}

// submit returns the final answer for one post or hold. The error is Answer.Err, if there is one.
func (l *Ledger) submit(ctx context.Context, m Merchant, p *api.Post) (firstAnswer, error) {
	var first firstAnswer
	s := submission{history: *l.history(m), open: []submitted{{p, &first}}}
	if err := s.run(ctx); err != nil {
		return firstAnswer{}, err
	}
	return first, first.Err
}

// submitAll is submit for each of posts in turn.
func (l *Ledger) submitAll(ctx context.Context, m Merchant, posts []Posting) (_ []Answer, mayHavePosted bool, _ error) {
	s, firsts := submission{history: *l.history(m), ordered: true, open: make([]submitted, len(posts))}, make([]firstAnswer, len(posts))
	for i, p := range posts {
		s.open[i] = submitted{p.proto(), &firsts[i]}
	}
	err := s.run(ctx)
	if err == nil && s.elsewhere {
		err = s.lasts(ctx)
	}
	answers := make([]Answer, len(posts))
	for i, first := range firsts {
		answers[i] = first.Answer
	}
	return answers, s.mayHavePosted, err
}

func (s *submission) run(ctx context.Context) error {
	for fruitless := 0; len(s.open) > 0; {
		wave := s.open[:s.waveLength()]
		size := len(wave)
		if err := s.send(ctx, wave); err != nil {
			return err
		}
		left := withoutAnswers(wave)
		if len(left) < size {
			fruitless, s.ended = 0, api.HoldsEnded_HOLDS_ENDED_NONE
		} else if fruitless++; fruitless == postAttempts {
			return s.m.archiveKeptMoving()
		}
		s.open = s.open[size-len(left):]
		copy(s.open, left)
	}
	return nil
}

func withoutAnswers(posts []submitted) (left []submitted) {
	for _, p := range posts {
		if !p.into.given {
			left = append(left, p)
		}
	}
	return left
}

// waveLength returns how many of the open posts go in the next request, which is at least one.
func (s *submission) waveLength() int {
	var size int64
	for n, p := range s.open {
		if size += account.Size(len(p.Id), len(p.Data)) + 2*int64(len(s.m.Region)); n > 0 && size > bytesPerRequest || n == account.MaxPosts {
			return n
		}
	}
	return len(s.open)
}

// send answers a first part of wave, and clears the obstacle that stops the rest.
func (s *submission) send(ctx context.Context, wave []submitted) error {
	if len(wave) > 1 {
		s.l.sweeps.paceOf(s.m).yield(ctx)
	}
	call := s.newCall()
	if call.Upkeep.GetCopied() > 0 {
		if s.ordered && s.began == nil {
			if err := s.begin(ctx); err != nil {
				return err
			}
		}
		var err error
		if call.Upkeep.Checked, err = s.lookInArchive(ctx, wave); err != nil {
			return err
		}
		if wave, s.elsewhere = withoutAnswers(wave), true; len(wave) == 0 {
			return nil
		}
	}
	found, result, err := s.l.do(ctx, s.m, s.operation(call, wave))
	stopped, err := s.take(call, wave, found, result, err)
	if stopped == nil {
		return err
	}
	return s.clear(ctx, stopped, wave[len(stopped.Answers)])
}

// newCall returns the next request, without its posts.
func (s *submission) newCall() *api.Posts {
	call := &api.Posts{BeforeRevision: s.before}
	if !s.l.delegates() {
		call.Upkeep = &api.Upkeep{Copied: s.l.rounds.get(s.m), HoldsEnded: s.ended}
	}
	return call
}

// operation completes call with the posts of wave.
func (s *submission) operation(call *api.Posts, wave []submitted) *api.LedgerOp {
	if s.began != nil && s.before == 0 {
		call.BeforeRevision = s.revision + recoveryLeap
	}
	call.Posts = make([]*api.Post, len(wave))
	for i, p := range wave {
		call.Posts[i] = p.Post
	}
	return &api.LedgerOp{Call: &api.LedgerOp_Posts{Posts: call}}
}

// take gives wave the answers that call has brought. It returns the holder's reply if that tells of an obstacle.
func (s *submission) take(call *api.Posts, wave []submitted, found *client.OpResult, result client.Result, err error) (stopped *api.Posted, _ error) {
	l, m := s.l, s.m
	posted := found.GetPosted()
	if err == nil && (posted == nil || len(posted.Answers) > len(wave) || (len(posted.Answers) == len(wave)) != (posted.Obstacle == api.Obstacle_OBSTACLE_NONE)) {
		err = errUnreadable
	}
	s.mayHavePosted = s.mayHavePosted || posted.GetAdded() > 0 || errors.Is(err, client.ErrOutcomeUnknown)
	if err == nil && s.ordered {
		err = s.saw(result)
	}
	if s.elsewhere = false; err != nil {
		return nil, err
	}
	l.holding.set(m, posted.Holding)
	if s.added += posted.Added; call.Upkeep != nil {
		l.rounds.set(m, posted.Copied)
		l.noteWritten(m, posted.Written, posted.Added)
	}
	for i, answer := range posted.Answers {
		*wave[i].into = firstAnswerOf(answer)
	}
	if len(posted.Answers) == len(wave) {
		return nil, nil
	}
	for i := len(posted.Answers); i < len(wave); i++ {
		if p := wave[i].Post; p.Writer == 0 && call.Upkeep != nil {
			wave[i].Post = proto.CloneOf(p) // Another attempt may be reading it.
			wave[i].Writer = account.WriterOfPost(p, i, posted.Writer)
		}
	}
	return posted, nil
}

func firstAnswerOf(a *api.FirstAnswer) firstAnswer {
	first := firstAnswer{given: true}
	switch {
	case a.Verdict == api.Verdict_VERDICT_CONFLICT:
		first.Err = ErrConflict
	case a.Verdict == api.Verdict_VERDICT_PERIOD_CLOSED:
		first.Err = ErrPeriodClosed
	case a.Verdict == api.Verdict_VERDICT_OVERFLOWED:
		first.Err = errOverflow
	case a.Verdict != api.Verdict_VERDICT_POSTED:
		first.Err = ErrDeclined
	case a.ExpiresUnixMilli != 0:
		first.hold = HoldReceipt{State: HoldOpen, Held: a.Held, Expires: time.UnixMilli(a.ExpiresUnixMilli).UTC(), Repeat: a.Repeat}
	case a.HoldEnded != "":
		first.hold = HoldReceipt{State: HoldState(a.HoldEnded), Repeat: true}
	default:
		first.Receipt = Receipt{Seq: a.Seq, Balance: a.Balance, Repeat: a.Repeat}
	}
	return first
}

// clear does what it takes for the next request to get past the obstacle that p has met, or returns why nothing can.
func (s *submission) clear(ctx context.Context, posted *api.Posted, p submitted) (err error) {
	l, m := s.l, s.m
	switch posted.Obstacle {
	case api.Obstacle_OBSTACLE_ARCHIVE:
		// The answer has told the latest round.
	case api.Obstacle_OBSTACLE_ASK_AGAIN:
	case api.Obstacle_OBSTACLE_REVISION:
		// If that is only due to very many writes, the answer has told a later revision, but the caller has yet to see it.
		if s.before != 0 {
			return m.recoveredMeanwhile()
		}
	case api.Obstacle_OBSTACLE_CHECK:
		l.checked.set(m, 0)
	case api.Obstacle_OBSTACLE_RECORD:
		s.elsewhere = true
		return s.repeat(ctx, p, &client.KeyValue{Value: posted.Record, Writer: posted.RecordWriter})
	case api.Obstacle_OBSTACLE_SHORT:
		s.ended, err = api.HoldsEnded_HOLDS_ENDED_ALL, l.releaseExpired(ctx, m)
	case api.Obstacle_OBSTACLE_EXPIRED:
		s.ended = api.HoldsEnded_HOLDS_ENDED_UNCONTESTED
		_, err = l.releaseUncontested(ctx, m)
	case api.Obstacle_OBSTACLE_HOLD:
		return s.unadjustable(ctx, string(p.Adjusts))
	case api.Obstacle_OBSTACLE_NO_FUNDS:
		return l.allowHolds(ctx, m)
	case api.Obstacle_OBSTACLE_TOO_MANY_HOLDS:
		return m.tooManyHolds()
	case api.Obstacle_OBSTACLE_FROZEN:
		return m.because(ErrFrozen)
	case api.Obstacle_OBSTACLE_STRICT:
		return l.refusedAsPlain(ctx, m)
	case api.Obstacle_OBSTACLE_FUTURE:
		return errFuture
	case api.Obstacle_OBSTACLE_CLOSED:
		return m.because(ErrClosed)
	case api.Obstacle_OBSTACLE_FORMAT_1:
		if !s.upgraded {
			s.upgraded = true
			return l.upgrade(ctx, m)
		}
		fallthrough
	case api.Obstacle_OBSTACLE_DAMAGE:
		return m.notNumbers(string(m.keys().head()))
	default:
		return errUnreadable
	}
	return err
}

// lookInArchive answers those of posts whose IDs are in the archive, and returns the latest check on which that relied.
func (s *submission) lookInArchive(ctx context.Context, posts []submitted) (checked int64, err error) {
	var sifted checkpoint
	if len(posts) > 1 { // None is then a hold.
		if posts, sifted, err = s.l.siftByArchive(ctx, s.m, posts); err != nil || len(posts) == 0 {
			return int64(sifted), err
		}
	}
	checks := make([]checkpoint, len(posts))
	look := func(i int) (err error) {
		id := string(posts[i].Id)
		if len(posts[i].Adjusts) > 0 {
			id = account.AdjustmentNote + id
		} else if posts[i].HoldMillis != 0 {
			id = holdAnswerID(id)
		}
		var record *client.KeyValue
		if record, checks[i], err = s.l.archivedRecord(ctx, s.m, id); err == nil {
			return s.repeat(ctx, posts[i], record)
		} else if errors.Is(err, ErrNotFound) {
			return nil
		}
		return err
	}
	if len(posts) == 1 {
		err := look(0)
		return int64(max(sifted, checks[0])), err
	}
	looks := s.l.together()
	for i := range posts {
		looks.Go(func() error { return look(i) })
	}
	err = looks.Wait()
	return int64(max(sifted, slices.Max(checks))), err
}

// repeat answers p from the record of its ID.
func (s *submission) repeat(ctx context.Context, p submitted, record *client.KeyValue) error {
	first := firstAnswer{given: true}
	switch {
	case len(p.Adjusts) > 0:
		first.hold, first.Err = s.l.repeatAdjustment(ctx, s.m, p.Post, record)
	case p.HoldMillis != 0:
		first.hold, first.Err = s.l.repeatHold(ctx, s.m, Hold{ID: string(p.Id), Amount: p.Amount}, record)
	default:
		a := attempt{Posting: Posting{ID: string(p.Id), Data: p.Data}, content: account.DigestOf(p.Amount, p.Data), writer: p.Writer}
		first.Receipt, first.Err = s.l.repeat(ctx, s.m, &a, record)
	}
	first.hold.Repeat = first.hold.Repeat && (first.hold.State != HoldOpen || !isBy(record, p.Writer))
	if !isAnswer(first.Err) {
		return first.Err
	}
	*p.into = first
	return nil
}

// isBy reports whether an earlier copy of the call that has the given writer made record.
func isBy(record *client.KeyValue, writer uint64) bool { return writer != 0 && record.Writer == writer }
