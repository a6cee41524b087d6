package rows

import (
	"math/rand/v2"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestAFinderAgreesWithAMap(t *testing.T) {
	for seed := range uint64(50) {
		random, want := rand.New(rand.NewPCG(seed, 0)), map[ranges.ID]*int{}
		ids := []ranges.ID{0}
		for range seed * 4 {
			ids = append(ids, ranges.ID(random.Uint32()))
		}
		var f Finder[int]
		for step := range 1000 {
			if id := ids[random.IntN(len(ids))]; random.IntN(2) == 0 {
				want[id] = new(step)
				f.Put(id, want[id])
			} else {
				delete(want, id)
				f.Delete(id)
			}
			for _, id := range ids {
				if f.Prefetch(id); f.Get(id) != want[id] || f.Len() != len(want) {
					t.Fatalf("seed %d, step %d: range %d has %p of %d values, want %p of %d", seed, step, id, f.Get(id), f.Len(), want[id], len(want))
				}
			}
		}
	}
}
