package batch

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func TestTargetsCoverEveryBranchAndNoRead(t *testing.T) {
	b := &api.Batch{
		Conditions: []*api.Condition{{Key: []byte("g}tested")}},
		ThenOps: []*api.Op{
			{Op: &api.Op_Get{Get: &api.Get{Key: []byte("g}read")}}},
			{Op: &api.Op_Add{Add: &api.Add{Key: []byte("g}seq")}}},
			{Op: &api.Op_Put{Put: &api.Put{Key: []byte("g}e//x"), KeySplices: []*api.Splice{{Op: 1, Offset: 4}}}}},
		},
		ElseOps: []*api.Op{{Op: &api.Op_Batch{Batch: &api.Batch{ElseOps: []*api.Op{
			{Op: &api.Op_Put{Put: &api.Put{Key: []byte("g}put")}}},
			{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte("g}gone")}}},
			{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte("g}a"), End: []byte("g}b")}}},
		}}}}},
	}
	span := func(start, end string) keys.Span { return keys.Span{Start: []byte(start), End: []byte(end)} }
	want := []keys.Span{span("g}seq", "g}seq\x00"), span("g}e/", "g}e0"), span("g}put", "g}put\x00"), span("g}gone", "g}gone\x00"), span("g}a", "g}b")}
	if got := Targets(b); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the targets are %v, want %v", got, want)
	}
}
