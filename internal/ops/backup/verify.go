package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// Verified is a backup whose every byte has been read and found right.
type Verified struct {
	*Manifest
	// dir has no symbolic link in it, since one such as "latest" may come to name another backup.
	dir string
	// seals has one for each of Pieces.
	seals []seal
}

// Verify reads all of the backup in dir, and checks that a cluster can be made from it. Unless
// ctx has ended, its error is ErrUnusable.
func Verify(ctx context.Context, dir string, parallel int, progress *Progress) (*Verified, error) {
	v, err := verify(ctx, dir, parallel, progress)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return v, err
}

func verify(ctx context.Context, dir string, parallel int, progress *Progress) (*Verified, error) {
	// If this fails, loadManifest says why.
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		dir = resolved
	}
	m, err := loadManifest(dir)
	if err != nil {
		return nil, err
	}
	layout := m.Layout()
	if err := cmp.Or(layout.Check(), admin.CheckInit(layout.Proto())); err != nil {
		return nil, err
	}
	v, unpaced := &Verified{m, dir, make([]seal, len(m.Pieces))}, newMeter(0, progress)
	err = spread(ctx, parallel, len(m.Pieces), progress, func(ctx context.Context, _, i int) error {
		return m.Pieces[i].read(ctx, dir, v.seals[i].record, unpaced, func(*api.KeyValue) error { return nil })
	})
	if err != nil {
		return nil, err
	}
	return v, nil
}

func (p Piece) span() keys.Span { return keys.Span{Start: p.Start, End: p.End} }

// read shows visit the piece's keys, as state.ReadExport does, from blocks that have passed inspect.
func (p Piece) read(ctx context.Context, dir string, inspect inspector, meter meter, visit func(*api.KeyValue) error) error {
	f, err := os.Open(dataPath(dir, p.File))
	if err != nil {
		return err
	}
	defer f.Close()
	found, err := decodePiece(ctx, newBlockReader(io.NewSectionReader(f, p.Offset, p.Bytes), inspect), p.Compressed, meter, visit)
	found.File, found.Offset = p.File, p.Offset
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%s is cut short or damaged, in range %v", f.Name(), p.span())
	case errors.Is(err, state.ErrCorrupt) || errors.Is(err, state.ErrFormat) || errors.Is(err, errChanged):
		return fmt.Errorf("%s, in range %v: %w", f.Name(), p.span(), err)
	case err == nil && !reflect.DeepEqual(found, p):
		return fmt.Errorf("%s does not have the manifest's copy of range %v: is it from another backup?", f.Name(), p.span())
	}
	return err
}
