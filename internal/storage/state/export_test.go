package state

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func exported(t *testing.T, x *Export) map[string]string {
	t.Helper()
	var stream bytes.Buffer
	_, err := x.WriteTo(&stream)
	must(t, err)
	found := map[string]string{}
	_, err = ReadExport(&stream, func(kv *api.KeyValue) error {
		found[string(kv.Key)] = string(kv.Value)
		return nil
	})
	must(t, err)
	return found
}

// A backup would silently lack keys if any of these changes excised them.
func TestAnExportOutlastsWhateverHappensToItsReplica(t *testing.T) {
	n, other := newNode(t), newNode(t)
	st := n.create(1, "b", "m")
	n.write(st, request(id(now, 1), put("b", "pinned")))
	n.fill(st, "c", 3*spoolBytes)
	x := n.Export(st)
	want := exported(t, x)
	if want["b"] != "pinned" || len(want) < 2 {
		t.Fatalf("the export has %d keys, and b is %q", len(want), want["b"])
	}

	n.write(st, request(id(now, 2), put("b", "later")))
	n.w.Clear(st.Desc.Space, st.Desc.Span)
	must(t, n.w.Commit())
	replacement := other.create(1, "b", "m")
	other.fill(replacement, "d", 8*spoolBytes)
	_, err := n.install(other.snapshot(replacement))
	must(t, err)
	must(t, n.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	if got := exported(t, x); !maps.Equal(got, want) {
		t.Errorf("the export now has %d keys in place of %d, and b is %q", len(got), len(want), got["b"])
	}

	x.Close()
	if _, err := x.WriteTo(io.Discard); !errors.Is(err, ErrReleased) {
		t.Errorf("a closed export gave %v", err)
	}
	n.Export(replacement) // The engine must close with it open.
}

func TestAnExportOfLostKeysFails(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "b", "m")
	n.write(st, request(id(now, 1), put("c", "value")))
	x := n.Export(st)
	must(t, n.NoteLost(st.Desc.Space, st.Desc.Span))
	if written, err := x.WriteTo(io.Discard); !errors.Is(err, ErrCorrupt) || written > 0 {
		t.Errorf("it wrote %d bytes, and gave %v", written, err)
	}
}
