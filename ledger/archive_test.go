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
