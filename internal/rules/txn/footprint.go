package txn

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// footprint is what a commuting part relies on, and what it will change. Its lists are in key order.
type footprint struct {
	tests []*api.Condition
	puts  []*api.Put
	// spliced has those of the puts whose keys are spliced, in any order.
	spliced []*api.Put
	// sums has one entry for each field that the part adds to.
	sums []*sum
	// credit is isCredit of the part.
	credit bool
	// leg is set if the part is one. The lists are then empty until outlined, since most legs are alone in their groups.
	leg      *api.LedgerOp
	outlined sync.Once
}

// reach returns the footprint of a commuting part, with its lists.
func (r *Record) reach() *footprint {
	f := r.footprint
	if f.leg != nil {
		f.outlined.Do(func() { f.fill(account.Outline(f.leg)) })
	}
	return f
}

// isCredit reports whether p is a commuting part that lowers nothing, and so takes nothing that a debit needs.
func isCredit(p *api.Part) bool {
	if op := batch.LegOf(p); op != nil {
		return account.IsCredit(op.GetLeg())
	}
	return p.Commuting && !slices.ContainsFunc(p.Batch.ThenOps, func(op *api.Op) bool { return op.GetAdd().GetDelta() < 0 })
}

// footprintOf returns nil for a part that does not commute.
func footprintOf(p *api.Part) *footprint {
	if !p.Commuting {
		return nil
	}
	f := &footprint{credit: isCredit(p), leg: batch.LegOf(p)}
	if f.leg == nil {
		f.fill(p.Batch)
	}
	return f
}

func (f *footprint) fill(b *api.Batch) {
	f.tests = slices.Clone(b.Conditions)
	ops := b.ThenOps
	padded := make([]bool, len(ops))
	for _, op := range ops {
		if put := op.GetPut(); put != nil {
			if f.puts = append(f.puts, put); len(put.KeySplices) > 0 {
				f.spliced = append(f.spliced, put)
			}
			for _, s := range put.KeySplices {
				padded[s.Op] = padded[s.Op] || s.Width > 0
			}
		}
	}
	for i, op := range ops {
		add := op.GetAdd()
		if add == nil {
			continue
		}
		at := field{string(add.Key), int(add.Field), max(int(add.Fields), 1)}
		s := f.sumAt(at)
		if s == nil {
			s = newSum(at)
			place, _ := slices.BinarySearchFunc(f.sums, add.Key, compareKey)
			f.sums = slices.Insert(f.sums, place, s)
		}
		s.append(add, padded[i])
	}
	sortByKey(f.tests)
	sortByKey(f.puts)
}

// keyed is a condition, a put or a sum.
type keyed interface{ GetKey() []byte }

func (s *sum) GetKey() []byte { return s.adds[0].Key }

func compareKey[T keyed](item T, key []byte) int { return bytes.Compare(item.GetKey(), key) }

func sortByKey[T keyed](items []T) {
	slices.SortFunc(items, func(a, b T) int { return compareKey(a, b.GetKey()) })
}

// naming returns those of sorted whose key, as it was sent, is the given one.
func naming[T keyed](sorted []T, key []byte) []T {
	start, _ := slices.BinarySearchFunc(sorted, key, compareKey)
	end := start
	for end < len(sorted) && compareKey(sorted[end], key) == 0 {
		end++
	}
	return sorted[start:end]
}

func (f *footprint) sumAt(at field) *sum {
	for _, s := range naming(f.sums, []byte(at.key)) {
		if s.field == at {
			return s
		}
	}
	return nil
}

func (f *footprint) putsFixed(key []byte) bool {
	return slices.ContainsFunc(naming(f.puts, key), func(put *api.Put) bool { return len(put.KeySplices) == 0 })
}

// writingWhatIsRead returns those of a group's commuting parts that may write a key which ops read.
func writingWhatIsRead(open []*Record, ops []*api.Op) (writing []*Record) {
	for _, r := range open {
		if slices.ContainsFunc(ops, r.reach().changesRead) {
			writing = append(writing, r)
		}
	}
	return writing
}

// changesRead reports whether f may write a key that op, which only reads, may look at.
func (f *footprint) changesRead(op *api.Op) bool {
	if get := op.GetGet(); get != nil {
		return f.writes(get.Key)
	}
	if scan := op.GetScan(); scan != nil {
		return f.writesIn(keys.Span{Start: scan.Start, End: scan.End})
	}
	b := op.GetBatch()
	return slices.ContainsFunc(b.ThenOps, f.changesRead) || slices.ContainsFunc(b.ElseOps, f.changesRead) ||
		slices.ContainsFunc(b.Conditions, func(c *api.Condition) bool {
			return f.writes(c.Key) || len(c.End) > 0 && f.writesIn(keys.Span{Start: c.Key, End: c.End})
		})
}

func (f *footprint) writes(key []byte) bool {
	return len(naming(f.sums, key)) > 0 || f.putsFixed(key) ||
		slices.ContainsFunc(f.spliced, func(put *api.Put) bool { return batch.MayWrite(put, key) })
}

func (f *footprint) writesIn(span keys.Span) bool {
	return slices.ContainsFunc(f.sums, func(s *sum) bool { return span.Contains(s.adds[0].Key) }) ||
		slices.ContainsFunc(f.puts, func(put *api.Put) bool {
			if len(put.KeySplices) == 0 {
				return span.Contains(put.Key)
			}
			return span.Overlaps(keys.Prefix(put.Key[:put.KeySplices[0].Offset]))
		})
}

// alters reports whether s may change what a condition on the same key sees.
func (s *sum) alters(test *api.Condition, exists func(key []byte) bool) bool {
	switch {
	case test.Target == api.Target_TARGET_INTEGER:
		return max(int(test.Fields), 1) != s.count || int(test.Field) == s.position && s.changes()
	case testsExistence(test):
		return !exists(test.Key)
	}
	return true
}

// testsExistence reports whether test is the same for every record of a key that exists.
func testsExistence(test *api.Condition) bool {
	return test.Number == 0 && test.Target != api.Target_TARGET_INTEGER && test.Target != api.Target_TARGET_VALUE
}

// seesChange reports whether what test looks at differs between two records of its key.
func seesChange(test *api.Condition, was, now batch.Record) bool {
	switch {
	case test.Target == api.Target_TARGET_INTEGER:
		at := field{position: int(test.Field), count: max(int(test.Fields), 1)}
		before, _ := at.in(was)
		after, readable := at.in(now)
		return !readable || before != after
	case test.Target == api.Target_TARGET_VALUE:
		return was.Exists() != now.Exists() || !bytes.Equal(was.Value, now.Value)
	case testsExistence(test):
		return was.Exists() != now.Exists()
	}
	return true
}

// MayOvertake reports whether a batch may make the given writes over data while a group's
// commuting parts have yet to be resolved. It may unless one of those could then fail, or relies
// on something that it changes.
func (t *Table) MayOvertake(group []byte, data batch.View, writes iter.Seq2[[]byte, batch.Record]) (bool, error) {
	open, crowd := t.OpenIn(group), t.crowds[string(group)]
	for key, now := range writes {
		var use keyUse
		if crowd != nil {
			use = crowd.keys[string(key)]
		} else {
			use = useOf(open, key)
		}
		if use.unused() {
			continue
		}
		was, err := data.Get(key)
		if err != nil || use.puts > 0 || use.tests.some(func(test *api.Condition) bool { return seesChange(test, was, now) }) {
			return false, err
		}
		if use.sums.some(func(s *sum) bool {
			before, _ := s.in(was)
			after, readable := s.in(now)
			holds := after == before || crowd != nil && crowd.holdsFrom(s.field, after)
			return !readable || !holds && !escrowAt(open, s.field).holdsFrom(after)
		}) {
			return false, nil
		}
	}
	return true, nil
}
