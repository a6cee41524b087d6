package backup

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// WithPartsInPieces returns a copy of the backup in dir, as it would be if the ranges had had the given records.
func WithPartsInPieces(t *testing.T, dir string, parts []*txn.Record) string {
	ctx, check, to := t.Context(), sketch{t: t}.check, t.TempDir()
	m, err := loadManifest(ctx, storeAt(t, dir))
	check(err)
	for i, p := range m.Pieces {
		engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
		check(err)
		w, st := engine.NewWriter(), &replica.State{Desc: &ranges.Descriptor{Span: p.span()}, Revision: p.Revision, Importing: true}
		check(p.read(ctx, storeAt(t, dir), new(seal).record, newMeter(0, new(Progress)), func(kv *api.KeyValue) error {
			w.Put(api.Space_SPACE_USER, kv.Key, kv.Value, kv.ModRevision)
			return nil
		}))
		for _, r := range parts {
			if p.span().Contains(r.Group) {
				out, err := engine.NewEvaluator(st).ImportPart(r, 1)
				check(err)
				w.Store(out.Command.Data)
				st.Parts++
			}
		}
		var frame bytes.Buffer
		check(errors.Join(w.Commit(), compress(&frame, func(to io.Writer) error {
			_, err := engine.Export(st).WriteTo(to)
			return err
		}), engine.Close(), storeAt(t, to).Put(ctx, dataName(i), frame.Bytes())))
		m.Pieces[i], err = decodePiece(ctx, &frame, true, newMeter(0, new(Progress)), func(*api.KeyValue) error { return nil })
		check(err)
		m.Pieces[i].File = i
	}
	check(m.save(ctx, storeAt(t, to)))
	return to
}
