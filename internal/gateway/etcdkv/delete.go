package etcdkv

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func (s *service) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if err := checkDelete(r); err != nil {
		return nil, err
	}
	if err := checkSize(&pb.InternalRaftRequest{DeleteRange: r}); err != nil {
		return nil, err
	}
	ctx, end, err := s.writes.begin(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	if len(r.RangeEnd) == 0 {
		got, err := s.runOne(ctx, deleteOp(r))
		if err != nil {
			return nil, err
		}
		return deleteResponse(got.OpResult, s.header(got.revision)), nil
	}
	d, span := deletion{service: s, previous: r.PrevKv, revisions: map[uint64]int64{}}, spanOf(r.Key, r.RangeEnd)
	if r.PrevKv {
		// Values that are too large to return must be refused before they are gone.
		doomed, _, err := s.latest(ctx, &pb.RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd})
		if err != nil {
			return nil, err
		}
		memory, size := s.controller.NewClient(nil), proto.Size(doomed)
		defer memory.Close()
		if size <= glanceBytes {
			memory.Hold(size)
		} else if !memory.Gather(size) {
			return nil, rpctypes.ErrGRPCRequestTooManyRequests
		}
		if d.seen = doomed.Kvs; len(d.seen) > 0 {
			d.lastSeen = d.seen[len(d.seen)-1].Key
		}
		if size > batch.MaxResultBytes {
			// It takes several steps anyway. Values that are appended meanwhile would have
			// to be kept for a retry, which could get the last step refused.
			span.End = keys.Next(d.lastSeen)
		}
	}
	rest, err := d.step(ctx, []keys.Span{span})
	if err != nil {
		return nil, err
	}
	if _, set := ctx.Deadline(); r.PrevKv && !set {
		// Only this call has the values that it deletes, so it goes on for as long as a step can safely be retried.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, batch.IDLifetime)
		defer cancel()
	}
	if err := d.finish(ctx, rest); err != nil {
		// Whatever the last step's code says, the call as a whole may have had an effect.
		return nil, unknownOutcome(fmt.Sprintf("the delete stopped after at least %d keys: %s", d.done.Number, status.Convert(err).Message()))
	}
	slices.SortFunc(d.done.Kvs, func(a, b *api.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return deleteResponse(&d.done, s.header(d.revision())), nil
}

// deletion adds up the steps of one DeleteRange.
type deletion struct {
	*service
	previous bool
	// seen is what the span had when the call began, if previous is set, and lastSeen its last key.
	seen     []*mvccpb.KeyValue
	lastSeen []byte

	done api.OpResult
	// revisions has the latest of each range.
	revisions map[uint64]int64
	// size is what done's keys will take in a response.
	size int
}

func (d *deletion) add(step answer) {
	for _, kv := range step.GetKvs() {
		d.done.Kvs, d.size = append(d.done.Kvs, kv), d.size+listedSize(kv)
	}
	d.done.Number += step.GetNumber()
	d.revisions[step.rangeID] = max(d.revisions[step.rangeID], step.revision)
}

func (d *deletion) revision() (revision int64) {
	for _, r := range d.revisions {
		revision = earliest(revision, r)
	}
	return revision
}

// seenIn returns the keys that piece had when the call began.
func (d *deletion) seenIn(piece keys.Span) []*mvccpb.KeyValue {
	from, _ := slices.BinarySearchFunc(d.seen, piece.Start, func(kv *mvccpb.KeyValue, key []byte) int { return bytes.Compare(kv.Key, key) })
	rest := d.seen[from:]
	return rest[:sort.Search(len(rest), func(i int) bool { return !piece.Contains(rest[i].Key) })]
}

// room returns how much the response can take of keys that have been written since the call began.
func (d *deletion) room(pieces []keys.Span) int {
	room := maxGatherBytes - d.size
	for _, piece := range pieces {
		for _, kv := range d.seenIn(piece) {
			room -= len(kv.Key) + len(kv.Value) + batch.ListingBytes
		}
	}
	return room
}

// atOnce returns how many of pieces may take a step together. Their keys must be sure to fit
// the response: the last step may pass maxGatherBytes, and rpc.MaxMessage has room for that.
func (d *deletion) atOnce(pieces []keys.Span) int {
	if !d.previous {
		return min(len(pieces), rangesAtOnce)
	}
	room := d.room(pieces)
	if room < 0 {
		return 0
	}
	// Keys that are appended meanwhile come last, so that they do not force the others to go one by one.
	if last := slices.IndexFunc(pieces, func(p keys.Span) bool { return p.Contains(d.lastSeen) }); last >= 0 {
		pieces = pieces[:max(last, 1)]
	}
	return min(len(pieces), 1+room/batch.MaxResultBytes)
}

// finish goes on from where the first step stopped.
func (d *deletion) finish(ctx context.Context, rest []keys.Span) error {
	pieces, err := d.cut(ctx, rest)
	if err != nil {
		pieces, err = rest, nil // Without the directory it goes one range at a time.
	}
	for err == nil && len(pieces) > 0 {
		n := d.atOnce(pieces)
		if n == 0 {
			return d.finishSeen(ctx, pieces)
		}
		rest, err = d.step(ctx, pieces[:n])
		pieces = slices.Replace(pieces, 0, n, rest...)
	}
	return err
}

// finishSeen deletes only the keys that were seen, since the response has no room for others. Those
// were written after the call began, so they can count as written after it.
func (d *deletion) finishSeen(ctx context.Context, pieces []keys.Span) error {
	var singles []keys.Span
	for _, piece := range pieces {
		for _, kv := range d.seenIn(piece) {
			singles = append(singles, keys.Span{Start: kv.Key, End: keys.Next(kv.Key)})
		}
	}
	for some := range slices.Chunk(singles, rangesAtOnce) {
		if _, err := d.step(ctx, some); err != nil {
			return err
		}
		if d.size > rpc.MaxMessage {
			return errTooMuch // They have been overwritten with larger values.
		}
	}
	return nil
}

// step deletes from each piece at once, and returns what is left of them.
func (d *deletion) step(ctx context.Context, pieces []keys.Span) (rest []keys.Span, err error) {
	steps, errs := make([]answer, len(pieces)), make([]error, len(pieces))
	var group sync.WaitGroup
	for i, piece := range pieces {
		group.Go(func() { steps[i], errs[i] = d.deleteFrom(ctx, piece) })
	}
	group.Wait()
	for _, step := range steps {
		d.add(step)
	}
	for i, piece := range pieces {
		for d.mayRepeat(ctx, errs[i]) {
			steps[i], errs[i] = d.deleteFrom(ctx, piece)
			d.add(steps[i])
		}
		rest = append(rest, after(piece, steps[i].GetResume())...)
	}
	return rest, cmp.Or(errs...)
}

// refusalPause comes before a refused step is sent again.
const refusalPause = 100 * time.Millisecond

// mayRepeat waits and reports true if a step had no effect, and giving up would lose values that the caller still awaits.
func (d *deletion) mayRepeat(ctx context.Context, err error) bool {
	if code := status.Code(err); len(d.done.Kvs) == 0 || code != codes.Unavailable && code != codes.ResourceExhausted {
		return false
	}
	select {
	case <-time.After(refusalPause):
		return true
	case <-ctx.Done():
		return false
	}
}

// deleteFrom takes one step in piece. A holder keeps each result for a retry, and refuses a write
// once it has kept too much, which would lose the values of the steps before. So it is told what
// was seen, and returns only what has been written since.
func (d *deletion) deleteFrom(ctx context.Context, piece keys.Span) (answer, error) {
	seen := d.seenIn(piece)
	var known []uint64
	var stop []byte
	for _, kv := range seen {
		if len(known) == batch.MaxDeleteKeys {
			stop, piece.End = kv.Key, kv.Key
			break
		}
		known = append(known, batch.Fingerprint(kv.Key, kv.ModRevision))
	}
	op := deleteSpanOp(piece, d.previous)
	op.GetDeleteRange().Known = known
	got, err := d.runOne(ctx, op)
	if err != nil {
		return answer{}, err
	}
	for _, position := range got.Known {
		kv := seen[position]
		got.Kvs = append(got.Kvs, &api.KeyValue{Key: kv.Key, Value: kv.Value, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version})
	}
	if len(got.Resume) == 0 {
		got.Resume = stop
	}
	return got, nil
}
