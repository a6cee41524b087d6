package state

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// readable returns the keys in the file that WriteReadable makes, and the spans that it leaves out.
func (n *node) readable(st replica.State) (saved []string, damaged []keys.Span) {
	n.t.Helper()
	snap := n.Snapshot(st, 0)
	defer snap.Close()
	var file bytes.Buffer
	damaged, err := snap.WriteReadable(&file)
	must(n.t, err)
	_, err = ReadSnapshot(&file, func(kv *api.KeyValue) error {
		saved = append(saved, string(kv.Key))
		return nil
	})
	must(n.t, err)
	return saved, damaged
}

func TestACopyIsSavedWithEveryKeyButTheDamagedOnes(t *testing.T) {
	for name, c := range map[string]struct {
		harm    func(copyOf) copyOf
		dropped []string
	}{
		"no damage":        {func(c copyOf) copyOf { return c }, nil},
		"a lost key":       {func(c copyOf) copyOf { return c.lose("k3") }, []string{"k3"}},
		"a bad value":      {func(c copyOf) copyOf { return c.rot("k3") }, []string{"k3"}},
		"both":             {func(c copyOf) copyOf { return c.lose("k1").rot("k3") }, []string{"k1", "k3"}},
		"lost request IDs": {func(c copyOf) copyOf { return c.loseIDs("k3") }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			source := newCopy(t, small)
			var want []string
			for _, stored := range slices.Sorted(maps.Keys(source.dump(dataPrefix))) {
				if key := stored[dataPrefixLen:]; !slices.Contains(c.dropped, key) {
					want = append(want, key)
				}
			}
			saved, damaged := c.harm(source).readable(*source.st)
			if !slices.Equal(saved, want) || len(damaged) != len(c.dropped) {
				t.Errorf("the file has %d keys, want %d, and leaves out %v", len(saved), len(want), damaged)
			}
		})
	}
}

func TestSavingACopyStepsOverABadBlockThatNothingHasReadYet(t *testing.T) {
	for _, spoiled := range []int{0, 3, 7} {
		s := newShop(t, vfs.NewCrashableMem())
		s.spoil(spoiled)
		whole := *s.states[0]
		whole.Desc = new(*whole.Desc)
		whole.Desc.Span = keys.Span{}
		var want []string
		for i := range s.values {
			if i != spoiled {
				want = append(want, shopKey(i))
			}
		}
		if saved, damaged := s.readable(whole); !slices.Equal(saved, want) {
			t.Errorf("with block %d bad, the file has %q, and leaves out %v", spoiled, saved, damaged)
		}
	}
}

func TestACopyThatAnEarlierReleaseSavedUncompressedIsRead(t *testing.T) {
	source := newCopy(t, small)
	want, _ := source.readable(*source.st)
	snap := source.Snapshot(*source.st, 0)
	defer snap.Close()
	var file bytes.Buffer
	_, err := snap.WriteTo(&file)
	must(t, err)
	var got []string
	_, err = ReadSnapshot(&file, func(kv *api.KeyValue) error {
		got = append(got, string(kv.Key))
		return nil
	})
	if must(t, err); !slices.Equal(got, want) {
		t.Errorf("the file has %d keys, want %d", len(got), len(want))
	}
}
