package state

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// copyOf is a replica with the keys k0 to k19.
type copyOf struct {
	*node
	st *replica.State
}

func newCopy(t *testing.T, size int) copyOf {
	n := newNode(t)
	st := n.create(1, "b", "m")
	n.fill(st, "k", size)
	return copyOf{n, st}
}

// change overwrites a key with a record that has a good checksum.
func (c copyOf) change(key string) copyOf {
	c.w.Put(0, []byte(key), []byte("wrong"), 1)
	must(c.t, c.w.Commit())
	return c
}

func (c copyOf) lose(key string) copyOf {
	must(c.t, c.change(key).NoteLost(0, keys.Span{Start: []byte(key), End: keys.Next([]byte(key))}))
	return c
}

// loseAll notes the loss of more than all the range's keys, by a bad block or before a split.
func (c copyOf) loseAll(note func(*Engine, api.Space, keys.Span) error) copyOf {
	must(c.t, note(c.Engine, 0, keys.Span{Start: []byte("a"), End: []byte("z")}))
	return c
}

// loseIDs takes away the request IDs of one key, as a bad block would.
func (c copyOf) loseIDs(key string) copyOf {
	for stored := range c.dump(idPrefix) {
		if strings.Contains(stored, key+"\x00\x00") {
			c.w.changes.delete([]byte(stored))
			must(c.t, c.losses.add(owed(extent{[]byte(stored), keys.Next([]byte(stored))})...))
		}
	}
	must(c.t, c.w.Commit())
	return c
}

// rot leaves a key with a wrong checksum, which nothing has noticed yet.
func (c copyOf) rot(key string) copyOf {
	stored := dataKey(nil, 0, []byte(key))
	record := []byte(c.dump(dataPrefix)[string(stored)])
	record[len(record)-1] ^= 1
	c.w.set(stored, record)
	must(c.t, c.w.Commit())
	return c
}

// piece returns one as another node would get it.
func (c copyOf) piece(from []byte) Piece {
	snap := c.Snapshot(*c.st, 0)
	defer snap.Close()
	p, err := snap.Piece(from)
	must(c.t, err)
	r := wire.NewReader(p.Encode())
	p = DecodePiece(&r)
	must(c.t, r.Err())
	return p
}

// salvage reports whether the copies gave it every key.
func (c copyOf) salvage(from ...copyOf) bool {
	in := c.Assemble(*c.st, 7)
	defer in.Discard()
	for p := (Piece{}); !p.Last(); must(c.t, in.Add(p)) {
		var offered []Piece
		for _, other := range from {
			offered = append(offered, other.piece(p.Next))
		}
		var ok bool
		if p, ok = ChoosePiece(offered); !ok {
			return false
		}
	}
	must(c.t, in.Install())
	return true
}

func TestPiecesAddUpToTheRange(t *testing.T) {
	bothSizes(t, func(t *testing.T, size int) {
		sound := func() copyOf { return newCopy(t, size) }
		refilled := func() copyOf {
			c := sound().loseIDs("k3")
			if !c.salvage(sound()) {
				t.Fatal("a sound copy did not refill it")
			}
			return c
		}
		for name, c := range map[string]struct {
			from []copyOf
			want bool
		}{
			"the only copy":                                {[]copyOf{sound()}, true},
			"two with different losses":                    {[]copyOf{sound().lose("k0").lose("k5"), sound().lose("k1").lose("k9")}, true},
			"two with different bad values":                {[]copyOf{sound().rot("k3"), sound().rot("k4")}, true},
			"two that have lost different IDs":             {[]copyOf{sound().loseIDs("k3"), sound().loseIDs("k5")}, true},
			"two that have lost the same IDs":              {[]copyOf{sound().loseIDs("k3"), sound().loseIDs("k3")}, false},
			"two that were once refilled for the same IDs": {[]copyOf{refilled().lose("k0"), refilled().lose("k1")}, true},
			"one without a key's IDs, one without the key": {[]copyOf{sound().loseIDs("k3"), sound().lose("k3")}, true},
			"two that agree against a third":               {[]copyOf{sound().change("k3"), sound(), sound()}, true},
			"one without any key, one without a key's IDs": {[]copyOf{sound().loseAll((*Engine).NoteLost), sound().loseIDs("k3")}, true},
			"a condemned one, one without a key's IDs":     {[]copyOf{sound().loseAll((*Engine).Condemn), sound().loseIDs("k3")}, false},
			"two that differ":                              {[]copyOf{sound().change("k3"), sound()}, false},
			"two that have lost the same value":            {[]copyOf{sound().lose("k3"), sound().rot("k3")}, false},
		} {
			target := sound().lose("k2").change("added").change("extra")
			if got := target.salvage(c.from...); got != c.want {
				t.Errorf("%s: got %t", name, got)
			} else if got {
				want := sound().change("added") // That key is before the range.
				target.crashed().expect(want.contents())
				target.crashed().value(target.st, "k2") // It fails while the key counts as lost.
			}
		}
	})
}

func TestSnapshotWritesNothingOnceKeysAreLost(t *testing.T) {
	c := newCopy(t, small)
	snap := c.Snapshot(*c.st, 7)
	defer snap.Close()
	c.lose("k3")
	if written, err := snap.WriteTo(io.Discard); !errors.Is(err, ErrCorrupt) || written != 0 {
		t.Errorf("it wrote %d bytes, with error %v", written, err)
	}
}

func TestHeaderReachesTheReceiver(t *testing.T) {
	c := newCopy(t, small)
	snap := c.Snapshot(*c.st, 7)
	defer snap.Close()
	snap.Births, snap.Urgent = Births{4, 900}, true
	var stream bytes.Buffer
	_, err := snap.WriteTo(&stream)
	must(t, err)
	in, err := newNode(t).Receive(&stream)
	must(t, err)
	if in.To != 7 || !in.Urgent || fmt.Sprint(in.Births) != "[4 900]" || in.State.Applied != c.st.Applied {
		t.Errorf("got %+v", in.Header)
	}
}

func TestNotesSurviveACrashUntilTheyAreDeleted(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "b", "")
	kept, deleted := Remnant{*st, keys.Span{Start: []byte("d"), End: []byte("f")}}, Remnant{*st, keys.Span{Start: []byte("m")}}
	n.w.SaveRemnant(kept)
	n.w.SaveRemnant(deleted)
	n.w.SaveBirths(1, Births{2})
	n.w.SaveBirths(3, Births{2, 3})
	must(t, n.w.Commit())
	n.w.DeleteRemnant(deleted)
	n.w.DeleteReplica(1)
	must(t, n.w.Commit())
	must(t, n.Flush())
	got, err := n.crashed().LoadNotes()
	must(t, err)
	if fmt.Sprint(got.Births) != "map[3:[2 3]]" || len(got.Remnants) != 1 ||
		!reflect.DeepEqual(got.Remnants[0].Span, kept.Span) || got.Remnants[0].State.Desc.ID != 1 {
		t.Errorf("got %+v", got)
	}
}
