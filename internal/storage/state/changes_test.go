package state

import (
	"maps"
	"testing"
)

func TestTheLastChangeToAKeyWins(t *testing.T) {
	n := newNode(t)
	n.w.set([]byte("uc"), []byte("old"))
	must(t, n.w.Commit())
	for range 20 { // Enough that the sort is not an insertion sort, which is stable.
		n.w.set([]byte("ub"), []byte("first"))
		n.w.changes.delete([]byte("ua"))
		n.w.set([]byte("uc"), []byte("first"))
	}
	n.w.set([]byte("ua"), nil)
	n.w.set([]byte("ub"), []byte("last"))
	n.w.changes.delete([]byte("uc"))
	must(t, n.w.Commit())
	if got, want := n.dump(dataPrefix), map[string]string{"ua": "", "ub": "last"}; !maps.Equal(got, want) {
		t.Errorf("the store has %q, want %q", got, want)
	}
}

// A follower that has the holder's lookups never looks, so nothing is moved before Commit.
func TestSizeCountsChangesThatHaveNotBeenMoved(t *testing.T) {
	n := newNode(t)
	n.w.set([]byte("ua"), make([]byte, 1000))
	if size := n.w.Size(); size < 1000 {
		t.Errorf("the size is %d", size)
	}
}
