package lifecycle

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func FuzzEpochs(f *testing.F) {
	f.Add(EncodeEpochs(nil))
	f.Add(EncodeEpochs([]ranges.EpochSpan{{Epoch: 7}, {Space: api.Space_SPACE_SYSTEM, Span: keys.Span{Start: []byte("a"), End: []byte("b")}, Epoch: 1 << 48}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		all, err := decodeEpochs(data)
		if err != nil {
			return
		}
		again, err := decodeEpochs(EncodeEpochs(all))
		if diff := cmp.Diff(all, again, cmpopts.EquateEmpty()); diff != "" || err != nil {
			t.Fatalf("error %v (-decoded +decoded again):\n%s", err, diff)
		}
	})
}
