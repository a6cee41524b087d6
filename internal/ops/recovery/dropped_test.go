package recovery

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
)

// damagedIn takes the bounds of spans within one key group, two by two.
func damagedIn(bounds ...int) func(*api.RangeCopy) {
	return func(c *api.RangeCopy) {
		for i := 0; i < len(bounds); i += 2 {
			c.Damaged = append(c.Damaged, &api.KeySpan{Start: fmt.Appendf(nil, "{m}/%04d", bounds[i]), End: fmt.Appendf(nil, "{m}/%04d", bounds[i+1])})
		}
	}
}

// rebuiltFrom returns the descriptor of the range that one survivor gives, as another node would receive it.
func rebuiltFrom(t *testing.T, survivor held) *ranges.Descriptor {
	return ranges.FromProto(planAtNoon(t, []uint32{1, 2}, survivor).Ranges[0].Desc.Proto())
}

func TestAReturningCopyIsKeptIfItCanReadAKeyThatTheRecoveryDropped(t *testing.T) {
	rebuilt := rebuiltFrom(t, copyOn(1, 2, 8, damagedIn(2, 4, 6, 8)))
	rebuiltAgain := new(*rebuilt)
	rebuiltAgain.StartEpoch(rebuilt.RecoveryEpoch()+1, rebuilt, uint64(rebuilt.RecoveryEpoch()), 20)
	for name, tc := range map[string]struct {
		returning held
		kept      bool
	}{
		"a sound copy with the same writes":    {copyOn(3, 2, 8, nil), true},
		"a sound copy that has missed a write": {copyOn(3, 2, 7, nil), true},
		"one that can read a part of a span":   {copyOn(3, 2, 8, damagedIn(2, 4, 6, 7)), true},
		"one with the same damage":             {copyOn(3, 2, 8, damagedIn(2, 4, 6, 8)), false},
		"one with more damage":                 {copyOn(3, 2, 8, damagedIn(1, 3, 3, 9)), false},
		"one with that and a later write":      {copyOn(3, 2, 9, damagedIn(1, 9)), true},
		"one of other keys":                    {held{node: 3, id: 9, generation: 1, end: "b", term: 2, index: 8}, false},
	} {
		for recoveries, desc := range []*ranges.Descriptor{rebuilt, rebuiltAgain} {
			if got := lifecycle.Lacks(desc, tc.returning.proto()); got != tc.kept {
				t.Errorf("%s, after %d recoveries: kept is %t", name, recoveries+1, got)
			}
		}
	}
}

func TestManyDroppedSpansLeaveADescriptorSmall(t *testing.T) {
	bounds := make([]int, 1000)
	for i := range bounds {
		bounds[i] = i
	}
	rebuilt := rebuiltFrom(t, copyOn(1, 2, 8, damagedIn(bounds...)))
	if size := rebuilt.Proto().SizeVT(); size > 2<<10 {
		t.Errorf("the descriptor takes %d bytes", size)
	}
	if !lifecycle.Lacks(rebuilt, copyOn(3, 2, 8, damagedIn(bounds[:len(bounds)-2]...)).proto()) {
		t.Error("a copy that can read the last span is not kept")
	}
}
