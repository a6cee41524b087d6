package lifecycle

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestACopyFromBeforeARecoveryWithNoEpochMayHaveAnything(t *testing.T) {
	const rebuiltTerm, epoch = 1e15, 2e15
	copyOf := func(desc ranges.Descriptor, term uint64) *api.RangeCopy {
		at := &api.LogPosition{Term: term, Index: 8}
		return &api.RangeCopy{Range: desc.Proto(), Last: at, Head: at}
	}
	withEpoch := func(parent ranges.Descriptor, term uint64) (next ranges.Descriptor) {
		next.StartEpoch(epoch, &parent, term, 9)
		return next
	}
	original, rebuilt := ranges.Descriptor{Generation: 3}, ranges.Descriptor{Generation: 3 + ranges.GenerationLeap}
	for name, tc := range map[string]struct {
		current ranges.Descriptor
		held    *api.RangeCopy
		want    bool
	}{
		"the range has only moved":          {ranges.Descriptor{Generation: 9}, copyOf(original, 2), false},
		"an epoch continued the copy's log": {withEpoch(original, 5), copyOf(original, 2), false},
		"it was rebuilt with no epoch":      {rebuilt, copyOf(original, 2), true},
		"an epoch followed that":            {withEpoch(rebuilt, rebuiltTerm), copyOf(original, 2), true},
		"the copy is from between the two":  {withEpoch(rebuilt, rebuiltTerm), copyOf(rebuilt, rebuiltTerm), false},
	} {
		if got := MayLack(&tc.current, tc.held); got != tc.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
