package batch

import (
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func filled(count, valueBytes int) *mapView {
	view, value := &mapView{records: map[string]Record{}}, make([]byte, valueBytes)
	for i := range count {
		view.records[fmt.Sprintf("g}%06d", i)] = Record{value, 1, 1, 1, 0}
	}
	return view
}

func withPrevious(op *api.Op) *api.Op {
	op.GetDeleteRange().ReturnPrevious = true
	return op
}

func TestBatchPastALimitIsUndone(t *testing.T) {
	write, all := put("g}", ""), deleteRange("g}0", "g~")
	testAll := &api.Batch{ThenOps: []*api.Op{write}, Conditions: []*api.Condition{{Key: []byte("g}0"), End: []byte("g~"), Number: 1}}}
	counting := scan("g}0", "g~", false)
	counting.GetScan().Count = true
	for _, c := range []struct {
		name string
		// The batch passes with this many keys, and not with one more.
		keys, valueBytes int
		batch            *api.Batch
		want             string
	}{
		{"deleted keys", MaxDeleteKeys, 0, then(write, all), "delete more"},
		{"previous values", 3, MaxValueBytes, then(write, withPrevious(deleteRange("g}0", "g~"))), "return more"},
		{"gets", 3, MaxValueBytes, then(write, get("g}000000"), get("g}000001"), get("g}000002"), get("g}000003")), "return more"},
		{"a scan with no room", 3, MaxValueBytes, then(write, scan("g}0", "g~", false), scan("g}000003", "g~", false)), "return more"},
		{"a scan that counts", 3, MaxValueBytes, then(write, counting), "return more"},
		{"examined keys", MaxExaminedKeys - 1, 0, testAll, "read more"},
		{"examined bytes", 63, MaxValueBytes, testAll, "read more"},
	} {
		if resp := filled(c.keys, c.valueBytes).run(new(Evaluator), c.batch, keys.Span{}, 2); resp.Error != nil {
			t.Errorf("%s: at the limit: %v", c.name, resp.Error)
		}
		view := filled(c.keys+1, c.valueBytes)
		failure := view.run(new(Evaluator), c.batch, keys.Span{}, 2).Error
		if failure.GetCode() != api.Code_CODE_INVALID || !strings.Contains(failure.Message, c.want) {
			t.Errorf("%s: past the limit: got %v, want %q", c.name, failure, c.want)
		}
		if _, wrote := view.records["g}"]; wrote || len(view.records) != c.keys+1 {
			t.Errorf("%s: the undone batch left writes behind", c.name)
		}
	}
}

func TestLoneOperationResumesAtALimit(t *testing.T) {
	for _, c := range []struct {
		name             string
		keys, valueBytes int
		op               *api.Op
		resume           string
		left             int
	}{
		{"scan", 5, MaxValueBytes, scan("", "", false), "g}000003", 5},
		{"reverse scan", 5, MaxValueBytes, scan("", "", true), "g}000002", 5},
		{"scan of tiny keys", 100_000, 0, scan("", "", false), "g}082575", 100_000},
		{"deleted keys", MaxDeleteKeys + 2, 0, deleteRange("", ""), "g}010000", 2},
		{"previous values", 5, MaxValueBytes, withPrevious(deleteRange("", "")), "g}000003", 2},
		{"examined bytes", 65, MaxValueBytes, deleteRange("", ""), "g}000063", 2},
	} {
		view := filled(c.keys, c.valueBytes)
		resp := view.run(new(Evaluator), then(c.op), keys.Span{}, 2)
		if resp.Error != nil {
			t.Fatalf("%s: %v", c.name, resp.Error)
		}
		if resume := string(resp.Result.Results[0].Resume); resume != c.resume || len(view.records) != c.left || resp.SizeVT() > 4<<20 {
			t.Errorf("%s: resumes at %q with %d keys left, in %d bytes; want %q and %d", c.name, resume, len(view.records), resp.SizeVT(), c.resume, c.left)
		}
	}
}
