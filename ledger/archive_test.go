package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	keyspace "tallybrook.example/leasekeeper/internal/base/keys"
)

// hasty returns a ledger that archives with no pause, so that many rounds race each post.
func hasty(kv client.Requester) *Ledger {
	l := New(kv)
	l.pause = 0
	return l
}

func TestADistantPosterIsNotStarvedByArchivingInALoop(t *testing.T) {
	s := newOneRange(t)
	s.intercept.Store(new(func(req *api.Request) bool {
		if encoded, _ := req.MarshalVT(); len(req.Batch.Conditions) > 0 && bytes.Contains(encoded, []byte("distant")) {
			time.Sleep(75 * time.Millisecond)
		}
		return false
	}))
	posting, stop := context.WithCancel(t.Context())
	var home errgroup.Group
	home.Go(func() (err error) {
		for l, n := New(s.kv), 0; posting.Err() == nil && err == nil; n++ {
			if _, err = l.Post(t.Context(), shop, Posting{ID: fmt.Sprint("near-", n), Amount: 1}); err == nil {
				_, err = l.Archive(t.Context(), shop, 1)
			}
		}
		return err
	})
	var err error
	for l, n := New(s.kv), 0; n < 5 && err == nil; n++ {
		_, err = l.Post(t.Context(), shop, Posting{ID: fmt.Sprint("distant-", n), Amount: 1})
	}
	stop()
	check(t, errors.Join(err, home.Wait()))
}

func TestArchivedIDsWithABraceCanBeSplitApart(t *testing.T) {
	kv := newOneRange(t).kv
	l := New(kv)
	for _, id := range []string{"{till-7}-1", "{till-7}-2", "newest"} {
		_, err := l.Post(t.Context(), shop, Posting{ID: id, Amount: 1})
		check(t, err)
	}
	_, err := l.Archive(t.Context(), shop, 1)
	check(t, err)
	page, err := kv.Scan(t.Context(), client.Prefix(shop.keys().of(archiveIDs)), client.ScanOptions{})
	if check(t, err); len(page.KeyValues) != 2 {
		t.Fatalf("%d IDs were archived, and 2 should be", len(page.KeyValues))
	}
	if group := keyspace.Group(page.KeyValues[0].Key); bytes.Equal(group, keyspace.Group(page.KeyValues[1].Key)) {
		t.Errorf("both are in the key group %q", group)
	}
}
