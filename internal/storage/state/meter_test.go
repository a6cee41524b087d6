package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

var errEnough = errors.New("enough")

// stopAt is a pacer that allows so many deleted keys.
type stopAt struct {
	limit int
	last  admission.Work
}

func (p *stopAt) Proceed(w admission.Work) error {
	if p.last = w; w.DeletedKeys > p.limit {
		return errEnough
	}
	return nil
}

// This also holds Pebble to what the meter needs of it: SkipPoint sees deleted keys, and the
// limit is read afresh for each.
func TestScanOverDeletedKeysIsMeteredAndThenSwept(t *testing.T) {
	const deleted, valueBytes, allowed = 20_000, 1000, 1000
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "state"})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	w := e.NewWriter()
	for i := range deleted {
		w.Put(api.Space_SPACE_USER, fmt.Appendf(nil, "q/%05d", i), make([]byte, valueBytes), 1)
	}
	err = w.Commit()
	for i := range deleted {
		err = errors.Join(err, e.db.Delete(dataKey(nil, api.Space_SPACE_USER, fmt.Appendf(nil, "q/%05d", i)), pebble.NoSync))
	}
	if err != nil {
		t.Fatal(err)
	}
	scan := func(reverse bool, limit int) (admission.Work, error) {
		op := &api.Op_Scan{Scan: &api.Scan{Start: []byte("q/"), End: []byte("q0"), Reverse: reverse, MaxKeys: 1}}
		pacer := &stopAt{limit: limit}
		_, err := e.ReadPaced(&api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: op}}}}, &ranges.Descriptor{ID: 1}, nil, 0, pacer)
		return pacer.last, err
	}

	for _, reverse := range []bool{false, true} {
		if work, err := scan(reverse, allowed); !errors.Is(err, errEnough) || work.DeletedKeys > allowed+sliceKeys {
			t.Errorf("reverse %v: it went on to %+v, and returned %v", reverse, work, err)
		}
		if wasted := e.sweeps.spans[0].wasted; wasted > minSweep/4 {
			t.Errorf("reverse %v: Pebble went on after the stop, and %v was wasted", reverse, wasted)
		}
	}
	for range 3 {
		if work, err := scan(false, deleted); err != nil || work.DeletedBytes < deleted*valueBytes*9/10 {
			t.Fatalf("a whole scan counted %+v, and returned %v", work, err)
		}
	}
	if err := e.Sweep(t.Context()); err != nil {
		t.Fatal(err)
	}
	if work, err := scan(false, 0); err != nil {
		t.Errorf("after a sweep it still passed %+v", work)
	}
}
