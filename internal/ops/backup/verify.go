package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// Verified is a backup whose every byte has been read and found right.
type Verified struct {
	*Manifest
	dir string
}

// Verify reads all of the backup in dir. Unless ctx has ended, its error is ErrUnusable.
func Verify(ctx context.Context, dir string, parallel int, progress *Progress) (*Verified, error) {
	m, err := loadManifest(dir)
	if err == nil {
		unpaced := newMeter(0, progress)
		err = spread(ctx, parallel, len(m.Pieces), progress, func(ctx context.Context, _, i int) error {
			return m.Pieces[i].read(ctx, dir, unpaced, func(*api.KeyValue) error { return nil })
		})
	}
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	if err != nil {
		return nil, err
	}
	return &Verified{m, dir}, nil
}

func (p Piece) span() keys.Span { return keys.Span{Start: p.Start, End: p.End} }

// read shows visit the piece's keys, as state.ReadExport does.
func (p Piece) read(ctx context.Context, dir string, meter meter, visit func(*api.KeyValue) error) error {
	f, err := os.Open(dataPath(dir, p.File))
	if err != nil {
		return err
	}
	defer f.Close()
	found, err := decodePiece(ctx, io.NewSectionReader(f, p.Offset, p.Bytes), p.Compressed, meter, visit)
	found.File, found.Offset = p.File, p.Offset
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%s is cut short or damaged, in range %v", f.Name(), p.span())
	case errors.Is(err, state.ErrCorrupt) || errors.Is(err, state.ErrFormat):
		return fmt.Errorf("%s, in range %v: %w", f.Name(), p.span(), err)
	case err == nil && !reflect.DeepEqual(found, p):
		return fmt.Errorf("%s does not have the manifest's copy of range %v: is it from another backup?", f.Name(), p.span())
	}
	return err
}
