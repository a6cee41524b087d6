package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"reflect"
	"slices"
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/storage/objects"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// Verified is a backup, of which every byte in one shard's share has been read and found right.
type Verified struct {
	*Manifest
	// Undecided has the share's open parts whose outcomes only the missing ranges know. Their groups count
	// as lost. If it is cleared, they are restored without those parts.
	Undecided []*txn.Record
	// LostRevocations means that a continuous backup once listed more certificates than Revoked has, or that its last list is damaged.
	LostRevocations bool

	store objects.Store
	shard Shard
	// share has the shard's pieces, and seals has one for each of those.
	share []Piece
	seals []seal
	// parts has the records of transactions in each of those pieces.
	parts [][]*txn.Record
	// votes are those of the manifest's poll.
	votes []*txn.Record
	// changes is nil, or has what a continuous backup's log does to each of those pieces.
	changes *backuplog.Overlay
	// counted is how many keys the share restores, and logBytes is the size of the log that changes came from.
	counted, logBytes atomic.Int64
}

// Size is as in Manifest, but includes any log. A shard then knows only its own share's keys.
func (v *Verified) Size() (count, stored int64) {
	if count, stored = v.Manifest.Size(); v.changes != nil {
		count = v.counted.Load()
	}
	return count, stored + v.logBytes.Load()
}

// Close removes any temporary files.
func (v *Verified) Close() error {
	if v.changes == nil {
		return nil
	}
	return v.changes.Close()
}

// read shows visit the keys that are to be restored in the range of the share's numbered piece.
func (v *Verified) read(ctx context.Context, i int, inspect inspector, meter meter, visit backuplog.Visitor) error {
	copied := func(visit backuplog.Visitor) error {
		return v.share[i].read(ctx, v.store, inspect, meter, visit)
	}
	if v.changes == nil {
		return copied(visit)
	}
	return v.changes.Apply(i, copied, visit)
}

// Verify reads the backup at location, or the share of opts.Shard, and checks that a cluster can be
// made from it. Unless ctx has ended, its error is ErrUnusable.
func Verify(ctx context.Context, location string, opts Options, progress *Progress) (*Verified, error) {
	store, err := opts.open(location)
	if err != nil {
		return nil, unusable(ctx, err)
	}
	v, err := verify(ctx, store, opts, progress)
	if errors.Is(err, errNoManifest) {
		if _, err := objects.Get(ctx, store, identityName); !errors.Is(err, fs.ErrNotExist) {
			return nil, unusable(ctx, cmp.Or(err, ErrContinuous))
		}
	}
	return v, unusable(ctx, err)
}

func unusable(ctx context.Context, err error) error {
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return err
}

func verify(ctx context.Context, store objects.Store, opts Options, progress *Progress) (*Verified, error) {
	v, err := openShare(ctx, store, opts.Shard)
	if err == nil {
		err = v.checkPieces(ctx, opts, newMeter(0, progress))
	}
	if err == nil {
		err = v.findUndecided(ctx, opts)
	}
	if err != nil {
		return nil, err
	}
	return v, nil
}

// openShare makes the checks that need no piece to be read. The caller must go on to checkPieces.
func openShare(ctx context.Context, store objects.Store, shard Shard) (*Verified, error) {
	m, err := loadManifest(ctx, store)
	if err != nil {
		return nil, err
	}
	layout := m.Layout()
	if err = cmp.Or(layout.Check(), admin.CheckInit(layout.Proto())); err == nil && shard.count() > 1 {
		// A shard must not create a cluster that another shard plainly cannot fill.
		err = m.checkFilesExist(ctx, store)
	}
	share := shard.share(m.Pieces)
	votes, failure := m.Poll.records()
	return &Verified{Manifest: m, store: store, shard: shard, share: share, seals: make([]seal, len(share)), parts: make([][]*txn.Record, len(share)), votes: votes}, cmp.Or(err, failure)
}

// checkFilesExist returns errMissing unless one listing has the manifest and all its data files.
func (m *Manifest) checkFilesExist(ctx context.Context, store objects.Store) error {
	needed := []string{manifestName}
	for _, p := range m.Pieces {
		needed = append(needed, dataName(p.File))
	}
	names, err := listNames(ctx, store)
	for _, name := range needed {
		if _, found := slices.BinarySearch(names, name); err == nil && !found {
			return fmt.Errorf("%s %w", store.Path(name), errMissing)
		}
	}
	return err
}

func (v *Verified) checkPieces(ctx context.Context, opts Options, meter meter) error {
	meter.progress.InLog.Store(false)
	return spread(ctx, cmp.Or(opts.Parallel, leastParallel), len(v.share), meter.progress, func(ctx context.Context, _, i int) error {
		var count int64
		defer func() { v.counted.Add(count) }()
		return v.read(ctx, i, v.seals[i].record, meter, func(kv *api.KeyValue) error {
			if len(kv.Key) > 0 {
				count++
			}
			return collectPart(&v.parts[i], kv)
		})
	})
}

// span returns the keys of a share that has any pieces. The spans of all the shards cover every key
// once, since a gap goes with the piece before it, or else with the first.
func (v *Verified) span() (span keys.Span) {
	first := slices.IndexFunc(v.Pieces, func(p Piece) bool { return bytes.Equal(p.Start, v.share[0].Start) })
	if first > 0 {
		span.Start = v.Pieces[first].Start
	}
	if next := first + len(v.share); next < len(v.Pieces) {
		span.End = v.Pieces[next].Start
	}
	return span
}

func (p Piece) span() keys.Span { return keys.Span{Start: p.Start, End: p.End} }

// read shows visit the piece's keys, as state.ReadExport does, from blocks that have passed inspect.
func (p Piece) read(ctx context.Context, store objects.Store, inspect inspector, meter meter, visit func(*api.KeyValue) error) error {
	path := store.Path(dataName(p.File))
	f, err := store.Open(ctx, dataName(p.File), p.Offset, p.Bytes)
	if err != nil {
		return err
	}
	defer f.Close()
	found, err := decodePiece(ctx, newBlockReader(f, p.Bytes, inspect), p.Compressed, meter, visit)
	found.File, found.Offset, found.Time = p.File, p.Offset, p.Time
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%s is cut short or damaged, in range %v", path, p.span())
	case errors.Is(err, state.ErrCorrupt) || errors.Is(err, state.ErrFormat) || errors.Is(err, errChanged):
		return fmt.Errorf("%s, in range %v: %w", path, p.span(), err)
	case err == nil && !reflect.DeepEqual(found, p):
		return fmt.Errorf("%s does not have the manifest's copy of range %v: is it from another backup?", path, p.span())
	}
	return err
}
