package batch

import (
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func TestABatchFailsExactlyIfItDependsOnALostKey(t *testing.T) {
	lost := keys.NewSet(keys.Span{Start: []byte("{g}c"), End: []byte("{g}e")}, keys.Span{Start: []byte("{g}x")})
	limited := func(op *api.Op, most uint32) *api.Op {
		op.GetScan().MaxKeys = most
		return op
	}
	counted := limited(scan("{g}a", "{g}h", false), 1)
	counted.GetScan().Count = true
	absent := func(key, end string) []*api.Condition {
		return []*api.Condition{{Key: []byte(key), End: []byte(end), Target: api.Target_TARGET_VERSION}}
	}
	for name, c := range map[string]struct {
		batch *api.Batch
		fails bool
	}{
		"a get of the first lost key":         {then(get("{g}c")), true},
		"a get just before":                   {then(get("{g}b")), false},
		"a get just after":                    {then(get("{g}e")), false},
		"a put":                               {then(put("{g}d", "v")), true},
		"a put after one that is sound":       {then(put("{g}a", "v"), put("{g}d", "v")), true},
		"an add":                              {then(add("{g}d", 1)), true},
		"a delete":                            {then(del("{g}d")), true},
		"a deletion of a span":                {then(deleteRange("{g}a", "{g}h")), true},
		"a condition":                         {&api.Batch{Conditions: absent("{g}d", "")}, true},
		"a condition on a span":               {&api.Batch{Conditions: absent("{g}bb", "{g}d")}, true},
		"a branch that does not run":          {&api.Batch{Conditions: absent("{g}q", ""), ElseOps: []*api.Op{get("{g}d")}}, false},
		"a scan across":                       {then(scan("{g}a", "{g}h", false)), true},
		"a scan from inside":                  {then(scan("{g}d", "{g}h", false)), true},
		"a scan up to the loss":               {then(scan("", "{g}c", false)), false},
		"a scan between two losses":           {then(scan("{g}e", "{g}x", false)), false},
		"a scan that stops short":             {then(limited(scan("", "", false), 1)), false},
		"a scan that does not stop in time":   {then(limited(scan("", "", false), 3)), true},
		"a count":                             {then(counted), true},
		"a reverse scan across":               {then(scan("{g}a", "{g}h", true)), true},
		"a reverse scan that stops short":     {then(limited(scan("{g}a", "{g}h", true), 1)), false},
		"a reverse scan from the end of keys": {then(limited(scan("{g}a", "", true), 1)), true},
	} {
		view := &mapView{records: map[string]Record{}}
		for _, key := range []string{"{g}a", "{g}b", "{g}f", "{g}g"} {
			view.records[key] = Record{Value: []byte("1"), Version: 1}
		}
		if _, err := Check(&api.Request{Batch: c.batch}); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var e Evaluator
		resp := new(api.Response)
		if err := e.Run(c.batch, Guard(view, lost), keys.Span{}, 2, resp); err != nil || (resp.Error != nil) != c.fails || c.fails && resp.Error.Code != api.Code_CODE_KEYS_LOST {
			t.Errorf("%s gave %v, %v", name, resp, err)
		}
		for key := range e.Writes() {
			t.Errorf("%s wrote %q", name, key)
		}
	}
}

func TestARefusalForLostKeysNamesOnlyThoseAskedFor(t *testing.T) {
	lost := keys.NewSet(keys.Span{Start: []byte("a secret"), End: []byte("z secret")})
	for want, op := range map[string]*api.Op{
		`"m" is among keys that are lost`: get("m"),
		`the keys in ["m", "n") are lost`: scan("m", "n", false),
		`the keys in ["p", "q") are lost`: scan("p", "q", true),
	} {
		var e Evaluator
		resp := new(api.Response)
		err := e.Run(then(op), Guard(new(mapView), lost), keys.Span{}, 2, resp)
		if said := resp.Error.GetMessage(); err != nil || !strings.Contains(said, want) || strings.Contains(said, "secret") {
			t.Errorf("got %q, %v, and want %s", said, err, want)
		}
	}
}

func TestAChangeOfLossIsChecked(t *testing.T) {
	kvs := []*api.KeyValue{{Key: []byte("c"), Version: 1, CreateRevision: 1, ModRevision: 1}}
	change := func(start, end string, lost bool) *api.LossChange {
		return &api.LossChange{Start: []byte(start), End: []byte(end), Lost: lost}
	}
	for name, c := range map[string]struct {
		in    *api.Import
		valid bool
	}{
		"every key":                  {&api.Import{Loss: change("", "", true)}, true},
		"a key in its span":          {&api.Import{Loss: change("c", "d", false), Kvs: kvs}, true},
		"a key outside its span":     {&api.Import{Loss: change("a", "c", false), Kvs: kvs}, false},
		"a key that is also lost":    {&api.Import{Loss: change("c", "d", true), Kvs: kvs}, false},
		"a span that ends too early": {&api.Import{Loss: change("d", "d", false)}, false},
	} {
		if _, err := Check(&api.Request{Batch: then(&api.Op{Op: &api.Op_Import{Import: c.in}})}); (err == nil) != c.valid {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
