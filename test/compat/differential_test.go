package compat

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

var (
	seed     = flag.Uint64("seed", rand.Uint64(), "seed of the differential test")
	requests = flag.Int("requests", 4000, "requests of the differential test")
)

func TestSameAnswersAsEtcd(t *testing.T) {
	t.Logf("-seed %d", *seed)
	d := newDuel(t)
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 0)), revisions: &d.revisions}
	outcomes := map[string]int{}
	for i := range *requests {
		op := g.op(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		outcome, err := d.send(ctx, g.group, op)
		cancel()
		if err != nil {
			t.Fatalf("request %d: %v\n%v", i, op, err)
		}
		outcomes[outcome]++
	}
	t.Log(outcomes)
}

func TestTheComparisonCanFail(t *testing.T) {
	key := []byte(groups[0])
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
	for name, meddling := range map[string]*pb.PutRequest{"another value": {Key: key, Value: []byte("!")}, "another revision": {Key: key}} {
		d := newDuel(t)
		must(d.send(t.Context(), groups[0], &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}))(t)
		must(d.send(t.Context(), groups[0], get))(t)
		must(d.ours.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: key}))(t)
		must(d.ours.Put(t.Context(), meddling))(t)
		if _, err := d.send(t.Context(), groups[0], get); err == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

// revisionMap pairs etcd's revisions with ours, in the same order, for each group.
type revisionMap struct{ seen map[string][]revisionPair }

type revisionPair struct{ theirs, ours int64 }

func (m *revisionMap) find(group string, theirs int64) (int, bool) {
	return slices.BinarySearchFunc(m.seen[group], theirs, func(p revisionPair, r int64) int { return cmp.Compare(p.theirs, r) })
}

func (m *revisionMap) pair(group string, p revisionPair) error {
	pairs := m.seen[group]
	i, found := m.find(group, p.theirs)
	if !found {
		pairs = slices.Insert(pairs, i, p)
		m.seen[group] = pairs
	}
	if pairs[i] != p || i > 0 && pairs[i-1].ours >= p.ours || i+1 < len(pairs) && pairs[i+1].ours <= p.ours {
		return fmt.Errorf("in group %q, revisions %+v are out of order with %+v", group, p, pairs[max(i-1, 0):min(i+2, len(pairs))])
	}
	return nil
}

// translate leaves alone a constant that is below or above every revision.
func (m *revisionMap) translate(group string, revisions ...*int64) {
	for _, r := range revisions {
		if i, found := m.find(group, *r); found {
			*r = m.seen[group][i].ours
		}
	}
}

// duel sends each request to both clusters, which start empty.
type duel struct {
	theirs, ours pb.KVClient
	revisions    revisionMap
}

func newDuel(t *testing.T) *duel {
	d := &duel{theirs: raw(t, etcd), ours: raw(t, ours), revisions: revisionMap{map[string][]revisionPair{}}}
	empty := func() {
		for _, kv := range []pb.KVClient{d.theirs, d.ours} {
			must(kv.DeleteRange(context.Background(), &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}))(t)
		}
	}
	empty()
	t.Cleanup(empty)
	return d
}

func call(ctx context.Context, kv pb.KVClient, op *pb.RequestOp) (proto.Message, error) {
	switch {
	case op.GetRequestRange() != nil:
		return kv.Range(ctx, op.GetRequestRange(), anySize)
	case op.GetRequestPut() != nil:
		return kv.Put(ctx, op.GetRequestPut())
	case op.GetRequestDeleteRange() != nil:
		return kv.DeleteRange(ctx, op.GetRequestDeleteRange(), anySize)
	}
	return kv.Txn(ctx, op.GetRequestTxn())
}

// within returns every message of type T in m, in order.
func within[T proto.Message](m proto.Message) (found []T) {
	_ = protorange.Options{Stable: true}.Range(m.ProtoReflect(), func(path protopath.Values) error {
		if inner, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			if t, ok := inner.Interface().(T); ok {
				found = append(found, t)
			}
		}
		return nil
	}, nil) // which fails only if the visitor does
	return found
}

// send names the outcome that both agree on, or says how they differ.
func (d *duel) send(ctx context.Context, group string, op *pb.RequestOp) (outcome string, err error) {
	want, wantErr := call(ctx, d.theirs, op)
	op = proto.CloneOf(op)
	for _, r := range within[*pb.RangeRequest](op) {
		d.revisions.translate(group, &r.MinModRevision, &r.MaxModRevision, &r.MinCreateRevision, &r.MaxCreateRevision)
	}
	for _, c := range within[*pb.Compare](op) {
		switch constant := c.TargetUnion.(type) {
		case *pb.Compare_ModRevision:
			d.revisions.translate(group, &constant.ModRevision)
		case *pb.Compare_CreateRevision:
			d.revisions.translate(group, &constant.CreateRevision)
		}
	}
	got, gotErr := call(ctx, d.ours, op)
	if wantErr != nil || gotErr != nil {
		if !proto.Equal(status.Convert(wantErr).Proto(), status.Convert(gotErr).Proto()) {
			return "", fmt.Errorf("etcd's error is %v, and ours %v", wantErr, gotErr) //nolint:errorlint // Either may be nil.
		}
		return status.Convert(wantErr).Message(), nil
	}
	shown := fmt.Errorf("etcd: %v\nours: %v", want, got)
	if put := op.GetRequestPut(); put != nil {
		group = string(keys.Group(put.Key))
	}
	if err := cmp.Or(d.checkHeader(ctx, op, got), d.align(group, want, got)); err != nil {
		return "", fmt.Errorf("%w\n%w", err, shown)
	}
	if !proto.Equal(want, got) {
		return "", shown
	}
	return string(want.ProtoReflect().Descriptor().Name()), nil
}

type headed interface{ GetHeader() *pb.ResponseHeader }

// checkHeader requires that no key is newer than its group's revision. An answer within one group has that revision
// in its header. A wider one cannot have every group's, and must have none above them, or a watch from it would skip events.
func (d *duel) checkHeader(ctx context.Context, op *pb.RequestOp, got proto.Message) error {
	var asked interface {
		GetKey() []byte
		GetRangeEnd() []byte
	} = op.GetRequestRange()
	if deleted := op.GetRequestDeleteRange(); deleted != nil {
		asked = deleted
	}
	span := keys.Span{Start: asked.GetKey(), End: bytes.TrimPrefix(asked.GetRangeEnd(), []byte{0})}
	wide := len(asked.GetRangeEnd()) > 0 && !keys.GroupSpan(span.Start).Covers(span)
	header := got.(headed).GetHeader().Revision
	for _, kv := range within[*mvccpb.KeyValue](got) {
		own := header
		if wide {
			alone, err := d.ours.Range(ctx, &pb.RangeRequest{Key: kv.Key, CountOnly: true})
			if err != nil {
				return err
			}
			own = alone.Header.Revision
		}
		if kv.ModRevision > own || header > own {
			return fmt.Errorf("key %q is of revision %d, its group of %d, and the header of %d", kv.Key, kv.ModRevision, own, header)
		}
	}
	return nil
}

// align checks the revisions in two responses, and then clears them. It leaves a
// difference in shape for the caller to find.
func (d *duel) align(group string, want, got proto.Message) error {
	wantTop, gotTop := want.(headed).GetHeader().Revision, got.(headed).GetHeader().Revision
	if len(within[*pb.PutResponse](want)) > 0 {
		if err := d.revisions.pair(group, revisionPair{wantTop, gotTop}); err != nil {
			return err
		}
	}
	theirs, ours := within[*mvccpb.KeyValue](want), within[*mvccpb.KeyValue](got)
	for i := range min(len(theirs), len(ours)) {
		a, b := theirs[i], ours[i]
		for _, p := range []revisionPair{{a.CreateRevision, b.CreateRevision}, {a.ModRevision, b.ModRevision}} {
			if err := d.revisions.pair(string(keys.Group(a.Key)), p); err != nil {
				return err
			}
		}
		a.CreateRevision, a.ModRevision, b.CreateRevision, b.ModRevision = 0, 0, 0, 0
	}
	// What is left of a header is whether it is unset, or before the call's write.
	for top, m := range map[*int64]proto.Message{&wantTop: want, &gotTop: got} {
		for _, h := range within[*pb.ResponseHeader](m) {
			if h.Revision != 0 {
				h.Revision += 2 - *top
			}
			h.ClusterId, h.MemberId, h.RaftTerm = 0, 0, 0
		}
	}
	return nil
}
