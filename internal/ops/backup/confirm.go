package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

var errDiffers = errors.New("no two replicas were found to agree: run 'leasekeeper scrub'")

// confirm returns nil once another replica's pin has the checksum of the piece that came from
// the given source, or if no other replica has a sound copy. A replica can be wrong in a way
// that its own reads do not notice, and a restore would then put that on every replica.
//
// If it returns errDiffers, the source has been dropped and another should be tried.
func (in *instant) confirm(ctx context.Context, m *mark, from *source, piece Piece) error {
	asked := []*source{from}
	for in.awaitAnother(ctx, m, asked) {
		var sum *api.ChecksumResponse
		s, err := in.trySources(ctx, m, asked, func(s *source) (size int64, err error) {
			sum, err = in.checksum(ctx, s, m)
			return sum.GetSize(), err
		})
		switch {
		case err == nil && sum.Checksum == piece.Checksum && sum.Size == piece.Size:
			return nil
		case err == nil:
			asked = append(asked, s)
		case in.hasAnother(m, asked):
			return err
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case len(asked) > 1:
		m.sources, m.needsSecond = m.sourcesBut([]*source{from}), true
		return errDiffers
	case m.needsSecond:
		return fmt.Errorf("%w: only node %d is left, and no other confirms its copy", errPinsLost, from.process.Node)
	}
	return nil
}

func (m *mark) sourcesBut(except []*source) []*source {
	return slices.DeleteFunc(slices.Clone(m.sources), func(s *source) bool { return slices.Contains(except, s) })
}

func (in *instant) hasAnother(m *mark, asked []*source) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(m.sourcesBut(asked)) > 0
}

// awaitAnother reports whether the mark has a source that has not been asked. Followers pin after
// their holders, so it waits for one until pins have stopped coming.
func (in *instant) awaitAnother(ctx context.Context, m *mark, asked []*source) bool {
	for !in.hasAnother(m, asked) {
		in.mu.Lock()
		over := len(asked) == len(in.sources) || time.Since(in.pinnedAt) > marksStall
		in.mu.Unlock()
		if over || !system.Pause(ctx, markEvery) {
			return false
		}
	}
	return true
}

func (in *instant) checksum(ctx context.Context, s *source, m *mark) (resp *api.ChecksumResponse, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(in.opts.Timeout, func() { cancel(status.Errorf(codes.DeadlineExceeded, "silent for %v", in.opts.Timeout)) })
	defer silence.Stop()
	stream, err := s.Checksum(ctx, &api.ExportRequest{Epoch: uint64(in.epoch), RangeId: uint64(m.id)})
	for err == nil && !resp.GetDone() {
		resp, err = stream.Recv()
		silence.Reset(in.opts.Timeout)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return resp, nil
}
