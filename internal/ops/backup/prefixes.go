package backup

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

// keysUnder returns every key if there are no prefixes.
func keysUnder(prefixes [][]byte) *keys.Set {
	spans := make([]keys.Span, max(len(prefixes), 1))
	for i, prefix := range prefixes {
		spans[i] = keys.Prefix(prefix)
	}
	return keys.NewSet(spans...)
}

// Edges returns the keys at which ranges must end, for a backup to take the prefixes and nothing else.
func Edges(prefixes [][]byte) (edges [][]byte) {
	for _, span := range keysUnder(prefixes).Spans() {
		edges = append(edges, span.Start, span.End)
	}
	return slices.DeleteFunc(edges, func(edge []byte) bool { return len(edge) == 0 })
}

// spansOfAny returns those of the spans that have some of the wanted keys.
func spansOfAny(spans []keys.Span, wanted *keys.Set) []keys.Span {
	return slices.DeleteFunc(spans, func(span keys.Span) bool { return len(wanted.Overlapping(span)) == 0 })
}

// leaveOutOthers drops the marks of the other keys, and lists as missing whatever then has none. down names some of that.
func (in *instant) leaveOutOthers(wanted *keys.Set, down []Gap) error {
	in.marks = slices.DeleteFunc(in.marks, func(m *mark) bool { return len(wanted.Overlapping(m.span)) == 0 })
	for _, m := range in.marks {
		if !wanted.Overlapping(m.span)[0].Covers(m.span) {
			return fmt.Errorf("range %d %v also has keys that were not asked for", m.id, m.span)
		}
	}
	gaps, err := tile(in.marks)
	in.missing = nil
	for _, span := range gaps {
		gap := Gap{Start: span.Start, End: span.End}
		for _, named := range down {
			if span.Overlaps(named.span()) {
				gap.Ranges = append(gap.Ranges, named.Ranges...)
			}
		}
		in.missing = append(in.missing, gap)
	}
	return err
}

// Down returns the gaps that have keys which the backup was to take.
func (m *Manifest) Down() []Gap {
	wanted := keysUnder(m.Prefixes)
	return slices.DeleteFunc(slices.Clone(m.Missing), func(gap Gap) bool { return len(wanted.Overlapping(gap.span())) == 0 })
}

// Confined returns the prefixes of the backup's keys that the cluster keeps only in certain regions.
func (m *Manifest) Confined() (prefixes [][]byte) {
	for _, p := range m.Policies {
		if p.Only {
			prefixes = append(prefixes, p.Prefix)
		}
	}
	return prefixes
}
