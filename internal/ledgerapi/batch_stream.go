package ledgerapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/ledger"
)

// callBytes is about the memory of one call of a batch, once it is decoded, and of its answer.
const callBytes = 512

// BatchStream is Batch for each request, and sends each answer as soon as it has it.
func (s *Service) BatchStream(stream api.Ledger_BatchStreamServer) error {
	ctx, stop := context.WithCancelCause(stream.Context())
	defer stop(nil)
	if err := rpc.CheckCluster(ctx, s.cluster); err != nil {
		return named(ctx, fmt.Errorf("%w: %w", client.ErrUnavailable, err))
	}
	out := newOutbox()
	defer context.AfterFunc(ctx, func() { out.close(context.Cause(ctx)) })()
	go func() { out.close(s.takeBatches(ctx, stream, out)) }()
	for {
		answers, err := out.next(ctx)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, ledger.ErrInvalid):
			return named(ctx, err)
		case err != nil:
			return err
		}
		if err := stream.Send(&api.LedgerAnswers{Answers: answers}); err != nil {
			return err
		}
	}
}

// takeBatches starts each of the stream's batches, and returns why there are no more.
func (s *Service) takeBatches(ctx context.Context, stream api.Ledger_BatchStreamServer, out *outbox) error {
	for out.awaitRoom() {
		req, err := stream.Recv()
		if bad, is := errors.AsType[*rpc.BadRequestError](err); is {
			return fmt.Errorf("%w: %w", ledger.ErrInvalid, bad)
		} else if err != nil {
			return err
		} else if err := checkBatch(req); err != nil {
			return err
		}
		out.expect(len(req.Calls))
		go s.runStreamed(ctx, req, out)
	}
	return nil
}

func (s *Service) runStreamed(ctx context.Context, req *api.LedgerBatch, out *outbox) {
	if s.Arrive != nil {
		memory := s.Arrive(ctx)
		defer memory.End()
		if !memory.Claim(req.SizeVT() + callBytes*len(req.Calls)) {
			refusal := failureOf(fmt.Errorf("%w: %w", client.ErrOverloaded, admission.NoRoomToArrive))
			for _, call := range req.Calls {
				out.add(0, &api.BatchAnswer{Tag: call.GetTag(), Answer: refusal})
			}
			return
		}
	}
	s.runBatch(ctx, req, router.DefaultTimeout, out.add)
}

// outbox has the answers of one stream until they are sent. It is safe for concurrent use.
type outbox struct {
	mu      sync.Mutex
	changed sync.Cond
	ready   []*api.BatchAnswer
	// owed counts the calls whose answers have yet to be taken by next.
	owed int
	// closed is why no more calls will come, or nil.
	closed error
}

func newOutbox() *outbox {
	o := new(outbox)
	o.changed.L = &o.mu
	return o
}

func (o *outbox) change(do func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	do()
	o.changed.Broadcast()
}

func (o *outbox) expect(calls int) { o.change(func() { o.owed += calls }) }

func (o *outbox) add(_ int, answer *api.BatchAnswer) {
	o.change(func() { o.ready = append(o.ready, answer) })
}

func (o *outbox) close(why error) {
	o.change(func() {
		if o.closed == nil {
			o.closed = why
		}
	})
}

// awaitRoom holds back a caller that is a whole batch ahead of its answers. It returns false once the outbox is closed.
func (o *outbox) awaitRoom() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.owed >= ledger.MaxBatch && o.closed == nil {
		o.changed.Wait()
	}
	return o.closed == nil
}

// next waits for some answers. It fails when ctx ends, and with why the outbox was closed once every call has had its answer.
func (o *outbox) next(ctx context.Context) ([]*api.BatchAnswer, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.ready) == 0 {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if o.closed != nil && o.owed == 0 {
			return nil, o.closed
		}
		o.changed.Wait()
	}
	n := 0
	for size := 0; n < len(o.ready) && size < pageBytes; n++ {
		size += o.ready[n].SizeVT()
	}
	answers := o.ready[:n:n]
	if o.ready, o.owed = o.ready[n:], o.owed-n; len(o.ready) == 0 {
		o.ready = nil
	}
	o.changed.Broadcast()
	return answers, nil
}
