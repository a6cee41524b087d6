package client

import (
	"context"
	"fmt"
	"iter"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Span is the keys from Start up to, and not including, End. An empty End means
// that there is no upper bound, so the zero Span is every key.
type Span struct{ Start, End string }

// Prefix returns the span of the keys that start with prefix.
func Prefix(prefix string) Span {
	return Span{Start: prefix, End: string(keys.Prefix([]byte(prefix)).End)}
}

// rest returns what is left of s after an operation stopped at resume.
func (s Span) rest(resume []byte, reverse bool) *Span {
	switch {
	case len(resume) == 0:
		return nil
	case reverse:
		return &Span{Start: s.Start, End: string(resume)}
	}
	return &Span{Start: string(resume), End: s.End}
}

// ScanOptions orders and limits a scan.
type ScanOptions struct {
	// Reverse starts with the last key.
	Reverse bool
	// MaxKeys is the most keys to return. Zero is no limit.
	MaxKeys int
	// MaxBytes stops the scan once its keys and values add up to this much.
	MaxBytes int
	// KeysOnly leaves out the values.
	KeysOnly bool
	// Overtake is Batch.Overtake for the requests of Client.Scan and Client.All.
	Overtake bool
}

// pageBytes is Client.Scan's MaxBytes when the caller sets none.
const pageBytes = 4 << 20

// Page is the result of Client.Scan.
type Page struct {
	KeyValues []*KeyValue
	// Rest is the span to scan for the next page, or nil after the last.
	Rest *Span
	// LeaseSequence and RecoveryEpoch are the highest under which any of its ranges was read. See Result.
	LeaseSequence, RecoveryEpoch uint64
}

// Scan reads span until it ends or a limit is reached. MaxBytes defaults to
// 4 MiB. A scan across ranges reads each at its own instant.
func (c *Client) Scan(ctx context.Context, span Span, opts ScanOptions) (Page, error) {
	if opts.MaxBytes <= 0 {
		opts.MaxBytes = pageBytes
	}
	page := Page{Rest: &span}
	for page.Rest != nil {
		part, err := c.scanOnce(ctx, *page.Rest, opts)
		if err != nil {
			return Page{}, err
		}
		page = Page{
			KeyValues: append(page.KeyValues, part.KeyValues...), Rest: part.Rest,
			LeaseSequence: max(page.LeaseSequence, part.LeaseSequence), RecoveryEpoch: max(page.RecoveryEpoch, part.RecoveryEpoch),
		}
		if opts.spend(part.KeyValues) {
			break
		}
	}
	return page, nil
}

// All yields the keys of span up to the limits, if any, fetching them as it
// goes. It stops after yielding an error.
func (c *Client) All(ctx context.Context, span Span, opts ScanOptions) iter.Seq2[*KeyValue, error] {
	return func(yield func(*KeyValue, error) bool) {
		left := opts
		for rest := &span; rest != nil; {
			part, err := c.scanOnce(ctx, *rest, left)
			if err != nil {
				yield(nil, err)
				return
			}
			spent := left.spend(part.KeyValues)
			for _, kv := range part.KeyValues {
				if !yield(kv, nil) {
					return
				}
			}
			if spent {
				return
			}
			rest = part.Rest
		}
	}
}

// scanOnce reads no further than the end of one range.
func (c *Client) scanOnce(ctx context.Context, span Span, opts ScanOptions) (Page, error) {
	result, err := c.Do(ctx, Batch{Then: []Op{Scan(span, opts)}, Overtake: opts.Overtake})
	if err != nil {
		return Page{}, err
	}
	found := result.Ops[0]
	return Page{KeyValues: found.Kvs, Rest: span.rest(found.Resume, opts.Reverse), LeaseSequence: result.LeaseSequence, RecoveryEpoch: result.RecoveryEpoch}, nil
}

// spend takes kvs off the limits that are set, and reports whether one has run out.
func (o *ScanOptions) spend(kvs []*KeyValue) bool {
	size := 0
	for _, kv := range kvs {
		size += len(kv.Key) + len(kv.Value)
	}
	spent := (o.MaxKeys > 0 && len(kvs) >= o.MaxKeys) || (o.MaxBytes > 0 && size >= o.MaxBytes)
	o.MaxKeys, o.MaxBytes = max(o.MaxKeys-len(kvs), 0), max(o.MaxBytes-size, 0)
	return spent
}

// DeleteRange removes the keys of span, and returns how many there were. Across
// ranges, or past 10,000 keys, it is not atomic. If it fails after removing some,
// it counts those, and the error is a *PartialError.
func (c *Client) DeleteRange(ctx context.Context, span Span) (deleted int64, err error) {
	for rest := &span; rest != nil; {
		result, err := c.one(ctx, DeleteRange(*rest))
		if err != nil {
			if deleted > 0 {
				err = &PartialError{Step: err}
			}
			return deleted, fmt.Errorf("deleting from %q, after %d keys: %w", rest.Start, deleted, err)
		}
		deleted += result.Number
		rest = rest.rest(result.Resume, false)
	}
	return deleted, nil
}
