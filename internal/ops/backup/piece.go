package backup

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// window bounds the memory of each compressor, and of each reader of a damaged frame.
const window = 1 << 20

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// With a concurrency of one neither starts a goroutine, so neither needs closing.
	// They fail only on a bad option.
	encoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window))
		return e
	}}
	decoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
		return d
	}}
)

// compress sends on whatever write writes, as one frame.
func compress(to io.Writer, write func(io.Writer) error) error {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	encoder.Reset(to)
	if err := write(encoder); err != nil {
		return err
	}
	return encoder.Close()
}

// tally counts and sums what is read through it, and remembers why that stopped.
type tally struct {
	from  io.Reader
	bytes int64
	sum   uint32
	err   error
}

func (t *tally) Read(p []byte) (int, error) {
	n, err := t.from.Read(p)
	t.bytes, t.sum = t.bytes+int64(n), crc32.Update(t.sum, castagnoli, p[:n])
	if !errors.Is(err, io.EOF) {
		t.err = err
	}
	return n, err
}

// decompressor tells a damaged frame from a failure to read one.
type decompressor struct {
	*zstd.Decoder
	stored *tally
}

func (d decompressor) Read(p []byte) (int, error) {
	n, err := d.Decoder.Read(p)
	switch {
	case d.stored.err != nil:
		return n, d.stored.err
	case err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return n, err
	}
	return n, fmt.Errorf("%w: %w", state.ErrCorrupt, err)
}

// decodePiece reads from to its end, shows visit each key as state.ReadExport does, and
// returns all of the piece but its place in a file.
func decodePiece(ctx context.Context, from io.Reader, compressed bool, meter meter, visit func(*api.KeyValue) error) (p Piece, err error) {
	stored := &tally{from: from}
	plain := &tally{from: stored}
	if compressed {
		decoder := decoders.Get().(*zstd.Decoder)
		defer decoders.Put(decoder)
		if err := decoder.Reset(stored); err != nil {
			return p, err
		}
		plain.from = decompressor{decoder, stored}
	}
	if p.Exported, err = state.ReadExport(meteredReader{meter, ctx, plain}, visit); err != nil {
		return p, err
	}
	switch extra, err := io.CopyN(io.Discard, plain, 1); {
	case extra > 0:
		return p, fmt.Errorf("%w: it goes on after its end", state.ErrCorrupt)
	case !errors.Is(err, io.EOF):
		return p, err
	}
	p.Bytes, p.Size = stored.bytes, plain.bytes
	if compressed {
		p.Compressed, p.StoredChecksum = true, stored.sum
	}
	return p, nil
}
