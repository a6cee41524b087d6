package node

import (
	"bytes"
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestAClientLearnsNoKeyOutsideItsRightsFromRoutes(t *testing.T) {
	t.Parallel()
	s, secret := newSecured(t), []byte("secret/{42}")
	eventually(t, func() error {
		return second(api.NewAdminClient(s.conn(s.admin.Dialing, 0)).Split(t.Context(), &api.SplitRequest{Key: secret}))
	})
	kv := api.NewKVClient(s.conn(s.issue("app", certs.Client, auth.Grant{Right: auth.Read, Prefix: "a"}).Dialing, 0))
	var page *api.LocateResponse
	eventually(t, func() (err error) {
		if page, err = kv.Locate(t.Context(), &api.LocateRequest{Key: []byte("a")}); err == nil && len(page.Ranges[0].Range.End) == 0 {
			return fmt.Errorf("the split is not in %v", page)
		}
		return err
	})
	var bug error
	if end := page.Ranges[0].Range.End; bytes.Equal(end, secret) {
		bug = fmt.Errorf("a client that may read only a learnt that a range starts at %s", end)
	}
	known.Failure(t, "routes-show-range-starts", bug)
	get := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: secret}}}}}
	if resp := value(kv.Do(t.Context(), &api.Request{Batch: get})); resp.Error.GetCode() != api.Code_CODE_DENIED {
		t.Errorf("a read of that key gave %v", resp)
	}
}
