package keys

import (
	"reflect"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Every set of spans over five bounds is checked against a list of which keys it has.
func TestASetHasExactlyItsKeys(t *testing.T) {
	bounds := []string{"", "b", "c", "d", "e", ""}
	samples := []string{"a", "b", "c", "d", "e"}
	span := func(from, to int) Span { return Span{[]byte(bounds[from]), []byte(bounds[to])} }
	setOf := func(bits int) *Set {
		var set *Set
		for i := range samples {
			if bits>>i&1 == 1 {
				set = set.With(span(i, i+1))
			}
		}
		return set
	}
	for bits := range 1 << len(samples) {
		set := setOf(bits)
		for i, key := range samples {
			if _, found := set.Find([]byte(key)); found != (bits>>i&1 == 1) {
				t.Errorf("%v: finding %q gave %v", set.Spans(), key, found)
			}
		}
		for other := range 1 << len(samples) {
			if got := set.Minus(setOf(other)); !reflect.DeepEqual(got, setOf(bits&^other)) {
				t.Errorf("%v minus %v gave %v", set.Spans(), setOf(other).Spans(), got.Spans())
			}
		}
		for from := range samples {
			for to := from + 1; to <= len(samples); to++ {
				s, mask := span(from, to), 1<<to-1<<from
				got, want := []*Set{set.With(s), set.Within(s), set.Without(s)}, []*Set{setOf(bits | mask), setOf(bits & mask), setOf(bits &^ mask)}
				if !reflect.DeepEqual(got, want) || len(set.Overlapping(s)) != len(want[1].Spans()) {
					t.Errorf("%v and %v: with, within and without gave %v, %v and %v", set.Spans(), s, got[0].Spans(), got[1].Spans(), got[2].Spans())
				}
			}
		}
	}
	if set := NewSet(span(2, 2), span(3, 1)); set != nil {
		t.Errorf("empty spans made %v", set.Spans())
	}
}

func FuzzReadSet(f *testing.F) {
	f.Add(NewSet(Span{End: []byte("a")}, Span{Start: []byte("b")}).Append(nil))
	f.Add([]byte{2, 1, 'a', 0, 1, 'b', 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		set := ReadSet(&r)
		if r.Err() != nil {
			return
		}
		again := wire.NewReader(set.Append(nil))
		if got := ReadSet(&again); again.Err() != nil || !got.Equal(set) {
			t.Errorf("%v came back as %v, %v", set.Spans(), got.Spans(), again.Err())
		}
	})
}
