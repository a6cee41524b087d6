package server

import (
	"bytes"
	"context"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// A range starts at a key that was stored, so its bounds are cut to a caller's rights wherever they leave a
// node. What is left is still true of the keys that it covers, which is all that a client routes by.

// locate returns a page that shows no bound outside the caller's rights.
func (s *Server) locate(ctx context.Context, who *auth.Caller, req *api.LocateRequest) (*api.LocateResponse, error) {
	if who.Rights == nil {
		return s.cfg.Locate(ctx, req)
	}
	around, granted := spanAround(who.Rights.Keys(), req.Key, req.Before && !req.Cached)
	if !granted {
		return s.locateHidden(ctx, around, req.Cached)
	}
	if req.Cached && !around.ContainsBefore(req.End) {
		req.End = around.End
	}
	page, err := s.cfg.Locate(ctx, req)
	if err != nil {
		return nil, err
	}
	shown := keys.NewSet(around)
	cut := &api.LocateResponse{Nodes: page.Nodes, Routes: cutRoutes(page.Routes, shown)}
	for _, located := range page.Ranges {
		if r := cutRange(located.Range, shown); r != nil {
			cut.Ranges = append(cut.Ranges, &api.LocatedRange{Range: r, Holder: located.Holder})
		}
	}
	return cut, nil
}

// locateHidden answers that one range, on this node, has all the keys between two of the caller's rights. A request for
// one of them then gets its refusal, and a client that loads every route gets past them. Any real route replaces this one.
func (s *Server) locateHidden(ctx context.Context, hidden keys.Span, cached bool) (*api.LocateResponse, error) {
	page, err := s.cfg.Locate(ctx, &api.LocateRequest{End: keys.Next(nil), Cached: true, Limit: 1})
	if err != nil || len(page.Nodes) == 0 {
		return new(api.LocateResponse), err
	}
	self := page.Nodes[0]
	node := ranges.NodeID(self.Id)
	desc := &ranges.Descriptor{Span: hidden, Generation: 1, Replicas: []ranges.Replica{{ID: 1, Node: node, Region: self.Region}}, NextReplica: 2}
	if cached {
		return &api.LocateResponse{Nodes: page.Nodes, Routes: routes.PageOf(desc, node).Encode()}, nil
	}
	return &api.LocateResponse{Nodes: page.Nodes[:1], Ranges: []*api.LocatedRange{{Range: desc.Proto(), Holder: self.Id}}}, nil
}

// spanAround returns the span of set that has key, or with before the keys just below it. If
// there is none, it returns the span between two of the set's.
func spanAround(set *keys.Set, key []byte, before bool) (_ keys.Span, inSet bool) {
	has := keys.Span.Contains
	if before {
		has = keys.Span.ContainsBefore
	}
	var between keys.Span
	for _, span := range set.Spans() {
		if has(span, key) {
			return span, true
		}
		if len(span.Start) > 0 && has(keys.Span{Start: between.Start, End: span.Start}, key) {
			between.End = span.Start
			break
		}
		between.Start = span.End
	}
	return between, false
}

// cutResponse hides the bounds in resp that are outside the caller's rights.
func cutResponse(who *auth.Caller, resp *api.Response) {
	if who.Rights == nil {
		return
	}
	shown := who.Rights.Keys()
	resp.Routes = cutRoutes(resp.Routes, shown)
	if resp.Error.GetRange() != nil {
		resp.Error.Range = cutRange(resp.Error.Range, shown)
	}
	if e := resp.EpochSpan; e != nil {
		resp.EpochSpan = nil
		if span, some := shown.Hull(keys.Span{Start: e.Start, End: e.End}); some {
			resp.EpochSpan = &api.EpochSpan{Space: e.Space, Start: span.Start, End: span.End, Epoch: e.Epoch}
		}
	}
}

// cutRange returns nil if none of the range's keys is shown.
func cutRange(r *api.Range, shown *keys.Set) *api.Range {
	span, some := shown.Hull(keys.Span{Start: r.GetStart(), End: r.GetEnd()})
	if !some {
		return nil
	}
	cut := &api.Range{Id: r.Id, Space: r.Space, Start: span.Start, End: span.End, Generation: r.Generation, Replicas: r.Replicas, NextReplicaId: r.NextReplicaId}
	for _, whole := range r.Recoveries {
		recovery := &api.RangeRecovery{Epoch: whole.Epoch, ParentEpoch: whole.ParentEpoch, Term: whole.Term, Index: whole.Index}
		for _, dropped := range whole.Dropped {
			if span, some := shown.Hull(keys.Span{Start: dropped.Start, End: dropped.End}); some {
				recovery.Dropped = append(recovery.Dropped, &api.KeySpan{Start: span.Start, End: span.End})
			}
		}
		cut.Recoveries = append(cut.Recoveries, recovery)
	}
	return cut
}

// cutRoutes takes an encoded page, of which every route has some key that is shown.
func cutRoutes(encoded []byte, shown *keys.Set) []byte {
	page, err := routes.Decode(encoded)
	if err != nil || len(page.Routes) == 0 {
		return nil
	}
	span, some := shown.Hull(keys.Span{Start: page.Routes[0].Start, End: page.End})
	if !some {
		return nil
	}
	if bytes.Equal(span.Start, page.Routes[0].Start) && bytes.Equal(span.End, page.End) {
		return encoded
	}
	page.Routes[0].Start, page.End = span.Start, span.End
	return page.Encode()
}
