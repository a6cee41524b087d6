package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/cut"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/cuts"
)

const (
	// maxExports bounds a node's exports, each of which takes a few MiB of memory.
	maxExports = 64
	// pinsPerPage keeps an answer under the limit on a message, with the longest keys.
	pinsPerPage = 2048
)

// wait calls start, and returns what that reports. The store always reports, and soon.
func wait[T any](start func(done func(T, error))) (value T, err error) {
	reported := make(chan struct{})
	start(func(v T, e error) {
		value, err = v, e
		close(reported)
	})
	<-reported
	return value, coded(err)
}

func (s *Service) session(ctx context.Context, epoch uint64) (*session, error) {
	if err := rpc.CheckCluster(ctx, s.node.Cluster); err != nil {
		return nil, err
	}
	return s.sessions.find(cut.Epoch(epoch))
}

// Identify answers from the store's loop, so it takes as long as Hold will.
func (s *Service) Identify(ctx context.Context, req *api.IdentifyRequest) (*api.IdentifyResponse, error) {
	if err := rpc.CheckCluster(ctx, s.node.Cluster); err != nil {
		return nil, err
	}
	return wait(func(done func(*api.IdentifyResponse, error)) {
		server := s.node.Store.Server
		members, now := s.newMembers(req), server.Timestamps.Read(server.Now())
		s.node.Store.Cuts.Identify(func(p cut.Process, latest cut.Epoch, err error) {
			done(&api.IdentifyResponse{NodeId: uint32(p.Node), Process: uint64(p.Process), Epoch: uint64(latest), Members: members, Timestamp: int64(now)}, err)
		})
	})
}

// newMembers returns the members unless the caller has them. With every node listing every
// node, a round's answers would come to 24 MB at 1,000 nodes, and take longer to read than it may last.
func (s *Service) newMembers(req *api.IdentifyRequest) map[uint32]string {
	if req.GetWithoutMembers() {
		return nil
	}
	if members := s.members(); digestOfMembers(members) != req.GetMembersDigest() {
		return members
	}
	return nil
}

// digestOfMembers does not depend on their order.
func digestOfMembers(members map[uint32]string) (sum uint64) {
	for id, addr := range members {
		hash := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, id), addr...))
		sum += binary.BigEndian.Uint64(hash[:])
	}
	return sum
}

// Hold begins a session.
func (s *Service) Hold(ctx context.Context, req *api.HoldRequest) (*api.HoldResponse, error) {
	if err := rpc.CheckCluster(ctx, s.node.Cluster); err != nil {
		return nil, err
	}
	named, epoch := cut.Process{Node: ranges.NodeID(req.NodeId), Process: ranges.ProcessID(req.Process)}, cut.Epoch(req.Epoch)
	c, err := wait(func(done func(*cuts.Cut, error)) { s.node.Store.Cuts.Hold(named, epoch, done) })
	if err != nil {
		return nil, err
	}
	if started := s.sessions.start(s.node, epoch, c, req.BytesPerSecond); ctx.Err() != nil {
		started.end(errFinished) // The command has given this cut up, and its Release may have come first.
	}
	return &api.HoldResponse{}, nil
}

// Resume confirms that it ended the hold.
func (s *Service) Resume(ctx context.Context, req *api.ResumeRequest) (*api.ResumeResponse, error) {
	found, err := s.session(ctx, req.Epoch)
	if err != nil {
		return nil, err
	}
	return wait(func(done func(*api.ResumeResponse, error)) {
		found.Resume(func(err error) { done(&api.ResumeResponse{}, err) })
	})
}

// ListPins also keeps the session open.
func (s *Service) ListPins(ctx context.Context, req *api.ListPinsRequest) (*api.ListPinsResponse, error) {
	found, err := s.session(ctx, req.Epoch)
	if err != nil {
		return nil, err
	}
	found.silence.Reset(pinLife)
	pins, resp := found.Pins(), &api.ListPinsResponse{}
	pins = pins[min(int(req.Skip), len(pins)):]
	for _, p := range pins[:min(len(pins), pinsPerPage)] {
		resp.Pins = append(resp.Pins, &api.PinnedRange{
			RangeId: uint64(p.Desc.ID), Start: p.Desc.Span.Start, End: p.Desc.Span.End, Index: p.Index, Timestamp: int64(p.Time),
			HolderNodeId: uint32(p.LastHolder.Node), HolderProcess: uint64(p.LastHolder.Process),
		})
	}
	return resp, nil
}

// ListUnmarked lets the command name the ranges that are down, with no need of the directory.
func (s *Service) ListUnmarked(ctx context.Context, req *api.ListUnmarkedRequest) (*api.ListUnmarkedResponse, error) {
	found, err := s.session(ctx, req.Epoch)
	if err != nil {
		return nil, err
	}
	unmarked, err := wait(found.Unmarked)
	resp := &api.ListUnmarkedResponse{}
	for _, desc := range unmarked {
		resp.Ranges = append(resp.Ranges, desc.Proto())
	}
	return resp, err
}

// Release ends the session.
func (s *Service) Release(ctx context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	found, err := s.session(ctx, req.Epoch)
	switch {
	case err == nil:
		found.end(errFinished)
	case status.Code(err) != codes.NotFound:
		return nil, err
	}
	return &api.ReleaseResponse{}, nil
}

// Export compresses a pinned range, at the session's pace.
func (s *Service) Export(req *api.ExportRequest, stream api.Backup_ExportServer) error {
	// After most codes those commands would ask again for minutes.
	if err := s.refuseOldCommand(stream.Context(), codes.NotFound); err != nil {
		return err
	}
	return s.readPin(stream.Context(), req, func(pin *cuts.Pin, write func(io.Writer) error) error {
		idsBefore, err := pin.IDsBefore()
		if err != nil {
			return err
		}
		return compress(exportWriter{stream, idsBefore}, write)
	})
}

// Checksum lets the command check another node's export against this node's pin.
func (s *Service) Checksum(req *api.ExportRequest, stream api.Backup_ChecksumServer) error {
	return s.readPin(stream.Context(), req, func(_ *cuts.Pin, write func(io.Writer) error) error {
		w := &checksumWriter{stream: stream}
		if err := write(w); err != nil {
			return err
		}
		return stream.Send(&api.ChecksumResponse{Done: true, Checksum: state.ExportChecksum(w.tail), Size: w.size})
	})
}

// readPin gives send a function that writes the range's export at the session's pace.
func (s *Service) readPin(ctx context.Context, req *api.ExportRequest, send func(pin *cuts.Pin, write func(io.Writer) error) error) error {
	found, err := s.session(ctx, req.Epoch)
	if err != nil {
		return err
	}
	pin := found.Pin(ranges.ID(req.RangeId))
	if pin == nil {
		return status.Errorf(codes.NotFound, "the node has no pin of range %d", req.RangeId)
	}
	if !s.exports.TryAcquire(1) {
		return status.Errorf(codes.ResourceExhausted, "the node is at its limit of %d exports", maxExports)
	}
	defer s.exports.Release(1)
	err = send(pin, func(to io.Writer) error {
		_, err := pin.WriteTo(pacedWriter{ctx, found.pace, s.node.Store.Server.Admission().NewPacer().Writer(ctx, to)})
		return err
	})
	switch {
	case errors.Is(err, state.ErrReleased):
		return status.Error(codes.NotFound, err.Error())
	case state.IsDamage(err):
		return status.Error(codes.DataLoss, err.Error())
	}
	return coded(err)
}

// checksumWriter keeps the end of an export, and tells the command that more has been read.
type checksumWriter struct {
	stream api.Backup_ChecksumServer
	size   int64
	tail   [crc32.Size]byte
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	joined := slices.Concat(w.tail[:], data[max(len(data)-len(w.tail), 0):])
	copy(w.tail[:], joined[len(joined)-len(w.tail):])
	return len(data), w.stream.Send(&api.ChecksumResponse{})
}

type exportWriter struct {
	stream    api.Backup_ExportServer
	idsBefore clock.Wall
}

// Write need not copy data, since Send has encoded it when it returns.
func (w exportWriter) Write(data []byte) (int, error) {
	if err := w.stream.Send(&api.ExportResponse{Data: data, IdsBeforeUnixNanos: int64(w.idsBefore)}); err != nil {
		return 0, err
	}
	return len(data), nil
}

type pacedWriter struct {
	ctx  context.Context
	pace *rate.Limiter
	to   io.Writer
}

func (w pacedWriter) Write(data []byte) (written int, err error) {
	for part := range slices.Chunk(data, burstBytes) {
		if err := w.pace.WaitN(w.ctx, len(part)); err != nil {
			return written, err
		}
		n, err := w.to.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
