package books

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// Send runs an operation that has begun, and records its answer at the time that now then gives.
func (b *Books) Send(ctx context.Context, kv client.Transactor, op *Op, now func() time.Duration) {
	result, err := b.call(ctx, kv, op)
	b.mu.Lock()
	defer b.mu.Unlock()
	op.Ended, op.Err = now(), err
	failure, _ := errors.AsType[*client.Error](err)
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
	case errors.Is(err, client.ErrOutOfBounds):
		op.Outcome, op.Declined = OutOfBounds, failure.Part
	case err != nil:
		op.Outcome = Refused
	case !result.Committed:
		op.Outcome, op.Declined = TicketUsed, result.FailedPart
	default:
		op.succeed(result)
	}
}

// Batch and End take the place of Send for a caller that carries requests itself. Batch returns
// what the client would send.
func (b *Books) Batch(op *Op) (sent *api.Batch) {
	_, _ = b.call(context.Background(), answering(func(req *api.Request) *api.Response {
		sent = req.Batch
		return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}}
	}), op)
	return sent
}

// End takes the answer that ends op. Its error, if any, must cover all the attempts.
func (b *Books) End(op *Op, resp *api.Response, now time.Duration) {
	b.Send(context.Background(), answering(func(*api.Request) *api.Response { return resp }), op, func() time.Duration { return now })
}

func answering(answer func(*api.Request) *api.Response) client.Transactor {
	return client.Through(func(_ context.Context, req *api.Request) (*api.Response, error) { return answer(req), nil }).(client.Transactor)
}

// call reports a plain request as a transaction of one part.
func (b *Books) call(ctx context.Context, kv client.Transactor, op *Op) (client.TransactionResult, error) {
	if op.Kind == Save || op.Kind == Peek {
		plain := b.legBatch(op, op.Legs[0])
		plain.Overtake = op.Legs[0].Shares
		result, err := kv.Do(ctx, plain)
		return client.TransactionResult{Committed: result.Succeeded, Parts: []client.Result{result}}, err
	}
	var parts []client.Part
	for _, leg := range op.Legs {
		parts = append(parts, client.Part{Batch: b.legBatch(op, leg), Commuting: leg.Shares})
	}
	return kv.Transact(ctx, parts...)
}

func (b *Books) legBatch(op *Op, leg Leg) client.Batch {
	prefix := b.prefixes[leg.Account]
	head := func(index int) client.Field { return client.Field{Key: prefix + headKey, Index: index, Count: 3} }
	if !op.Kind.writes() {
		return client.Batch{Then: []client.Op{client.Get(prefix + headKey)}}
	}
	batch := client.Batch{Then: []client.Op{
		head(0).Add(1),
		head(1).Add(leg.Amount, client.AtLeast(Floor), client.AtMost(Ceiling)),
		client.Put(prefix+entryKey, fmt.Appendf(nil, "%d %d %d", op.Number, len(op.Legs), leg.Amount), client.InKey(0, len(prefix+entryKey), 8)),
	}}
	if op.Kind == Save {
		batch.Then = append(batch.Then, head(2).Add(-leg.Amount))
	}
	if leg.Ticket != 0 {
		ticket := fmt.Sprint(prefix, ticketKey, leg.Ticket)
		batch.If, batch.Then = []client.Condition{client.Missing(ticket)}, append(batch.Then, client.Put(ticket, nil))
	}
	return batch
}

func (op *Op) succeed(result client.TransactionResult) {
	if op.Outcome = Done; !result.CommitTime.IsZero() {
		op.CommitTime = result.CommitTime.UnixMicro()
	}
	for i, part := range result.Parts {
		if leg := &op.Legs[i]; op.Kind.writes() {
			leg.Entry, leg.Balance = part.Ops[0].Number, part.Ops[1].Number
		} else if found := part.Ops[0].Kvs; len(found) > 0 {
			if _, err := fmt.Sscan(string(found[0].Value), &leg.Entry, &leg.Balance); err != nil {
				leg.Entry = -1 // No journal has such an entry, so the judge will object.
			}
		}
	}
}
