package ledger

import (
	"context"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

// rangeWorkers is how many steps of a job are in flight. That is 12,000 a second over round trips of 40 ms.
const rangeWorkers = 512

// rangeStep does a job for a first part of rest, which is usually what one range has of it. It returns
// the start of what is left, or "" if nothing is.
type rangeStep func(ctx context.Context, rest client.Span) (resume string, _ error)

// eachRange takes steps until they have covered span once, or one has failed. Each worker hands half of what it has
// left to a new one while there is room for more. A key group is never divided.
func (l *Ledger) eachRange(ctx context.Context, span client.Span, step rangeStep) error {
	workers, ctx := errgroup.WithContext(ctx)
	if workers.SetLimit(rangeWorkers); l.serial {
		workers.SetLimit(1)
	}
	var work func(client.Span) error
	work = func(rest client.Span) (err error) {
		for {
			if rest.Start, err = step(ctx, rest); err != nil || rest.Start == "" || isEmpty(rest) {
				return err
			}
			if half, worthwhile := secondHalf(rest); worthwhile && workers.TryGo(func() error { return work(half) }) {
				rest.End = half.Start
			}
		}
	}
	workers.Go(func() error { return work(span) })
	return workers.Wait()
}
