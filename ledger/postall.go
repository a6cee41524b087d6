package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/client"
)

// Answer is the final answer for one post: a receipt, or else an Err that matches
// ErrDeclined, ErrConflict or ErrPeriodClosed.
type Answer struct {
	Receipt
	Err error
}

// PostAll is Post for each of posts in turn, at hundreds of posts for each round trip.
// The new entries are in the order of posts, and other callers' may come between them.
// A decline or a conflict does not stop the posts after it. A new post to a closed account ends the call with ErrClosed.
//
// It is not atomic. After an error, any first part of posts may have been posted. If this call may
// have posted some, its error matches client.ErrOutcomeUnknown too, unless it is ErrClosed or damage, which no repeat cures.
// Repeat the call to post the rest, in order. A recovery of m's key group during the
// call may have lost its earlier posts, and so ends it with client.ErrUnavailable.
func (l *Ledger) PostAll(ctx context.Context, m Merchant, posts []Posting) ([]Answer, error) {
	if err := cmp.Or(m.check(), m.checkListable()); err != nil {
		return nil, err
	}
	for i, p := range posts {
		if err := p.check(m); err != nil {
			return nil, fmt.Errorf("post %d: %w", i, err)
		}
	}
	answers, mayHavePosted, err := l.postAsFarAsPossible(ctx, m, posts)
	if err != nil {
		return nil, afterSomePosts(mayHavePosted, err)
	}
	return answers, nil
}

// postAsFarAsPossible takes posts that have been checked. After an error, those that have no answer yet have the zero Answer, or none.
func (l *Ledger) postAsFarAsPossible(ctx context.Context, m Merchant, posts []Posting) (_ []Answer, mayHavePosted bool, _ error) {
	for _, p := range posts {
		if err := l.checkEffective(ctx, p.Effective); err != nil {
			return nil, false, err
		}
	}
	if l.typed() {
		return l.submitAll(ctx, m, posts)
	}
	return l.postAllInBatches(ctx, m, posts)
}

// afterSomePosts returns the error of a call of many posts that err has stopped.
func afterSomePosts(mayHavePosted bool, err error) error {
	if mayHavePosted && !isDamage(err) && !errors.Is(err, ErrClosed) && !errors.Is(err, client.ErrOutcomeUnknown) {
		return fmt.Errorf("%w, after some posts: %w", client.ErrOutcomeUnknown, err)
	}
	return err
}
