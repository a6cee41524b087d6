package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/bootstrap"
	"tallybrook.example/leasekeeper/internal/disk"
	"tallybrook.example/leasekeeper/internal/state"
)

// Take backs the cluster up into dir, which must be new or empty. The backup is
// durable when it returns. If it fails, it removes the files that it made.
func Take(ctx context.Context, dir string, opts Options, progress *Progress) (m *Manifest, err error) {
	files, err := createFiles(dir, opts.Parallel)
	defer func() {
		for _, f := range files {
			_ = f.Close() // They have been synced, or are being removed.
			if err != nil {
				err = errors.Join(err, os.Remove(f.Name()))
			}
		}
	}()
	if err != nil {
		return nil, err
	}
	t := taker{newCluster(opts), newMeter(opts.BytesPerSecond, progress)}
	defer t.conns.Close()

	began := time.Now().UTC()
	about, err := t.describe(ctx)
	if err != nil {
		return nil, err
	}
	if about.Restoring {
		return nil, errors.New("the cluster holds only part of another backup: finish that restore first")
	}
	places, err := t.places(ctx)
	if err != nil {
		return nil, err
	}
	pieces := make([][]Piece, len(places))
	err = spread(ctx, opts.Parallel, len(places), progress, func(ctx context.Context, worker, i int) (err error) {
		pieces[i], err = t.copyPlace(ctx, places[i], files[worker])
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, f := range files {
		if err := errors.Join(f.Truncate(f.end), f.Sync()); err != nil {
			return nil, err
		}
	}
	if err := disk.SyncDir(vfs.Default, dir); err != nil {
		return nil, err
	}
	layout := bootstrap.LayoutFromProto(about.Placement)
	m = &Manifest{ID: rand.Text(), Cluster: t.id, Began: began, Policies: layout.Policies, Nearness: layout.Nearness, Pieces: slices.Concat(pieces...)}
	return m, m.save(dir)
}

// dataFile holds one worker's pieces, end to end.
type dataFile struct {
	*os.File
	number int
	// end is that of the last whole piece. An attempt that broke is written over.
	end int64
}

func createFiles(dir string, count int) (files []*dataFile, err error) {
	if err := disk.MakeDir(vfs.Default, dir); err != nil {
		return nil, err
	}
	if names, err := os.ReadDir(dir); err != nil {
		return nil, err
	} else if len(names) > 0 {
		return nil, fmt.Errorf("%s already has %q, and nothing is ever written over: choose a new or empty directory", dir, names[0].Name())
	}
	for number := range count {
		f, err := os.OpenFile(dataPath(dir, number), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return files, err
		}
		files = append(files, &dataFile{File: f, number: number})
	}
	return files, nil
}

type taker struct {
	*cluster
	meter meter
}

// copyPlace returns a piece for each range that the place has become.
func (t taker) copyPlace(ctx context.Context, p place, to *dataFile) (pieces []Piece, err error) {
	for start := p.span.Start; ; {
		var piece Piece
		err := t.try(ctx, t.near(ctx, p, start), func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
			piece, err = t.copyRange(ctx, api.NewBackupClient(conn), start, to)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("copying the range that starts at %q: %w", start, err)
		}
		pieces, start, to.end = append(pieces, piece), piece.End, to.end+piece.Bytes
		if len(start) == 0 || bytes.Equal(start, p.span.End) {
			return pieces, nil
		}
	}
}

// copyRange never continues an earlier attempt, whose instant is gone.
func (t taker) copyRange(ctx context.Context, from api.BackupClient, start []byte, to *dataFile) (Piece, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &exportReader{timeout: t.opts.Timeout}
	r.silence = time.AfterFunc(r.timeout, func() { cancel(status.Errorf(codes.DeadlineExceeded, "silent for %v", r.timeout)) })
	defer r.silence.Stop()

	piece, out := Piece{File: to.number, Offset: to.end}, io.NewOffsetWriter(to, to.end)
	var err error
	if r.stream, err = from.Export(ctx, &api.ExportRequest{Start: start}); err == nil {
		piece.Exported, err = state.ReadExport(io.TeeReader(meteredReader{t.meter, ctx, r}, out), func(*api.KeyValue) error { return nil })
	}
	if err != nil {
		return piece, cmp.Or(context.Cause(ctx), err)
	}
	piece.Bytes, err = out.Seek(0, io.SeekCurrent)
	return piece, err
}

// exportReader runs its timer only while it waits for the node.
type exportReader struct {
	stream  api.Backup_ExportClient
	silence *time.Timer
	timeout time.Duration
	rest    []byte
}

func (r *exportReader) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		r.silence.Reset(r.timeout)
		resp, err := r.stream.Recv()
		r.silence.Stop()
		if err != nil {
			return 0, err
		}
		r.rest = resp.Data
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
