package state

import (
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func TestAScanDoesNotReadWhatALargeDeleteRemoved(t *testing.T) {
	const count, size = 4 * maxPointDeletes, 1000
	n := newNode(t)
	st := n.create(1, "", "")
	for i := range count + 2 {
		n.write(st, request(nil, put(merchant(i), strings.Repeat("v", size))))
	}
	must(t, n.Compact(t.Context(), st.Desc))

	doomed := keys.Span{Start: []byte(merchant(1)), End: []byte(merchant(count + 1))}
	n.apply(st, request(nil, put(merchant(5)+"/before", "gone")))
	n.apply(st, request(nil, &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: doomed.Start, End: doomed.End}}}))
	n.write(st, request(nil, put(merchant(5)+"/after", "kept")))

	var left []string
	must(t, withCursor(n.db, func(c *cursor) error {
		err := c.each(prefixExtent(dataPrefix), func(key, _ []byte) error {
			left = append(left, string(key[dataPrefixLen:]))
			return nil
		})
		if read := c.it.Stats().InternalStats.ValueBytes; read > count*size/10 {
			t.Errorf("the scan read %d bytes of values", read)
		}
		return err
	}))
	if got, want := strings.Join(left, " "), merchant(0)+" "+merchant(5)+"/after "+merchant(count+1); got != want {
		t.Errorf("the keys left are %s, want %s", got, want)
	}
}
