// Package directory maps keys to range descriptors. Its entries are hints: the
// truth is in each range, whose holder publishes it here after a change. Lease
// moves never write to it.
//
// It keeps answering while its own ranges are down, from the replicas themselves.
package directory

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

const (
	// An entry is filed under its range's end, so that one forward scan from any key
	// starts with that key's range. A range that has merged another deletes the
	// entry of its old end.
	byEnd = system.Directory + "end/"
	// lastEntry sorts just after them, and is for the range with no end.
	lastEntry = system.Directory + "end0"

	generationSize = 8
	// mergedAhead is how far past its page a read looks for a range that has merged the last ones.
	mergedAhead = 4

	// MaxBoundary is the longest key at which a user range may split. The key of its
	// entry, and the key just after that, must be within the limit on keys.
	MaxBoundary = batch.MaxBoundary
	_           = uint(batch.MaxKeyBytes - len(byEnd) - 1 - MaxBoundary)
)

func entryKey(end []byte) []byte {
	if len(end) == 0 {
		return []byte(lastEntry)
	}
	return append([]byte(byEnd), end...)
}

// generationPrefix opens an entry's value, so that a condition can compare
// generations as bytes.
func generationPrefix(d *ranges.Descriptor) []byte {
	return binary.BigEndian.AppendUint64(nil, d.Generation)
}

func entry(d *ranges.Descriptor) (key, value []byte) {
	return entryKey(d.Span.End), append(generationPrefix(d), replica.EncodeDescriptor(d)...)
}

func decodeEntry(value []byte) (*ranges.Descriptor, error) {
	if len(value) < generationSize {
		return nil, fmt.Errorf("directory entry %q is too short", value)
	}
	return replica.DecodeDescriptor(value[generationSize:])
}

// Seed writes the entry for a user range of a new cluster.
func Seed(seed system.Seed, d *ranges.Descriptor) { seed(entry(d)) }

// readPage returns the entries from the one that should have key. Between a split
// and its publication they can overlap or leave a gap.
func readPage(ctx context.Context, do system.Do, at position, limit int) ([]*ranges.Descriptor, error) {
	// No range starts between a long key and its first MaxBoundary bytes.
	if len(at.key) > MaxBoundary {
		at = position{key: at.key[:MaxBoundary]}
	}
	span := keys.Span{Start: entryKey(keys.Next(at.key)), End: keys.Next([]byte(lastEntry))}
	if at.before {
		span.Start = entryKey(at.key)
	}
	kvs, err := do.Scan(ctx, span, limit+mergedAhead)
	if err != nil {
		return nil, fmt.Errorf("reading the directory: %w", err)
	}
	return decodeEntries(kvs)
}

// withoutMerged drops the entries that end inside a later one which has merged them. Such
// an entry is there until that range deletes it, or for good if its publication came late.
func withoutMerged(page []*ranges.Descriptor) []*ranges.Descriptor {
	kept := page[:0]
	for _, d := range page {
		for len(kept) > 0 && d.Merged > kept[len(kept)-1].Generation && d.Span.Overlaps(kept[len(kept)-1].Span) {
			kept = kept[:len(kept)-1]
		}
		kept = append(kept, d)
	}
	return kept
}

// readBelow returns, in key order, some of the entries just before that of d.
func readBelow(ctx context.Context, do system.Do, d *ranges.Descriptor, limit int) ([]*ranges.Descriptor, error) {
	scan := &api.Scan{Start: []byte(byEnd), End: entryKey(d.Span.End), Reverse: true, MaxKeys: uint32(limit)}
	result, err := do.Batch(ctx, &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Scan{Scan: scan}}}})
	if err != nil {
		return nil, fmt.Errorf("reading the directory: %w", err)
	}
	slices.Reverse(result.Results[0].Kvs)
	return decodeEntries(result.Results[0].Kvs)
}

func decodeEntries(kvs []*api.KeyValue) (page []*ranges.Descriptor, err error) {
	page = make([]*ranges.Descriptor, len(kvs))
	for i, kv := range kvs {
		if page[i], err = decodeEntry(kv.Value); err != nil {
			return nil, err
		}
	}
	return withoutMerged(page), nil
}

// publish stores d unless the directory has it, or something newer.
func publish(ctx context.Context, do system.Do, d *ranges.Descriptor) error {
	if len(d.Span.End) > MaxBoundary {
		// An earlier version made this split, whose entry would not fit. Locate asks the replicas.
		return nil
	}
	key, value := entry(d)
	stored, err := do.Get(ctx, key)
	if err != nil || slices.Compare(stored, generationPrefix(d)) > 0 {
		return err
	}
	_, err = do.Batch(ctx, &api.Batch{
		Conditions: system.If(key, api.Comparison_COMPARISON_GREATER, generationPrefix(d)),
		ElseOps:    []*api.Op{system.Put(key, value)},
	})
	return err
}
