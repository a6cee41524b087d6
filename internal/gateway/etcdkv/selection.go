package etcdkv

import (
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// all stands for no limit on a number of keys.
const all = math.MaxInt32

// selection applies a Range's filters, order and limit to the keys of its span.
type selection struct {
	*pb.RangeRequest
	limit int
	// choice has its filters, and its order unless that is by key.
	choice *api.Selection

	// count is of the whole span. etcd's filters do not lower it.
	count int64
	kept  []*api.KeyValue
	// size is what kept will take in a response.
	size int
	// sorted means that the holder has put kept in order, perhaps by values that it did not send.
	sorted bool
}

func newSelection(r *pb.RangeRequest) *selection {
	s := &selection{RangeRequest: r, limit: all}
	s.choice = &api.Selection{
		MinModRevision: r.MinModRevision, MaxModRevision: r.MaxModRevision,
		MinCreateRevision: r.MinCreateRevision, MaxCreateRevision: r.MaxCreateRevision,
	}
	if !s.byKey() {
		s.choice.SortBy, s.choice.Descending = new(sortTargets[r.SortTarget]), r.SortOrder == pb.RangeRequest_DESCEND
	}
	if r.Limit > 0 {
		s.limit = int(min(r.Limit, all))
	}
	return s
}

func (s *selection) span() keys.Span { return spanOf(s.Key, s.RangeEnd) }

func (s *selection) filters() bool {
	return s.MinModRevision != 0 || s.MaxModRevision != 0 || s.MinCreateRevision != 0 || s.MaxCreateRevision != 0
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

// discards reports whether a plain scan would bring keys that are not in the response.
func (s *selection) discards() bool { return s.needs() == all && (s.filters() || !s.byKey()) }

// scanAtOnce is scan, but has the holder choose the keys, and answer with all of them.
func (s *selection) scanAtOnce(span keys.Span) *api.Scan {
	scan := s.scan(span)
	scan.Selection = &api.Selection{}
	if s.discards() {
		scan.Selection = s.choice
		if s.limit < all {
			scan.MaxKeys = uint32(s.limit) + 1
		}
	}
	return scan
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
		} else if batch.Passes(s.choice, kv) {
			s.keep(detach(kv))
		}
	}
}

func (s *selection) keep(kv *api.KeyValue) {
	s.kept, s.size = append(s.kept, kv), s.size+listedSize(kv)
}

// detach copies a key, which would otherwise keep its whole page in memory.
func detach(kv *api.KeyValue) *api.KeyValue { return proto.CloneOf(kv) }

func listedSize(kv *api.KeyValue) int { return kv.SizeVT() + batch.ListingBytes }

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

var sortTargets = map[pb.RangeRequest_SortTarget]api.Target{
	pb.RangeRequest_VALUE:   api.Target_TARGET_VALUE,
	pb.RangeRequest_VERSION: api.Target_TARGET_VERSION,
	pb.RangeRequest_CREATE:  api.Target_TARGET_CREATE_REVISION,
	pb.RangeRequest_MOD:     api.Target_TARGET_MOD_REVISION,
}

// sort has nothing to do for an order by key, in which the span was read.
func (s *selection) sort() {
	if !s.sorted {
		batch.Sort(s.choice, s.kept)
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
