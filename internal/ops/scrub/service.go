package scrub

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const (
	// orderedRate, in bytes a second, is for a scrub that an operator waits for. It is the rate
	// of snapshots, and covers 427 GB in two hours.
	orderedRate = 64_000_000
	// callBytes is about how much one call checks, so that the caller sees progress each second.
	callBytes = orderedRate / 2
)

// chosen keeps the range with the given ID, or all if that is zero.
func chosen(all []*ranges.Descriptor, id uint64) []*ranges.Descriptor {
	return slices.DeleteFunc(all, func(desc *ranges.Descriptor) bool { return id != 0 && desc.ID != ranges.ID(id) })
}

func (s *Scrubber) tablesOf(rangeID uint64) ([]state.Table, error) {
	if rangeID == 0 {
		return s.cfg.Engine.Tables(nil)
	}
	if replicas := chosen(s.cfg.Replicas(), rangeID); len(replicas) > 0 {
		return s.cfg.Engine.Tables(replicas[0])
	}
	return nil, nil
}

// Inventory implements api.ScrubServer.
func (s *Scrubber) Inventory(_ context.Context, req *api.InventoryRequest) (*api.InventoryResponse, error) {
	tables, err := s.tablesOf(req.RangeId)
	resp := &api.InventoryResponse{NodeId: uint32(s.cfg.Node), TableBytes: totalBytes(tables)}
	if len(tables) > 0 {
		resp.LastTable = tables[len(tables)-1].Number
	}
	for _, desc := range chosen(s.cfg.Replicas(), req.RangeId) {
		resp.Replicas = append(resp.Replicas, uint64(desc.ID))
	}
	for _, desc := range chosen(s.cfg.Held(), req.RangeId) {
		resp.Held = append(resp.Held, uint64(desc.ID))
	}
	return resp, err
}

// CheckTables implements api.ScrubServer.
func (s *Scrubber) CheckTables(ctx context.Context, req *api.CheckTablesRequest) (*api.CheckTablesResponse, error) {
	tables, err := s.tablesOf(req.RangeId)
	if err != nil {
		return nil, err
	}
	resp := new(api.CheckTablesResponse)
	if req.After == 0 {
		bad, err := s.cfg.Engine.CheckManifest(ctx)
		if err != nil {
			return nil, err
		}
		if bad {
			resp.BadBlocks++
		}
	}
	for _, t := range between(tables, req.After, req.Last) {
		bad, err := s.checkTable(ctx, t, s.ordered)
		if err != nil {
			return nil, err
		}
		resp.Through, resp.Bytes, resp.BadBlocks = t.Number, resp.Bytes+t.Bytes, resp.BadBlocks+uint32(bad)
		// Damage is reported at once, since it may be about to make the node reopen its state.
		if resp.Bytes >= callBytes || bad > 0 {
			return resp, nil
		}
	}
	resp.Through = req.Last
	return resp, nil
}

// CompareRange implements api.ScrubServer.
func (s *Scrubber) CompareRange(ctx context.Context, req *api.CompareRangeRequest) (*api.CompareRangeResponse, error) {
	if req.RangeId == 0 {
		return nil, status.Error(codes.InvalidArgument, "name a range")
	}
	outcome, err := s.compare(ctx, ranges.ID(req.RangeId))
	if err != nil {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	return outcome, nil
}
