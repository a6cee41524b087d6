package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestReleasedEntriesCanBeCachedAgain(t *testing.T) {
	l := open(t, vfs.NewMem(), Options{})
	fill(t, l, 1, 8, 10)
	g := l.Group(one)
	g.Release(6)
	if g.StartReload(6) != nil {
		t.Error("there is something to reload after the last released entry")
	}
	entries, err := g.StartReload(2).Run()
	must(t, err)
	g.Recache(entries)
	for index := uint64(1); index <= 8; index++ {
		if e, cached := g.Cached(index); cached != (index > 2) || cached && e.Data[0] != byte(index) {
			t.Errorf("entry %d: got %v, %t", index, e, cached)
		}
	}
}
