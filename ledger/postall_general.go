package ledger

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// This is PostAll until an upgrade from release 0.4 is final. It goes with post_general.go.

const (
	// A usual post takes up to 10 of a batch's 1,024 operations.
	postsPerBatch, opsPerPost = 100, 10
	// keysPerPost bounds the keys that its operations and conditions name.
	keysPerPost = 12
	// bytesPerBatch keeps a batch from holding up the range's other writes. A larger
	// post goes in a batch of its own.
	bytesPerBatch = 256 << 10
	// batchesPerWave are in flight together, which is 600 posts for each round trip. The
	// last has 500 conditions on the others and 206 of its own, of the 1,024 allowed.
	batchesPerWave = 6
)

// Positions in a batch of posts. The fence comes first, as for a single post.
const (
	manyIfStillChecked = 1

	manyHead  = thenWritten + 1
	manyPosts = manyHead + 1
)

func (l *Ledger) postAllInBatches(ctx context.Context, m Merchant, posts []Posting) (_ []Answer, mayHavePosted bool, _ error) {
	answers, open := make([]Answer, len(posts)), make([]*openPost, len(posts))
	for i, p := range posts {
		a, err := m.newAttempt(p, l.now())
		if err != nil {
			return nil, false, err
		}
		open[i] = &openPost{attempt: a, into: &answers[i]}
	}
	in := &importer{history: l.history(m)}
	err := in.postAll(ctx, open)
	if l.mustRetype(err) {
		again, more, err := l.submitAll(ctx, m, posts)
		for i, earlier := range answers {
			again[i].Repeat = again[i].Repeat && (earlier.Seq == 0 || earlier.Repeat) // This call has made the others.
		}
		return again, more || in.mayHavePosted, err
	}
	return answers, in.mayHavePosted, err
}

func (in *importer) postAll(ctx context.Context, open []*openPost) error {
	if err := in.begin(ctx); err != nil {
		return err
	}
	for fruitless := 0; len(open) > 0; {
		wave := nextWave(open)
		if err := in.postWave(ctx, wave); err != nil {
			return err
		}
		left := unanswered(wave)
		if len(left) < len(wave) {
			fruitless = 0
		} else if fruitless++; fruitless == postAttempts {
			return in.m.archiveKeptMoving()
		}
		open = open[len(wave)-len(left):]
		copy(open, left)
	}
	return in.lasts(ctx)
}

// openPost is a post of PostAll, with the place for its answer.
type openPost struct {
	attempt
	into     *Answer
	answered bool
	// alone means that it was in a batch that overflowed, and so goes in a wave of its own.
	alone bool
}

// nextWave returns the first of open, which is not empty.
func nextWave(open []*openPost) []*openPost {
	if open[0].alone {
		return open[:1]
	}
	return open[:min(len(open), batchesPerWave*postsPerBatch)]
}

// importer is one call of PostAll.
type importer struct {
	*history
	// upgraded means that the call has brought the merchant to format 2.
	upgraded bool
	// short means that a batch has found too little available to be sure of its floors, so expired holds matter.
	short bool
	// touched means that the call has made a write, after which reads see every hold from before the call.
	touched bool
	// mayHavePosted means that a batch has used a new ID, or has an unknown outcome.
	mayHavePosted bool
}

func (in *importer) releaseExpired(ctx context.Context) error {
	if !in.touched {
		if _, err := in.l.runOnHead(ctx, in.m, in.m.keys().fenceIfNew(), in.m.keys().touchHead()); err != nil {
			return err
		}
		in.touched = true
	}
	return in.l.releaseExpired(ctx, in.m)
}

// settle records a final answer, and returns any other error.
func (p *openPost) settle(r Receipt, err error) error {
	if !isAnswer(err) {
		return err
	}
	*p.into, p.answered = Answer{r, err}, true
	return nil
}

func unanswered(posts []*openPost) []*openPost {
	return slices.DeleteFunc(slices.Clone(posts), func(p *openPost) bool { return p.answered })
}

// postWave answers some of posts. It sends several batches at once, and they may arrive
// in any order. So each one applies only if the IDs of all those before it have records.
func (in *importer) postWave(ctx context.Context, posts []*openPost) error {
	l, m := in.l, in.m
	copied, checked := l.rounds.get(m), checkpoint(0)
	if copied > 0 {
		if err := l.settleArchived(ctx, m, posts); err != nil {
			return err
		}
		posts = unanswered(posts)
		for _, p := range posts {
			checked = max(checked, p.checked)
		}
	}
	holding := l.holding.get(m)
	for _, p := range posts {
		p.holding = holding
	}
	if holding && in.short && slices.ContainsFunc(posts, func(p *openPost) bool { return p.Floor != nil }) {
		if err := in.releaseExpired(ctx); err != nil {
			return err
		}
	}
	type sent struct {
		posts  []*openPost
		result client.Result
		err    error
		// ifAmple is the position of the condition from ample, or 0.
		ifAmple int
	}
	var batches []*sent
	var pending sync.WaitGroup
	for done := 0; done < len(posts) && len(batches) < batchesPerWave; {
		s := &sent{posts: firstBatch(posts[done:])}
		b := manyBatch(m.keys(), in.revision, copied, checked, posts[:done], s.posts)
		if enough, needed := ample(s.posts); needed && holding && !in.short {
			s.ifAmple, b.If = len(b.If), append(b.If, enough)
		}
		pending.Add(1)
		l.kv.Start(ctx, b, func(result client.Result, err error) {
			s.result, s.err = result, err
			pending.Done()
		})
		batches, done = append(batches, s), done+len(s.posts)
	}
	pending.Wait()
	for _, s := range batches {
		in.mayHavePosted = in.mayHavePosted || usedAnID(s.result) || errors.Is(s.err, client.ErrOutcomeUnknown)
	}
	for _, s := range batches {
		if s.err == nil {
			s.err = in.saw(s.result)
		}
		var err error
		switch {
		case errors.Is(s.err, client.ErrNotInteger):
			return in.upgrade(ctx) // The later batches have failed as well, or will be found to have answers.
		case errors.Is(s.err, client.ErrOverflow):
			// Only once the earlier posts have their answers is it known that these are next.
			if len(unanswered(posts[:slices.Index(posts, s.posts[0])])) == 0 {
				err = in.noteOverflow(ctx, s.posts)
			}
		case s.err != nil:
			err = s.err
		case s.result.Succeeded:
			err = l.settleBatch(ctx, m, s.posts, s.result.Ops)
		case s.ifAmple > 0 && s.result.FailedCondition == s.ifAmple:
			in.short = true
		case checked > 0 && s.result.FailedCondition == manyIfStillChecked:
			l.checked.set(m, 0)
		default:
			err = l.learn(m, s.result.Ops[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// settleArchived answers those of posts whose IDs are in the archive.
func (l *Ledger) settleArchived(ctx context.Context, m Merchant, posts []*openPost) error {
	looks, ctx := errgroup.WithContext(ctx)
	for _, p := range posts {
		looks.Go(func() error {
			kv, checked, err := l.archivedRecord(ctx, m, p.ID)
			if p.checked = checked; errors.Is(err, ErrNotFound) {
				return nil
			} else if err != nil {
				return err
			}
			return p.settle(l.repeat(ctx, m, &p.attempt, kv))
		})
	}
	return looks.Wait()
}

// upgrade follows a batch that found no head of format 2.
func (in *importer) upgrade(ctx context.Context) error {
	if in.upgraded {
		return in.unlessRebuilt(ctx, in.m.notNumbers(string(in.m.keys().head())))
	}
	in.upgraded = true
	return in.l.upgrade(ctx, in.m)
}

// noteOverflow follows a batch that an overflow has undone. That does not say which post is at fault, so
// each is sent again alone. One that overflows alone is sent a third time, to record its refusal.
func (in *importer) noteOverflow(ctx context.Context, posts []*openPost) error {
	switch h, _, err := in.readHead(ctx); {
	case err != nil:
		return err
	case h.holding && !posts[0].holding:
		in.l.remember(in.m, h)
		return nil
	case h.closed():
		return in.settleRepeats(ctx, posts)
	case posts[0].refusal != "":
		return in.m.damaged("one of its counters cannot be raised")
	}
	for _, p := range posts {
		p.alone = true
	}
	if len(posts) == 1 {
		posts[0].refusal = overflowed
	}
	return nil
}

// settleRepeats answers posts to a closed account, which refuses a whole batch even if all of it is repeats.
func (in *importer) settleRepeats(ctx context.Context, posts []*openPost) error {
	var repeats errgroup.Group
	for _, p := range posts {
		repeats.Go(func() error { return p.settle(in.l.Post(ctx, in.m, p.Posting)) })
	}
	return repeats.Wait()
}

// firstBatch returns as many of posts as one batch takes, and at least one.
func firstBatch(posts []*openPost) []*openPost {
	size, ops := int64(0), 0
	for n, p := range posts {
		if size, ops = size+p.sentSize(), ops+p.ops(); n > 0 && (size > bytesPerBatch || ops > postsPerBatch*opsPerPost) {
			return posts[:n]
		}
	}
	return posts
}

// ops is the most operations that p adds to a batch.
func (p *openPost) ops() int {
	n := opsPerPost
	if p.holding {
		n++
	}
	if account.StartsWithName(p.Data) {
		n += 2 // Its decline has a note.
	}
	return n
}

// sentSize is roughly what p adds to a batch, in which every key repeats the region.
func (p *openPost) sentSize() int64 { return p.size() + int64(keysPerPost*len(p.keys)) }

// manyBatch posts each of posts in turn, if all of earlier have been answered, and the group has not
// been rebuilt since revision. Otherwise they could go ahead of posts that a recovery has lost.
func manyBatch(k keys, revision, copied int64, checked checkpoint, earlier, posts []*openPost) client.Batch {
	head := k.head()
	getHead := client.Get(string(head))
	b := client.Batch{If: []client.Condition{head.nonePurgedSince(copied)}, Then: make([]client.Op, manyPosts+1), Else: []client.Op{getHead}}
	b.If = append(b.If, k.stillChecked(checked)...)
	if posts[0].holding {
		b.If = append(b.If, head.isHolding())
	}
	for _, p := range earlier {
		b.If = append(b.If, client.Exists(k.id(liveIDs, p.ID)))
	}
	var size int64
	each := client.Batch{If: []client.Condition{k.notRebuiltSince(revision)}}
	for _, p := range posts {
		id := k.id(liveIDs, p.ID)
		size += p.size()
		each.Then = append(each.Then, client.Nested(client.Batch{
			If: []client.Condition{client.Missing(id)}, Then: []client.Op{p.verdict(id, head)}, Else: []client.Op{client.Get(id)},
		}))
	}
	// If any post needs the day's mark, that one's first operation serves them all.
	timed := max(0, slices.IndexFunc(posts, func(p *openPost) bool { return p.timing == timeOfPoster }))
	b.Then[0], b.Then[thenWritten], b.Then[manyHead] = posts[timed].beforePosts(), k.written(head, posts[0].holding).Add(size), getHead
	b.Then[manyPosts] = client.Nested(each)
	return b
}

// ample returns a condition under which none of posts to a holding account breaks its floor, and whether one could.
// It counts on no credit, since any may be a repeat.
func ample(posts []*openPost) (_ client.Condition, needed bool) {
	var tooLow int64 // The most that is too little for the posts after p.
	for _, p := range slices.Backward(posts) {
		if needed && p.Amount < 0 {
			tooLow = min(tooLow, math.MaxInt64+p.Amount) - p.Amount
		}
		if own, possible := p.highestDeclined(); possible && (!needed || own > tooLow) {
			tooLow, needed = own, true
		}
	}
	return posts[0].funds(availableField).Is(client.Greater, tooLow), needed
}

// usedAnID reports whether a manyBatch has given any post its first answer.
func usedAnID(result client.Result) bool {
	return result.Succeeded && slices.ContainsFunc(result.Ops[manyPosts].Batch.Results, func(one *client.OpResult) bool { return one.Batch.Succeeded })
}

// settleBatch reads the results of a manyBatch that succeeded.
func (l *Ledger) settleBatch(ctx context.Context, m Merchant, posts []*openPost, results []*client.OpResult) error {
	var size int64
	var repeats errgroup.Group
	each := results[manyPosts].Batch
	for i, p := range posts {
		size += p.size()
		if !each.Succeeded {
			continue // The revision was old, and the next wave has a new one.
		}
		if one := each.Results[i].Batch; one.Succeeded {
			_ = p.settle(p.answer(one.Results[0])) // A verdict is always an answer.
		} else {
			repeats.Go(func() error { return p.settle(l.repeat(ctx, m, &p.attempt, one.Results[0].Kvs[0])) })
		}
	}
	l.noteWritten(m, results[thenWritten].Number, size)
	return cmp.Or(l.learn(m, results[manyHead]), repeats.Wait())
}
