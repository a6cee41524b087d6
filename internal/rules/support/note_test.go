package support

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"tallybrook.example/leasekeeper/internal/base/wire"
)

func FuzzNote(f *testing.F) {
	named := Note{Promise: *promiseAt(start, MaxLength), Receipt: Receipt{3, 4}}
	named.Promise.Names, named.Promise.Serial = []Name{{1, 2}, {3, 4}}, 5
	f.Add(new(Note).Encode(nil))
	f.Add(named.Encode(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var want, got Note
		if r := wire.NewReader(data); want.Decode(&r) != nil {
			return
		}
		r := wire.NewReader(want.Encode(nil))
		if err := got.Decode(&r); err != nil || r.More() || !cmp.Equal(got, want) {
			t.Fatalf("%+v came back as %+v, %v", want, got, err)
		}
	})
}
