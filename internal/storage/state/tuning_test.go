package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func TestRequestIDsDoNotPileUpSublevels(t *testing.T) {
	const buckets, flushesInEach = 10, 3
	n := newNode(t)
	for flush := range buckets * flushesInEach {
		for i, group := range []string{"{a}", "{z}", "{a}", "{z}"} {
			requestID := id(now, flush)
			requestID.UnixMilli += int64(flush+i/2) << bucketBits / flushesInEach
			n.w.set(idKey(nil, api.Space_SPACE_USER, []byte(group), requestID), []byte("result"))
		}
		must(t, n.w.Commit())
		must(t, n.Flush())
	}
	if sublevels := n.db.Metrics().Levels[0].Sublevels; sublevels > flushesInEach+1 {
		t.Errorf("level 0 has %d sublevels", sublevels)
	}
}

func TestDataIsCompressedOnlyWhereThatPays(t *testing.T) {
	const keys, size = 800, 1000
	text := orders(keys * size)
	for name, c := range map[string]struct {
		value       func(i int) string
		least, most float64
	}{
		"text":                 {func(i int) string { return text[i*size:][:size] }, 0.2, 0.5},
		"noise, a fifth blank": {func(int) string { return noise(size*4/5) + string(make([]byte, size/5)) }, 1, 1.05},
	} {
		n := newNode(t)
		for i := range keys {
			n.w.Put(0, []byte(merchant(i)), []byte(c.value(i)), 1)
		}
		must(t, n.w.Commit())
		must(t, n.Flush())
		if share := float64(n.db.Metrics().Total().TablesSize) / (keys * size); share < c.least || share > c.most {
			t.Errorf("%s: the tables take %.2f of the data's size", name, share)
		}
		if last := n.crashed().dump(dataPrefix); len(last) != keys {
			t.Errorf("%s: %d keys are left after a power cut", name, len(last))
		}
	}
}

// orders returns text like that which callers store with their entries.
func orders(size int) string {
	var text []byte
	for dice := rand.New(rand.NewPCG(1, 0)); len(text) < size; {
		text = fmt.Appendf(text, `{"order":"%016x","customer":%d,"currency":"EUR","status":"paid","items":[{"sku":"SKU-%05d","quantity":%d,"price":%d}]}`,
			dice.Uint64(), dice.IntN(1e7), dice.IntN(1e5), 1+dice.IntN(3), dice.IntN(1e4))
	}
	return string(text[:size])
}
