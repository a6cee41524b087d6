package etcdkv

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func (s *service) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if err := checkDelete(r); err != nil {
		return nil, err
	}
	if err := checkSize(&pb.InternalRaftRequest{DeleteRange: r}); err != nil {
		return nil, err
	}
	d := deletion{service: s, previous: r.PrevKv}
	if r.PrevKv && len(r.RangeEnd) > 0 {
		// Values that are too large to return must be refused before they are gone.
		doomed, err := s.latest(ctx, &pb.RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd})
		if err != nil {
			return nil, err
		}
		memory := s.controller.NewClient(nil)
		defer memory.Close()
		memory.Hold(proto.Size(doomed))
		if n := len(doomed.Kvs); n > 0 {
			d.lastSeen = doomed.Kvs[n-1].Key
		}
	}
	first, err := s.runOne(ctx, deleteOp(r))
	if err != nil {
		return nil, err
	}
	d.add(first)
	if err := d.finish(ctx, after(spanOf(r.Key, r.RangeEnd), first.Resume)); err != nil {
		// Whatever the last step's code says, the call as a whole may have had an effect.
		return nil, unknownOutcome(fmt.Sprintf("the delete stopped after at least %d keys: %s", d.done.Number, status.Convert(err).Message()))
	}
	slices.SortFunc(d.done.Kvs, func(a, b *api.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return deleteResponse(&d.done, s.header(d.revision)), nil
}

// deletion adds up the steps of one DeleteRange.
type deletion struct {
	*service
	previous bool
	// lastSeen is the last key that the span had when the call began, if previous is set.
	lastSeen []byte

	done     api.OpResult
	revision int64
	// size is what done's keys will take in a response.
	size int
}

func (d *deletion) add(step answer) {
	for _, kv := range step.GetKvs() {
		d.done.Kvs, d.size = append(d.done.Kvs, kv), d.size+listedSize(kv)
	}
	d.done.Number, d.revision = d.done.Number+step.GetNumber(), max(d.revision, step.revision)
}

// atOnce returns how many of pieces may take a step together. Their keys must be sure to fit
// the response: the last step may pass maxGatherBytes, and rpc.MaxMessage has room for that.
func (d *deletion) atOnce(pieces []keys.Span) int {
	switch {
	case !d.previous:
		return min(len(pieces), rangesAtOnce)
	case d.size > maxGatherBytes:
		return 0
	}
	// Keys that are appended meanwhile must not take the room of those that were seen.
	if last := slices.IndexFunc(pieces, func(p keys.Span) bool { return p.Contains(d.lastSeen) }); last >= 0 {
		pieces = pieces[:max(last, 1)]
	}
	return min(len(pieces), 1+(maxGatherBytes-d.size)/batch.MaxResultBytes)
}

// finish goes on from where the first step stopped.
func (d *deletion) finish(ctx context.Context, rest []keys.Span) error {
	pieces, err := d.cut(ctx, rest)
	for err == nil && len(pieces) > 0 {
		n := d.atOnce(pieces)
		if n == 0 && bytes.Compare(pieces[0].Start, d.lastSeen) > 0 {
			return nil // All that is left was written after the call began.
		} else if n == 0 {
			return errTooMuch
		}
		rest, err = d.step(ctx, pieces[:n])
		pieces = slices.Replace(pieces, 0, n, rest...)
	}
	return err
}

// step deletes from each piece at once, and returns what is left of them.
func (d *deletion) step(ctx context.Context, pieces []keys.Span) (rest []keys.Span, err error) {
	steps := make([]answer, len(pieces))
	var group errgroup.Group
	for i, piece := range pieces {
		group.Go(func() (err error) {
			steps[i], err = d.runOne(ctx, deleteSpanOp(piece, d.previous))
			return err
		})
	}
	err = group.Wait()
	for i, step := range steps {
		d.add(step)
		rest = append(rest, after(pieces[i], step.GetResume())...)
	}
	return rest, err
}
