package ledger

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

func FuzzAnEntryWithoutItsDataReadsTheSame(f *testing.F) {
	f.Add([]byte("v2 5 9 00000000000009 5 2 iddata"))
	f.Add([]byte("v2 5 9 000000000000009 5 02 id" + strings.Repeat("a", transferNameBytes) + " data"))
	f.Add([]byte("v2 5 9 000000000000009 5 02 id" + strings.Repeat("a", transferNameBytes) + "+\x05annexdata"))
	f.Add([]byte("v2 5 9 000000000000009 5 02 id" + strings.Repeat("a", transferNameBytes) + "#\x05annex" + strings.Repeat("h", 32)))
	f.Add([]byte("5 5 2 iddata"))
	f.Add([]byte("v2 5 9 9 5 20 id"))
	f.Fuzz(func(t *testing.T, value []byte) {
		key := []byte(shop.keys().entry(liveEntries, 1))
		whole, err := shop.parseEntry(&client.KeyValue{Key: key, Value: value})
		cut, cutErr := shop.parseEntry(&client.KeyValue{Key: key, Value: account.WithoutData(value)})
		if err == nil {
			whole.annex, whole.dataHash, cut.annex, cut.dataHash = nil, nil, nil, nil
			if whole.Data, cut.Data = nil, nil; cutErr != nil || !reflect.DeepEqual(whole, cut) {
				t.Errorf("%+v became %+v, %v", whole, cut, cutErr)
			}
		} else if cutErr == nil {
			t.Errorf("%+v was read from a damaged entry", cut)
		}
	})
}

func TestTheHolderSendsNoDataForAListWithoutIt(t *testing.T) {
	l, data := New(newOneRange(t).kv), []byte("coffee beans")
	l.support = supporting(typed)
	check(t, errorOf(l.Post(t.Context(), shop, Posting{ID: "a", Amount: 5, Data: data})))
	for _, without := range []bool{false, true} {
		read := &api.ReadEntries{First: 1, Last: 1, Limit: 1, WithoutData: without}
		found, _, err := l.do(t.Context(), shop, &api.LedgerOp{Call: &api.LedgerOp_Entries{Entries: read}})
		if check(t, err); bytes.HasSuffix(found.Kvs[0].Value, data) == without {
			t.Errorf("with %v, it sent %q", read, found.Kvs[0].Value)
		}
	}
}
