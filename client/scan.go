package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"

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
// 4 MiB. A scan across ranges reads each at its own instant, and small ones several at once.
func (c *Client) Scan(ctx context.Context, span Span, opts ScanOptions) (Page, error) {
	if opts.MaxBytes <= 0 {
		opts.MaxBytes = pageBytes
	}
	var page Page
	for part, err := range c.parts(ctx, span, opts) {
		if err != nil {
			return Page{}, err
		}
		page = Page{
			KeyValues: append(page.KeyValues, part.KeyValues...), Rest: part.Rest,
			LeaseSequence: max(page.LeaseSequence, part.LeaseSequence), RecoveryEpoch: max(page.RecoveryEpoch, part.RecoveryEpoch),
		}
	}
	return page, nil
}

// All yields the keys of span up to the limits, if any, fetching them as it
// goes. It stops after yielding an error.
func (c *Client) All(ctx context.Context, span Span, opts ScanOptions) iter.Seq2[*KeyValue, error] {
	return func(yield func(*KeyValue, error) bool) {
		for part, err := range c.parts(ctx, span, opts) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, kv := range part.KeyValues {
				if !yield(kv, nil) {
					return
				}
			}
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
	size := sizeOf(kvs)
	spent := (o.MaxKeys > 0 && len(kvs) >= o.MaxKeys) || (o.MaxBytes > 0 && size >= o.MaxBytes)
	o.MaxKeys, o.MaxBytes = max(o.MaxKeys-len(kvs), 0), max(o.MaxBytes-size, 0)
	return spent
}

func sizeOf(kvs []*KeyValue) (size int) {
	for _, kv := range kvs {
		size += len(kv.Key) + len(kv.Value)
	}
	return size
}

// deletesAtOnce bounds the ranges in which one DeleteRange works. Each step may remove 10,000 keys.
const deletesAtOnce = 64

// DeleteRange removes the keys of span, and returns how many there were. Across ranges, or past
// 10,000 keys, it is not atomic, and it works in many ranges at once. If it fails after removing some,
// it counts those, and the error is a *PartialError.
func (c *Client) DeleteRange(ctx context.Context, span Span) (deleted int64, err error) {
	d, edges := c.deleteSteps(ctx, span, aheadAfter), cutter{client: c}
	for d.rest != nil && d.err == nil {
		pieces := edges.cut(ctx, *d.rest, deletesAtOnce)
		results := make([]deletion, len(pieces))
		var group sync.WaitGroup
		for i, piece := range pieces {
			group.Go(func() { results[i] = c.deleteSteps(ctx, piece, math.MaxInt) })
		}
		group.Wait()
		for i, result := range results {
			d.add(pieces[i], result)
		}
	}
	if d.err == nil {
		return d.keys, nil
	}
	if d.keys > 0 {
		d.err = &PartialError{Step: d.err}
	}
	return d.keys, fmt.Errorf("deleting from %q, after %d keys: %w", d.rest.Start, d.keys, d.err)
}

// deletion is how far the deleting of a span has come.
type deletion struct {
	keys int64
	// rest is nil once it has finished. Every key before it has been deleted.
	rest *Span
	err  error
}

// add takes the outcome of the next piece. No refusal may hide a step that may have happened.
func (d *deletion) add(piece Span, next deletion) {
	switch d.keys += next.keys; {
	case d.err == nil && next.err == nil:
		d.rest = d.rest.after(piece, false)
	case d.err == nil:
		d.rest.Start, d.err = next.rest.Start, next.err
	case errors.Is(next.err, ErrOutcomeUnknown):
		d.err = next.err
	}
}

func (c *Client) deleteSteps(ctx context.Context, span Span, steps int) deletion {
	d := deletion{rest: &span}
	for ; d.rest != nil && steps > 0; steps-- {
		var result *OpResult
		if result, d.err = c.one(ctx, DeleteRange(*d.rest)); d.err != nil {
			break
		}
		d.keys, d.rest = d.keys+result.Number, d.rest.rest(result.Resume, false)
	}
	return d
}
