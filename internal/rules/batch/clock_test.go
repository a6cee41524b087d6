package batch

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func putWithClock(key, value string, end uint32, splices ...*api.Splice) *api.Op {
	op := put(key, value, splices...)
	op.GetPut().ClockEnd = end
	return op
}

func TestTheClockReplacesConstants(t *testing.T) {
	second := add("g}second", 0)
	second.GetAdd().RaiseTo, second.GetAdd().ClockUnit = new(int64(7)), 1000
	b := then(second, putWithClock("g}spliced", " 0000000007000!", 14, &api.Splice{}), putWithClock("g}plain", "0000000007000", 13))
	b.Conditions = []*api.Condition{{
		Key: []byte("g}second"), Target: api.Target_TARGET_INTEGER, Comparison: api.Comparison_COMPARISON_LESS, Number: 7, ClockUnit: 1000,
	}}
	sent, view := proto.CloneOf(b), &mapView{records: map[string]Record{}}
	for i, step := range []struct {
		name           string
		clock          int64
		spliced, plain string
	}{
		{"with no clock the constants stand", 0, "7 0000000007000!", "0000000007000"},
		{"a later second", 1_800_000_000_123, "1800000000 1800000000123!", "1800000000123"},
		{"the same second fails the condition", 1_800_000_000_999, "1800000000 1800000000123!", "1800000000123"},
	} {
		view.run(&Evaluator{UnixMilli: step.clock}, b, keys.Span{}, int64(i+1))
		if spliced, plain := view.records["g}spliced"].Value, view.records["g}plain"].Value; string(spliced) != step.spliced || string(plain) != step.plain {
			t.Errorf("%s: stored %q and %q", step.name, spliced, plain)
		}
	}
	if !proto.Equal(b, sent) {
		t.Errorf("the request was changed to %v", b)
	}
}

func TestTheClockMustLieInTheValueAfterEverySplice(t *testing.T) {
	for end, allowed := range map[uint32]bool{12: false, 13: false, 14: true, 15: true, 16: false, 1<<32 - 1: false} {
		b := then(add("g}n", 1), putWithClock("g}v", " 0000000007000!", end, &api.Splice{Offset: 1}))
		if _, err := Check(&api.Request{Batch: b}); (err == nil) != allowed {
			t.Errorf("ending at %d: %v", end, err)
		}
	}
}
