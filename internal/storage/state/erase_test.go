package state

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func (n *node) filesWith(marker string) (found []string) {
	names, err := n.fs.List(n.dir)
	must(n.t, err)
	for _, name := range names {
		if content, _ := disk.ReadFile(n.fs, n.fs.PathJoin(n.dir, name)); bytes.Contains(content, []byte(marker)) {
			found = append(found, name)
		}
	}
	return found
}

func TestErasedKeysAreInNoFile(t *testing.T) {
	// With a few keys they are deleted one by one, and with many as a span.
	for _, count := range []int{2, 2 * maxPointDeletes} {
		n, marker, span := newNode(t), rand.Text(), keys.Prefix([]byte("eu/"))
		st := n.create(1, "", "")
		for i := range 2000 {
			n.write(st, request(id(now, i), put(fmt.Sprintf("%s/%d", []string{"de", "us"}[i%2], i), noise(40))))
		}
		for i := range count {
			// The stored response has the marker too.
			key := fmt.Sprintf("eu/{%d}%s", i, marker)
			n.write(st, request(id(now, 5000+i), put(key, marker), get(key)))
		}
		must(t, n.Compact(t.Context(), st.Desc))

		// A backup's view takes the keys and their deletions to the last level together, where Pebble would leave them.
		view := n.db.NewSnapshot()
		n.w.Clear(api.Space_SPACE_USER, span)
		must(t, n.w.Commit())
		must(t, n.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		brief, cancel := context.WithTimeout(t.Context(), 3*erasePause)
		if err := n.Erase(brief, []keys.Span{span}); err == nil || len(n.filesWith(marker)) == 0 {
			t.Fatalf("with a view open, erasing gave %v, and left the marker in %q", err, n.filesWith(marker))
		}
		cancel()
		must(t, view.Close())

		patient, cancel := context.WithTimeout(t.Context(), time.Minute)
		must(t, n.Erase(patient, []keys.Span{span}))
		cancel()
		if found := n.filesWith(marker); len(found) > 0 {
			t.Errorf("of %d keys, the marker is still in %q", count, found)
		}
		for _, key := range []string{"de/0", "de/1998", "us/1", "us/999"} {
			if resp := n.read(st, request(nil, get(key))); len(resp.GetResult().GetResults()[0].GetKvs()) != 1 {
				t.Errorf("%s has gone too: %v", key, resp)
			}
		}
	}
}
