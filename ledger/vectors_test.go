package ledger

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// documented returns the fenced blocks of one language from the specification's test vectors.
func documented(t *testing.T, language string) (blocks []string) {
	t.Helper()
	page, err := os.ReadFile("testdata/vectors.md")
	check(t, err)
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllSubmatch(page, -1) {
		blocks = append(blocks, string(match[1]))
	}
	return blocks
}

func TestTheSpecificationsVectorsAreWhatThePackageSends(t *testing.T) {
	s := newOneRange(t)
	var mu sync.Mutex
	var sent []*api.Batch
	s.intercept.Store(new(func(req *api.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if first := req.Batch.ThenOps[0]; first.GetPutMany() == nil && first.GetDeleteRange() == nil {
			sent = append(sent, proto.CloneOf(req.Batch))
		}
		return false
	}))
	l, noon := New(s.kv), time.UnixMilli(1_800_014_400_000)
	l.support = supporting(api.LedgerSupport_LEDGER_SUPPORT_NONE) // The vectors are for clients that have only general operations.
	s.setClocks(l, noon)
	_, err := l.Post(t.Context(), shop, Posting{ID: "sale-1", Amount: 4000, Data: []byte("beans")})
	check(t, err)
	s.setClocks(l, noon.Add(time.Second))
	_, err = l.Post(t.Context(), shop, Posting{ID: "payout-1", Amount: -5000, Floor: new(int64(0))})
	wantError(t, err, ErrDeclined)
	_, err = l.Post(t.Context(), shop, Posting{ID: "refund-1", Amount: -2500, Floor: new(int64(100)), Time: noon.Add(-time.Second)})
	check(t, err)
	_, err = l.Archive(t.Context(), shop, 1)
	check(t, err)
	s.setClocks(l, noon.Add(time.Minute))
	_, err = l.Post(t.Context(), shop, Posting{ID: "sale-2", Amount: 1})
	check(t, err)

	vectors := documented(t, "textproto")
	if len(vectors) != len(sent) {
		t.Errorf("the page has %d vectors, and the package sent %d batches", len(vectors), len(sent))
	}
	for i, got := range sent {
		want := new(api.Batch)
		if i < len(vectors) {
			check(t, prototext.Unmarshal([]byte(vectors[i]), want))
		}
		if want.Overtake = true; !proto.Equal(got, want) {
			t.Errorf("batch %d is not as documented:\n%s", i, prototext.MarshalOptions{}.Format(got))
		}
	}

	var stored strings.Builder
	for kv, err := range s.kv.All(t.Context(), client.Span{}, client.ScanOptions{}) {
		check(t, err)
		if front := len(kv.Value) - len(digest{}); strings.Contains(string(kv.Key), "id/") {
			kv.Value = fmt.Appendf(kv.Value[:front:front], "<%x>", kv.Value[front:])
		}
		fmt.Fprintf(&stored, "%-34s%s\n", kv.Key, kv.Value)
	}
	if !slices.Equal(documented(t, "text"), []string{stored.String()}) {
		t.Errorf("what is stored is not as documented:\n%s", &stored)
	}
}
