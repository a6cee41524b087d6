package ranges

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// EpochSpan says that some keys have reached a recovery epoch. Once true, that stays true.
type EpochSpan struct {
	Space api.Space
	Span  keys.Span
	Epoch RecoveryEpoch
}

// EpochSpan returns what d shows of its keys' epoch. d must have been committed.
func (d *Descriptor) EpochSpan() EpochSpan { return EpochSpan{d.Space, d.Span, d.RecoveryEpoch()} }

// Proto returns e as it is sent and stored. The two share their keys.
func (e EpochSpan) Proto() *api.EpochSpan {
	return &api.EpochSpan{Space: e.Space, Start: e.Span.Start, End: e.Span.End, Epoch: uint64(e.Epoch)}
}

// EpochSpanFromProto is the inverse of Proto. The two share their keys.
func EpochSpanFromProto(p *api.EpochSpan) EpochSpan {
	return EpochSpan{p.GetSpace(), keys.Span{Start: p.GetStart(), End: p.GetEnd()}, RecoveryEpoch(p.GetEpoch())}
}

// Epochs has the highest recovery epoch that is known for each key. Two tables that have
// been told the same things, in any order, are equal. The zero table has every key in epoch
// zero. It is not safe for concurrent use.
type Epochs struct {
	// spans are in order and do not overlap. None has epoch zero, and two that touch differ in epoch.
	spans []EpochSpan
}

// Empty reports whether no override is known.
func (t *Epochs) Empty() bool { return len(t.spans) == 0 }

// All returns a copy of the spans whose epoch is not zero, in order.
func (t *Epochs) All() []EpochSpan { return slices.Clone(t.spans) }

// overlapping returns the bounds of the spans that share a key with the given one.
func (t *Epochs) overlapping(space api.Space, span keys.Span) (first, end int) {
	first = sort.Search(len(t.spans), func(i int) bool {
		e := &t.spans[i]
		return cmp.Or(cmp.Compare(e.Space, space), compareEnd(e.Span.End, span.Start)) > 0
	})
	for end = first; end < len(t.spans) && t.spans[end].Space == space && t.spans[end].Span.Overlaps(span); end++ {
	}
	return first, end
}

// compareEnd compares a span's end, which has no limit if it is empty, with a key.
func compareEnd(end, key []byte) int {
	if len(end) == 0 {
		return 1
	}
	return bytes.Compare(end, key)
}

// Highest returns the known span with the highest epoch among those that overlap span. Its
// epoch is zero if there is none.
func (t *Epochs) Highest(space api.Space, span keys.Span) (highest EpochSpan) {
	first, end := t.overlapping(space, span)
	for _, e := range t.spans[first:end] {
		if e.Epoch > highest.Epoch {
			highest = e
		}
	}
	return highest
}

// Supersedes reports whether any of d's keys is known to be in a higher epoch than d's.
func (t *Epochs) Supersedes(d *Descriptor) bool {
	return t.Highest(d.Space, d.Span).Epoch > d.RecoveryEpoch()
}

// At returns the known span that has key, or with before the keys just below it. An empty key
// then stands for the end of the space. The span's epoch is zero if there is none.
func (t *Epochs) At(space api.Space, key []byte, before bool) EpochSpan {
	i := sort.Search(len(t.spans), func(i int) bool {
		if e := &t.spans[i]; e.Space == space {
			order := bytes.Compare(e.Span.Start, key)
			return (!before || len(key) > 0) && (order > 0 || before && order == 0)
		}
		return t.spans[i].Space > space
	}) - 1
	if i < 0 || t.spans[i].Space != space {
		return EpochSpan{}
	}
	if span := t.spans[i].Span; before && span.ContainsBefore(key) || !before && span.Contains(key) {
		return t.spans[i]
	}
	return EpochSpan{}
}

// Raise takes in news, and reports whether it has raised the epoch of any key. It keeps none of
// the news' memory.
func (t *Epochs) Raise(news EpochSpan) bool {
	if news.Epoch == 0 || !news.Span.Contains(news.Span.Start) {
		return false
	}
	first, end := t.overlapping(news.Space, news.Span)
	var pieces []EpochSpan
	raised := []keys.Span{news.Span.Clone()}
	for _, known := range t.spans[first:end] {
		if known.Epoch < news.Epoch {
			_, outside := known.Span.Cut(news.Span)
			for _, span := range outside {
				pieces = append(pieces, EpochSpan{known.Space, span.Clone(), known.Epoch})
			}
			continue
		}
		// The known spans are in order, so only the last of the raised ones can overlap this.
		_, outside := raised[len(raised)-1].Cut(known.Span)
		pieces, raised = append(pieces, known), append(raised[:len(raised)-1], outside...)
	}
	if len(raised) == 0 {
		return false
	}
	for _, span := range raised {
		pieces = append(pieces, EpochSpan{news.Space, span, news.Epoch})
	}
	slices.SortFunc(pieces, func(a, b EpochSpan) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	// The neighbours take part, since either may now touch a span of its own epoch.
	from, to := max(first-1, 0), min(end+1, len(t.spans))
	t.spans = slices.Replace(t.spans, from, to, joinTouching(slices.Concat(t.spans[from:first], pieces, t.spans[end:to]))...)
	return true
}

func joinTouching(spans []EpochSpan) (joined []EpochSpan) {
	for _, e := range spans {
		if n := len(joined) - 1; n >= 0 && joined[n].Space == e.Space && joined[n].Epoch == e.Epoch && bytes.Equal(joined[n].Span.End, e.Span.Start) {
			joined[n].Span.End = e.Span.End
		} else {
			joined = append(joined, e)
		}
	}
	return joined
}
