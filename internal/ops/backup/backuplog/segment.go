package backuplog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// A segment is one file of the log. It starts with magic, and the length and CRC-32C of its Header,
// which follows as JSON. Then come its records in order of their keys, in blocks that are each
// compressed with Zstandard. So a restore of some keys reads only the blocks that have those.
const (
	magic       = "leasekeeper log 1\n"
	prefixBytes = int64(len(magic) + 8)
	// blockBytes is where a block ends, after the record that passes it.
	blockBytes = 256 << 10
	// maxPartBytes bounds a header and a block. The largest record has a little over 1 MiB.
	maxPartBytes = 16 << 20
	// firstRead is enough for the header of most segments.
	firstRead = 32 << 10
)

// ErrDamaged means that a segment is not as it was written.
var ErrDamaged = objects.ErrDamaged

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// These fail only on a bad option.
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxPartBytes), zstd.WithDecoderConcurrency(0))
		return d
	})
)

// Mark is a point in a feed. Every change that is stamped up to its Time has been delivered.
type Mark struct {
	Cursor string          `json:"cursor"`
	Time   clock.Timestamp `json:"timestamp"`
	// UnixMilli is when that was, by the clock of the machine that saved it. It falls only after a gap in the log.
	UnixMilli int64 `json:"unix_milli"`
	// Doubt is how many milliseconds before UnixMilli it may really have been.
	Doubt int64 `json:"doubt,omitempty"`
}

// Place says where a segment belongs, so that it is not taken for another.
type Place struct {
	Backup string `json:"backup"`
	Shard  int    `json:"shard"`
	Number int64  `json:"number"`
}

// Header describes a segment, which has what a feed delivered since the segment before it.
type Header struct {
	Place
	// Mark is the feed's latest. The segment may also have changes that are stamped after it.
	Mark
	// Previous is the cursor of the segment before it, and is empty if the feed started anew.
	Previous string  `json:"previous,omitempty"`
	Blocks   []Block `json:"blocks,omitempty"`
	// Revoked is how many certificates the backup has listed as revoked, so that the loss of their list shows.
	Revoked int64 `json:"revoked,omitempty"`
	// Reaches means that each block has its Reach. The command of release 0.4 notes none, even once ranges merge.
	Reaches bool `json:"reaches,omitempty"`

	// blocksAt is the offset of the first block.
	blocksAt int64
}

// Block describes some of a segment's records, as they are stored.
type Block struct {
	FirstKey []byte `json:"first"`
	LastKey  []byte `json:"last"`
	Bytes    int64  `json:"bytes"`
	Checksum uint32 `json:"checksum"`
	// Reach covers its deleted spans, if any of them goes past LastKey.
	Reach *keys.Span `json:"reach,omitempty"`
}

// overlaps reports whether one of the segment's blocks may have a record about a key in span.
func (h *Header) overlaps(b Block, span keys.Span) bool {
	if !h.Reaches {
		return span.Overlaps(keys.Span{Start: b.FirstKey})
	}
	return span.Overlaps(keys.Span{Start: b.FirstKey, End: keys.Next(b.LastKey)}) || b.Reach != nil && span.Overlaps(*b.Reach)
}

// reachOf takes records that are in order.
func reachOf(records []Record) (reach *keys.Span) {
	beyond := keys.Span{Start: keys.Next(records[len(records)-1].Key)}
	for _, r := range records {
		if r.Overlaps(beyond) {
			reach, beyond.Start = &keys.Span{Start: records[0].Key, End: r.Data}, r.Data
			if len(r.Data) == 0 {
				break
			}
		}
	}
	return reach
}

// Encode returns a segment. It sorts records, and fills in the header's blocks.
func Encode(h Header, records []Record) ([]byte, error) {
	slices.SortFunc(records, func(a, b Record) int { return bytes.Compare(a.Key, b.Key) })
	var body, plain []byte
	first := 0
	for i, r := range records {
		if plain = r.appendTo(plain); len(plain) < blockBytes && i+1 < len(records) {
			continue
		}
		start := len(body)
		body = encoder().EncodeAll(plain, body)
		h.Blocks = append(h.Blocks, Block{records[first].Key, r.Key, int64(len(body) - start), crc32.Checksum(body[start:], castagnoli), reachOf(records[first : i+1])})
		plain, first = plain[:0], i+1
	}
	h.Reaches = true
	header, err := json.Marshal(h)
	prefix := binary.BigEndian.AppendUint32([]byte(magic), uint32(len(header)))
	return slices.Concat(binary.BigEndian.AppendUint32(prefix, crc32.Checksum(header, castagnoli)), header, body), err
}

// Name returns the name of a segment in its shard's folder. Names sort as their numbers do.
func Name(number int64) string { return fmt.Sprintf("%012d", number) }

// ReadHeader reads the start of the segment that belongs in the given place.
func ReadHeader(ctx context.Context, folder objects.Store, place Place) (*Header, error) {
	name := Name(place.Number)
	h, err := decodeHeader(func(length int64) ([]byte, error) {
		r, err := folder.Open(ctx, name, 0, length)
		if err != nil {
			return nil, err
		}
		defer r.Close()
		return io.ReadAll(r)
	})
	if err == nil && h.Place != place {
		err = fmt.Errorf("%w: it is segment %d of shard %d of backup %q", ErrDamaged, h.Number, h.Shard, h.Backup)
	}
	if err != nil {
		return nil, inFile(folder.Path(name), err)
	}
	return h, nil
}

// decodeHeader takes a function that returns up to so many of the segment's first bytes.
func decodeHeader(readFirst func(length int64) ([]byte, error)) (*Header, error) {
	start, err := readFirst(firstRead)
	if err != nil {
		return nil, err
	}
	if int64(len(start)) < prefixBytes || !bytes.HasPrefix(start, []byte(magic)) {
		return nil, fmt.Errorf("%w, or a later version wrote it", ErrDamaged)
	}
	length, sum := binary.BigEndian.Uint32(start[len(magic):]), binary.BigEndian.Uint32(start[len(magic)+4:])
	h := &Header{blocksAt: prefixBytes + int64(length)}
	if h.blocksAt > firstRead && length <= maxPartBytes {
		if start, err = readFirst(h.blocksAt); err != nil {
			return nil, err
		}
	}
	text := start[prefixBytes:min(h.blocksAt, int64(len(start)))]
	if len(text) != int(length) || crc32.Checksum(text, castagnoli) != sum || json.Unmarshal(text, h) != nil {
		return nil, ErrDamaged
	}
	if slices.ContainsFunc(h.Blocks, func(b Block) bool { return b.Bytes <= 0 || b.Bytes > maxPartBytes }) {
		return nil, ErrDamaged
	}
	return h, nil
}

// Read shows visit the segment's records that overlap span. Each lasts until visit returns.
func (h *Header) Read(ctx context.Context, folder objects.Store, span keys.Span, visit func(Record) error) error {
	wanted, offset, length := h.Blocks, h.blocksAt, int64(0)
	for ; len(wanted) > 0 && !h.overlaps(wanted[0], span); wanted = wanted[1:] {
		offset += wanted[0].Bytes
	}
	for len(wanted) > 0 && !h.overlaps(wanted[len(wanted)-1], span) {
		wanted = wanted[:len(wanted)-1]
	}
	for _, b := range wanted {
		length += b.Bytes
	}
	r, err := folder.Open(ctx, Name(h.Number), offset, length)
	if err != nil {
		return err
	}
	defer r.Close()
	return inFile(folder.Path(Name(h.Number)), readBlocks(r, wanted, func(r Record) error {
		if !r.Overlaps(span) {
			return nil
		}
		return visit(r)
	}))
}

func readBlocks(from io.Reader, blocks []Block, visit func(Record) error) (err error) {
	var stored, plain []byte
	for _, b := range blocks {
		stored = slices.Grow(stored[:0], int(b.Bytes))[:b.Bytes]
		switch _, err := io.ReadFull(from, stored); {
		case errors.As(err, new(*fs.PathError)):
			return err
		case err != nil || crc32.Checksum(stored, castagnoli) != b.Checksum:
			return fmt.Errorf("%w: %w", ErrDamaged, cmp.Or(err, errors.New("a block has the wrong checksum")))
		}
		if plain, err = decoder().DecodeAll(stored, plain[:0]); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if err := eachRecord(plain, visit); err != nil {
			return err
		}
	}
	return nil
}

// inFile names the file in a report of damage. The store's own errors name it already.
func inFile(path string, err error) error {
	if errors.Is(err, ErrDamaged) && !errors.As(err, new(*fs.PathError)) {
		return fmt.Errorf("%s: the file %w", path, err)
	}
	return err
}
