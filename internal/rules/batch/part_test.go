package batch

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// largeValues has the keys from a}0 to a}4.
type largeValues struct{ Record }

func (v largeValues) Get([]byte) (Record, error) { return v.Record, nil }

func (v largeValues) Scan(_ keys.Span, _ bool, visit func([]byte, Record) bool) error {
	for i := range byte(5) {
		if !visit([]byte{'a', '}', '0' + i}, v.Record) {
			break
		}
	}
	return nil
}

func TestAResultThatDoesNotFitCostsACommitNoWrite(t *testing.T) {
	const span, get = `start:"a}" end:"a~"`, `get{key:"a}0"}} then_ops{`
	view := largeValues{Record{Value: make([]byte, MaxValueBytes), Version: 1}}
	for _, op := range []string{
		`scan{` + span + ` selection{}}`, `scan{` + span + ` count:true}`, `delete_range{` + span + ` return_previous:true}`,
		get + get + get + `delete{key:"a}0" return_previous:true}`,
	} {
		var b api.Batch
		if err := prototext.Unmarshal([]byte(`then_ops{`+op+`} then_ops{put{key:"a}last"}}`), &b); err != nil {
			t.Fatal(err)
		}
		for _, stage := range []Stage{Plain, Voting, Committing} {
			e, resp, wrote := Evaluator{Stage: stage}, new(api.Response), false
			if err := e.Run(&b, view, keys.Span{}, 2, resp); err != nil {
				t.Fatal(err)
			}
			for key := range e.Writes() {
				wrote = string(key) == "a}last"
			}
			if commits := stage == Committing; wrote != commits || (resp.Error == nil) != commits || len(resp.Result.GetResults()) > 0 {
				t.Errorf("%s at stage %d: wrote %v, with the error %v and %d results", op, stage, wrote, resp.Error, len(resp.Result.GetResults()))
			}
		}
	}
}
