package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// errPinsLost means that the instant can no longer be copied, but that a later one might be.
var errPinsLost = errors.New("no node can send its pinned copy")

// copyAll returns a piece for each of the instant's marks, once they are all durable.
func (in *instant) copyAll(ctx context.Context, set *fileSet, meter meter) (_ []Piece, err error) {
	files := make([]*dataFile, min(in.opts.parallel(len(in.sources)), len(in.marks)))
	for worker := range files {
		if files[worker], err = set.create(); err != nil {
			return nil, err
		}
	}
	pieces := make([]Piece, len(in.marks))
	err = spread(rpc.ForCluster(ctx, in.id), len(files), len(pieces), meter.progress, func(ctx context.Context, worker, i int) (err error) {
		if files[worker], err = set.withRoom(files[worker]); err != nil {
			return err
		}
		m, to := in.marks[i], files[worker]
		if pieces[i], err = in.copyRange(ctx, m, to, meter); err != nil {
			return fmt.Errorf("copying range %d %v: %w", m.id, m.span, err)
		}
		to.end += pieces[i].Bytes
		return nil
	})
	if err != nil {
		return nil, err
	}
	var commits errgroup.Group
	for _, f := range files {
		commits.Go(f.writer.Commit)
	}
	return pieces, commits.Wait()
}

// copyRange tries the mark's sources until one has sent all of it, and another has confirmed that.
func (in *instant) copyRange(ctx context.Context, m *mark, to *dataFile, meter meter) (Piece, error) {
	for {
		var piece Piece
		from, err := in.trySources(ctx, m, nil, func(s *source) (size int64, err error) {
			piece, err = in.fetch(ctx, s, m, to, meter)
			return piece.Size, err
		})
		if err != nil {
			return Piece{}, err
		}
		if err := in.confirm(ctx, m, from, piece); !errors.Is(err, errDiffers) {
			return piece, err
		}
	}
}

// trySources calls attempt with the mark's sources, but for those in except, and returns the
// first with which it succeeds. Its error wraps errPinsLost if none is left, or none has
// succeeded for too long.
func (in *instant) trySources(ctx context.Context, m *mark, except []*source, attempt func(*source) (size int64, err error)) (*source, error) {
	failure := errDiffers
	for failing := time.Duration(0); failing < in.opts.Patience; {
		s := in.pick(m, except)
		if s == nil {
			break
		}
		began := time.Now()
		size, err := attempt(s)
		in.finish(s, m, size, err)
		if _, local := errors.AsType[*fs.PathError](err); err == nil || local || ctx.Err() != nil {
			return s, cmp.Or(ctx.Err(), err)
		}
		failure = s.failure(err)
		system.Pause(ctx, roundPause)
		// A long export that broke was not failing all that time, and a busy node is not failing.
		if status.Code(err) != codes.ResourceExhausted {
			failing += min(time.Since(began), in.opts.Timeout)
		}
	}
	return nil, fmt.Errorf("%w: %w", errPinsLost, failure)
}

// pick returns the least busy of the mark's sources, or nil if it has none left. Those
// that have lately failed come last.
func (in *instant) pick(m *mark, except []*source) *source {
	in.mu.Lock()
	defer in.mu.Unlock()
	left := m.sourcesBut(except)
	if len(left) == 0 {
		return nil
	}
	forgiven := time.Now().Add(-shunFor)
	shunned := func(s *source) time.Duration { return max(s.failedAt.Sub(forgiven), 0) }
	s := slices.MinFunc(left, func(a, b *source) int {
		return cmp.Or(cmp.Compare(shunned(a), shunned(b)), cmp.Compare(a.busy, b.busy), cmp.Compare(a.copied, b.copied))
	})
	s.busy++
	return s
}

// finish records how an attempt that pick began has ended.
func (in *instant) finish(s *source, m *mark, size int64, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	s.busy, s.copied = s.busy-1, s.copied+size
	switch status.Code(err) {
	case codes.OK, codes.ResourceExhausted:
	case codes.NotFound, codes.DataLoss:
		m.sources = m.sourcesBut([]*source{s})
		m.needsSecond = m.needsSecond || status.Code(err) == codes.NotFound
		fallthrough
	default:
		s.failedAt = time.Now()
	}
}

// fetch writes the range at the end of the file, and checks it on the way.
func (in *instant) fetch(ctx context.Context, s *source, m *mark, to *dataFile, meter meter) (Piece, error) {
	if err := to.dropUnfinished(); err != nil {
		return Piece{}, err
	}
	var parts []*txn.Record
	piece, idsBefore, err := in.export(ctx, s, m, to, meter, func(kv *api.KeyValue) error {
		if len(in.opts.Prefixes) == 0 {
			return nil
		}
		return collectPart(&parts, kv)
	})
	if err != nil {
		return Piece{}, err
	}
	piece.File, piece.Offset, piece.Time = to.number, to.end, m.time
	in.mu.Lock()
	defer in.mu.Unlock()
	in.idsBefore, in.parts = max(in.idsBefore, idsBefore), append(in.parts, parts...)
	return piece, nil
}

// export copies a range's export to a writer, and shows visit its items.
func (in *instant) export(ctx context.Context, s *source, m *mark, to io.Writer, meter meter, visit func(*api.KeyValue) error) (piece Piece, idsBefore int64, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &exportReader{timeout: in.opts.Timeout}
	r.silence = time.AfterFunc(r.timeout, func() { cancel(status.Errorf(codes.DeadlineExceeded, "silent for %v", r.timeout)) })
	defer r.silence.Stop()

	if r.stream, err = s.Export(ctx, &api.ExportRequest{Epoch: uint64(in.epoch), RangeId: uint64(m.id)}); err == nil {
		piece, err = decodePiece(ctx, io.TeeReader(r, to), true, meter, visit)
	}
	switch _, local := errors.AsType[*fs.PathError](err); {
	case local:
		return Piece{}, 0, err
	case err != nil:
		return Piece{}, 0, cmp.Or(context.Cause(ctx), err)
	case !bytes.Equal(piece.Start, m.span.Start) || !bytes.Equal(piece.End, m.span.End):
		return Piece{}, 0, status.Errorf(codes.DataLoss, "it sent %v", piece.span())
	}
	return piece, r.idsBefore, nil
}

// exportReader runs its timer only while it waits for the node.
type exportReader struct {
	stream    api.Backup_ExportClient
	silence   *time.Timer
	timeout   time.Duration
	rest      []byte
	idsBefore int64
}

func (r *exportReader) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		r.silence.Reset(r.timeout)
		resp, err := r.stream.Recv()
		r.silence.Stop()
		if err != nil {
			return 0, err
		}
		r.rest, r.idsBefore = resp.Data, resp.IdsBeforeUnixNanos
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
