package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func (c *changes) sortedByComparing() []change {
	return slices.SortedStableFunc(slices.Values(c.list), func(x, y change) int { return bytes.Compare(c.key(x), c.key(y)) })
}

func TestChangesAreSortedByKeyAndThenByAge(t *testing.T) {
	for seed := range uint64(300) {
		var c changes
		random := rand.New(rand.NewPCG(seed, 0))
		// Keys repeat, and are each other's prefixes.
		pieces := []string{"\x00", "\xff", "a", "ab", "east/{0000"}[:1+random.IntN(5)]
		for range random.IntN(600) {
			var key []byte
			for range random.IntN(7) {
				key = append(key, pieces[random.IntN(len(pieces))]...)
			}
			c.set(key, 1+random.IntN(2))[0] = byte(random.Uint32())
		}
		want := c.sortedByComparing()
		if c.sort(c.list, 0); !slices.Equal(c.list, want) {
			t.Fatalf("seed %d: the order is %v, want %v", seed, c.list, want)
		}
	}
}

func BenchmarkSortingTheChangesOfAThousandPosts(b *testing.B) {
	var c changes
	for range 1000 {
		account := rand.N(3000)
		for _, name := range []string{"balance", fmt.Sprintf("e/%012d", rand.N(100)), fmt.Sprintf("id/%016x", rand.Uint64())} {
			c.set(fmt.Appendf(nil, "u\x00east/{%08d}/%s", account, name), 100)
		}
	}
	unsorted := slices.Clone(c.list)
	c.spare = slices.Clone(c.list)
	b.Run("comparing", func(b *testing.B) {
		for b.Loop() {
			copy(c.list, unsorted)
			slices.SortFunc(c.list, func(x, y change) int { return bytes.Compare(c.key(x), c.key(y)) })
		}
	})
	b.Run("radix", func(b *testing.B) {
		for b.Loop() {
			copy(c.list, unsorted)
			c.sort(c.list, 0)
		}
	})
}
