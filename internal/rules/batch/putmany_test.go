package batch

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func putManyOp(names ...string) *api.Op {
	many := new(api.PutMany)
	for _, name := range names {
		many.Pairs = append(many.Pairs, &api.Pair{Key: []byte(name), Value: []byte("v")})
	}
	return &api.Op{Op: &api.Op_PutMany{PutMany: many}}
}

func TestABadPutManyIsRefused(t *testing.T) {
	for name, ops := range map[string][]*api.Op{
		"no keys":      {putManyOp()},
		"an empty key": {putManyOp("", "a")},
		"out of order": {putManyOp("b", "a")},
		"a key twice":  {putManyOp("a", "a")},
		"not alone":    {putManyOp("a"), putManyOp("a")},
		"nested":       {{Op: &api.Op_Batch{Batch: &api.Batch{ThenOps: []*api.Op{putManyOp("a")}}}}},
	} {
		if _, err := Check(&api.Request{Batch: &api.Batch{ThenOps: ops}}); err == nil {
			t.Errorf("%s: it passed", name)
		}
	}
}

// thirdVersions is a view in which every key has been written three times.
type thirdVersions struct{ View }

func (thirdVersions) Get([]byte) (Record, error) {
	return Record{Value: []byte("old"), CreateRevision: 2, ModRevision: 5, Version: 3}, nil
}

func TestPutManyWritesAsPutDoesAndStopsWhereItsRangeEnds(t *testing.T) {
	var e Evaluator
	var resp api.Response
	b := &api.Batch{ThenOps: []*api.Op{putManyOp("a", "b}1", "c", "d")}}
	if err := e.Run(b, thirdVersions{}, keys.Span{End: []byte("c")}, 9, &resp); err != nil {
		t.Fatal(err)
	}
	written := ""
	for key, r := range e.Writes() {
		if written += string(key); string(r.Value) != "v" || r.CreateRevision != 2 || r.ModRevision != 9 || r.Version != 4 {
			t.Errorf("key %q has %+v", key, r)
		}
	}
	if n := resp.Result.Results[0].Number; n != 2 || written != "ab}1" {
		t.Errorf("it counted %d keys, and wrote %q", n, written)
	}
}
