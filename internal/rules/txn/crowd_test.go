package txn

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// crowdMember draws a commuting part with one or two items, so that a clash has a single cause.
func crowdMember(dice *rand.Rand) *footprint {
	key := func() []byte { return []byte([]string{"g}a", "g}a1", "g}b"}[dice.IntN(3)]) }
	number := func() *int64 {
		return []*int64{nil, nil, nil, new(dice.Int64N(9) - 4), new(int64(math.MaxInt64 - 2))}[dice.IntN(5)]
	}
	b := new(api.Batch)
	for range 1 + dice.IntN(2) {
		fields := 1 + dice.Uint32N(2)
		switch dice.IntN(5) {
		case 0:
			b.Conditions = append(b.Conditions, &api.Condition{Key: key(), Target: api.Target(dice.IntN(5)), Number: dice.Int64N(2), Field: dice.Uint32N(fields), Fields: fields})
		case 1:
			put := &api.Put{Key: key()}
			if dice.IntN(2) == 0 {
				put.KeySplices = []*api.Splice{{Offset: 3}}
			}
			b.ThenOps = append(b.ThenOps, &api.Op{Op: &api.Op_Put{Put: put}})
		default:
			add := &api.Add{Key: key(), Delta: dice.Int64N(5) - 2, Field: dice.Uint32N(fields), Fields: fields, Min: number(), Max: number(), RaiseTo: number()}
			b.ThenOps = append(b.ThenOps, &api.Op{Op: &api.Op_Add{Add: add}})
		}
	}
	return footprintOf(&api.Part{Batch: b, Commuting: true})
}

func someRecord(dice *rand.Rand) batch.Record {
	values := []string{"", "text", fmt.Sprint(dice.IntN(9) - 4), fmt.Sprint(dice.IntN(9)-4, dice.IntN(9)-4), fmt.Sprint(int64(math.MaxInt64 - 3))}
	if value := values[dice.IntN(len(values))]; value != "" {
		return batch.Record{Value: []byte(value), Version: 1}
	}
	return batch.Record{}
}

// oneRecord is a view in which every key has that record.
type oneRecord struct {
	batch.View
	batch.Record
}

func (v oneRecord) Get([]byte) (batch.Record, error) { return v.Record, nil }

// mayChange compares a write with each part.
func mayChange(open []*Record, key []byte, was, now batch.Record) bool {
	return !slices.ContainsFunc(open, func(r *Record) bool {
		f := r.footprint
		return f.putsFixed(key) || slices.ContainsFunc(naming(f.tests, key), func(test *api.Condition) bool { return seesChange(test, was, now) }) ||
			slices.ContainsFunc(naming(f.sums, key), func(s *sum) bool {
				before, _ := s.in(was)
				after, readable := s.in(now)
				return !readable || after != before && !escrowAt(open, s.field).holdsFrom(after)
			})
	})
}

// BenchmarkOvertaking is a post's check against the debits that are open in its account.
func BenchmarkOvertaking(b *testing.B) {
	for _, parts := range []int{4, 100, 2000} {
		var table Table
		group, key := []byte("g}"), []byte("g}balance")
		for n := range parts {
			id := fmt.Appendf(nil, "g}id/%d", n)
			r := &Record{Group: group, Standing: Prepared, footprint: footprintOf(&api.Part{Commuting: true, Batch: &api.Batch{
				Conditions: []*api.Condition{{Key: id}},
				ThenOps:    []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Key: id}}}, {Op: &api.Op_Add{Add: &api.Add{Key: key, Delta: -5, Min: new(int64(0))}}}},
			}})}
			r.ID[0], r.ID[1] = byte(n), byte(n>>8)
			table.Put(r)
		}
		was, now := oneRecord{Record: batch.Record{Value: []byte("1000000"), Version: 1}}, batch.Record{Value: []byte("999999"), Version: 2}
		b.Run(fmt.Sprint(parts), func(b *testing.B) {
			for b.Loop() {
				if may, _ := table.MayOvertake(group, was, func(yield func([]byte, batch.Record) bool) { yield(key, now) }); !may {
					b.Fatal("it may not overtake")
				}
			}
		})
	}
}

func TestACrowdAgreesWithComparingEachPart(t *testing.T) {
	admitted := 0
	for seed := range uint64(100_000) {
		dice, c := rand.New(rand.NewPCG(seed, 0)), newCrowd()
		exists := func(key []byte) bool { return len(key) == 3 }
		var open []*Record
		for range 1 + dice.IntN(8) {
			if len(open) > 1 && dice.IntN(2) == 0 {
				i := dice.IntN(len(open))
				c.change(open[i].footprint, -1)
				open = slices.Delete(open, i, i+1)
				continue
			}
			open = append(open, &Record{footprint: crowdMember(dice)})
			c.change(open[len(open)-1].footprint, 1)
		}
		f := crowdMember(dice)
		want := slices.ContainsFunc(open, func(r *Record) bool { return f.disturbs(r.footprint, exists) || r.footprint.disturbs(f, exists) })
		if got := c.disturbs(f, exists); got != want {
			t.Fatalf("seed %d: the crowd says %v of a conflict", seed, got)
		}
		for _, s := range f.sums {
			if value := dice.Int64N(9) - 4; c.admits(s, value) {
				if admitted++; !escrowAt(open, s.field).admits(s, value) {
					t.Fatalf("seed %d: the crowd admits a sum that escrow does not", seed)
				}
			}
		}
		key, was, now := []byte([]string{"g}a", "g}a1", "g}b"}[dice.IntN(3)]), someRecord(dice), someRecord(dice)
		for _, summary := range []*crowd{c, nil} {
			table := Table{open: map[string][]*Record{"g}": open}, crowds: map[string]*crowd{"g}": summary}}
			got, _ := table.MayOvertake([]byte("g}"), oneRecord{Record: was}, func(yield func([]byte, batch.Record) bool) { yield(key, now) })
			if got != mayChange(open, key, was, now) {
				t.Fatalf("seed %d: with the crowd %v, whether a write may overtake is %v", seed, summary, got)
			}
		}
		for _, r := range open {
			c.change(r.footprint, -1)
		}
		if len(c.keys)+len(c.spliced)+len(c.fields) > 0 {
			t.Fatalf("seed %d: a crowd with no parts has %+v", seed, c)
		}
	}
	if admitted == 0 {
		t.Error("the crowd admitted nothing")
	}
}

func TestACrowdHasExactlyTheOpenParts(t *testing.T) {
	var table Table
	dice, group := rand.New(rand.NewPCG(1, 0)), []byte("g}")
	for n := range 20_000 {
		// The number of open parts swells and shrinks, through zero and through crowdedFrom.
		if open := table.OpenIn(group); len(open) > 0 && dice.IntN(10) < 3+5*(n/200%2) {
			table.Apply(&Decision{Drop: []*Record{open[dice.IntN(len(open))]}})
			continue
		}
		r := &Record{Group: group, Standing: Prepared, footprint: &footprint{puts: []*api.Put{{Key: fmt.Appendf(nil, "g}%d", n)}}}}
		r.ID[0], r.ID[1] = byte(n), byte(n>>8)
		table.Put(r)
		c, open := table.crowds[string(group)], table.OpenIn(group)
		if c == nil && len(open) < crowdedFrom {
			continue
		}
		if c == nil || len(c.keys) != len(open) || slices.ContainsFunc(open, func(r *Record) bool { return !c.disturbs(r.footprint, nil) }) {
			t.Fatalf("at step %d, with %d open parts, the crowd is %+v", n, len(open), c)
		}
	}
	if table.Apply(&Decision{Drop: slices.Clone(table.OpenIn(group))}); len(table.crowds) > 0 {
		t.Error("a crowd outlasts its parts")
	}
}

// disturbs reports whether running f could change what other tests or puts, or leave a value
// that other cannot add to. Bounds are left to escrow.
func (f *footprint) disturbs(other *footprint, exists func(key []byte) bool) bool {
	for _, put := range f.puts {
		if other.exposedTo(put) {
			return true
		}
	}
	for _, s := range f.sums {
		for _, test := range other.tests {
			if s.key == string(test.Key) && s.alters(test, exists) {
				return true
			}
		}
		for _, theirs := range other.sums {
			if s.count != theirs.count && s.key == theirs.key {
				return true
			}
		}
	}
	return false
}

// exposedTo reports whether put may write a key that f tests, adds to, or puts under a fixed name.
func (f *footprint) exposedTo(put *api.Put) bool {
	return slices.ContainsFunc(f.tests, func(test *api.Condition) bool { return batch.MayWrite(put, test.Key) }) ||
		slices.ContainsFunc(f.sums, func(s *sum) bool { return batch.MayWrite(put, s.adds[0].Key) }) ||
		slices.ContainsFunc(f.puts, func(own *api.Put) bool { return len(own.KeySplices) == 0 && batch.MayWrite(put, own.Key) })
}

// largePart records 1,000 IDs of its own.
func largePart(n int) *Record {
	b := new(api.Batch)
	for i := range 1000 {
		key := fmt.Appendf(nil, "g}%04d-%04d", n, i)
		b.Conditions, b.ThenOps = append(b.Conditions, &api.Condition{Key: key}), append(b.ThenOps, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: key}}})
	}
	return &Record{footprint: footprintOf(&api.Part{Batch: b, Commuting: true})}
}

// Comparing each key with each takes hundreds of times as long as making the parts did.
func TestFindingARivalAmongLargePartsCostsAboutTheirSize(t *testing.T) {
	began := time.Now()
	var open []*Record
	for n := range 200 {
		open = append(open, largePart(n))
	}
	limit, least := 10*time.Since(began), time.Hour
	for try := 0; try < 5 && least > limit; try++ {
		began = time.Now()
		if rivals, err := new(stepper).conflicts(largePart(7), open); err != nil || !slices.Equal(rivals, open[7:8]) {
			t.Fatalf("it found %d rivals, %v", len(rivals), err)
		}
		least = min(least, time.Since(began))
	}
	if least > limit {
		t.Errorf("it took %v, and the limit is %v", least, limit)
	}
}
