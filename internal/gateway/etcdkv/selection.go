package etcdkv

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// all stands for no limit on a number of keys.
const all = math.MaxInt32

// selection applies a Range's filters, order and limit to the keys of its span.
type selection struct {
	*pb.RangeRequest
	limit int

	// count is of the whole span. etcd's filters do not lower it.
	count int64
	kept  []*api.KeyValue
	// size is what kept will take in a response.
	size int
}

func newSelection(r *pb.RangeRequest) *selection {
	s := &selection{RangeRequest: r, limit: all}
	if r.Limit > 0 {
		s.limit = int(min(r.Limit, all))
	}
	return s
}

func (s *selection) span() keys.Span { return spanOf(s.Key, s.RangeEnd) }

func (s *selection) filters() bool {
	return s.MinModRevision != 0 || s.MaxModRevision != 0 || s.MinCreateRevision != 0 || s.MaxCreateRevision != 0
}

func (s *selection) passes(kv *api.KeyValue) bool {
	within := func(revision, least, most int64) bool { return revision >= least && (most == 0 || revision <= most) }
	return within(kv.ModRevision, s.MinModRevision, s.MaxModRevision) && within(kv.CreateRevision, s.MinCreateRevision, s.MaxCreateRevision)
}

// ascending reports whether the response is in the order of a forward scan.
func (s *selection) ascending() bool { return s.byKey() && !s.backward() }

// backward reports whether the span is read from its end, which is the order of the response.
func (s *selection) backward() bool { return s.byKey() && s.SortOrder == pb.RangeRequest_DESCEND }

func (s *selection) byKey() bool { return s.SortTarget == pb.RangeRequest_KEY }

// needs returns how many more keys a scan may have to show. One past the limit tells
// whether there are more.
func (s *selection) needs() int {
	switch {
	case s.CountOnly, s.byKey() && len(s.kept) > s.limit:
		return 0
	case s.limit == all || s.filters():
		return all
	case s.byKey(), s.SortOrder == pb.RangeRequest_NONE:
		// Given a target and no order, etcd sorts only the keys that come first.
		return s.limit + 1 - len(s.kept)
	}
	return all
}

// scan asks for what is needed of span, and for its count.
func (s *selection) scan(span keys.Span) *api.Scan {
	needs := s.needs()
	return &api.Scan{
		Start: span.Start, End: span.End, Reverse: s.backward(), Count: true, MaxKeys: uint32(max(needs, 1)) % all,
		KeysOnly: needs == 0 || s.KeysOnly && s.SortTarget != pb.RangeRequest_VALUE,
	}
}

// rest returns what is left of span after a scan that stopped at resume, or nothing without a resume key.
func (s *selection) rest(span keys.Span, resume []byte) []keys.Span {
	if s.backward() && len(resume) > 0 {
		return []keys.Span{{Start: span.Start, End: resume}}
	}
	return after(span, resume)
}

// add takes the next keys of a scan.
func (s *selection) add(kvs []*api.KeyValue) {
	for _, kv := range kvs {
		if s.needs() == 0 {
			return
		}
		if !s.filters() {
			s.keep(kv)
		} else if s.passes(kv) {
			s.keep(detach(kv))
		}
	}
}

func (s *selection) keep(kv *api.KeyValue) {
	s.kept, s.size = append(s.kept, kv), s.size+listedSize(kv)
}

// detach copies a key, which would otherwise keep its whole page in memory.
func detach(kv *api.KeyValue) *api.KeyValue { return proto.CloneOf(kv) }

// listingBytes covers the memory that a key takes besides its encoding.
const listingBytes = 128

func listedSize(kv *api.KeyValue) int { return kv.SizeVT() + listingBytes }

// shed drops the keys that can no longer be in the response.
func (s *selection) shed() {
	if len(s.kept)-1 <= s.limit {
		return
	}
	s.sort()
	best := s.kept[:s.limit+1]
	s.kept, s.size = nil, 0
	for _, kv := range best {
		s.keep(detach(kv))
	}
}

var sortTargets = map[pb.RangeRequest_SortTarget]func(a, b *api.KeyValue) int{
	pb.RangeRequest_KEY:     func(a, b *api.KeyValue) int { return bytes.Compare(a.Key, b.Key) },
	pb.RangeRequest_VALUE:   func(a, b *api.KeyValue) int { return bytes.Compare(a.Value, b.Value) },
	pb.RangeRequest_VERSION: func(a, b *api.KeyValue) int { return cmp.Compare(a.Version, b.Version) },
	pb.RangeRequest_CREATE:  func(a, b *api.KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) },
	pb.RangeRequest_MOD:     func(a, b *api.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) },
}

// sort is unstable in just the way that etcd's is, so ties fall alike.
func (s *selection) sort() {
	order := sortTargets[s.SortTarget]
	if s.SortOrder == pb.RangeRequest_DESCEND {
		slices.SortFunc(s.kept, func(a, b *api.KeyValue) int { return order(b, a) })
	} else if !s.ascending() {
		slices.SortFunc(s.kept, order)
	}
}

func (s *selection) response(header *pb.ResponseHeader) *pb.RangeResponse {
	s.sort()
	kvs := keyValues(s.kept[:min(len(s.kept), s.limit)])
	if s.KeysOnly {
		for _, kv := range kvs {
			kv.Value = nil
		}
	}
	return &pb.RangeResponse{Header: header, Kvs: kvs, More: len(s.kept) > s.limit, Count: s.count}
}
