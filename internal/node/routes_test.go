package node

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/ledger"
)

// boundsIn returns every key of an encoded page.
func boundsIn(encoded []byte) (bounds []string) {
	page := value(routes.Decode(encoded))
	for _, route := range page.Routes {
		bounds = append(bounds, string(route.Start))
	}
	return append(bounds, string(page.End))
}

func TestAClientLearnsNoKeyOutsideItsRightsFromRoutes(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	operator := s.conn(s.admin.Dialing, 0)
	for _, start := range []string{"a secret", "east/{00000005}", "secret/{42}"} {
		eventually(t, func() error {
			return second(api.NewAdminClient(operator).Split(ctx, &api.SplitRequest{Key: []byte(start)}))
		})
	}
	get := func(key string) *api.Batch {
		return &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}}}}
	}
	for node := range s.nodes {
		// A node's cache learns of the ranges that it routes to.
		for _, key := range []string{"east/", "east/~"} {
			value(api.NewKVClient(s.conn(s.admin.Dialing, node)).Do(ctx, &api.Request{Batch: get(key)}))
		}
	}
	eventually(t, func() error {
		page, err := api.NewKVClient(operator).Locate(ctx, new(api.LocateRequest))
		if err == nil && len(page.Ranges) < 4 {
			return fmt.Errorf("the splits are not in %v", page)
		}
		return err
	})

	for _, right := range []auth.Right{auth.Read, auth.LedgerRead} {
		app := s.issue("app", certs.Client, auth.Grant{Right: right, Prefix: "east/"})
		kv := api.NewKVClient(s.conn(app.Dialing, 0))
		for key, want := range map[string]string{
			"": `["" "east/"]`, "b": `["" "east/"]`, "east/": `["east/" "east/{00000005}" "east0"]`,
			"east/~": `["east/{00000005}" "east0"]`, "secret/{41}": `["east0" ""]`, "secret/{43}": `["east0" ""]`,
		} {
			var listed []string
			page := value(kv.Locate(ctx, &api.LocateRequest{Key: []byte(key)}))
			for _, located := range page.Ranges {
				listed = append(listed, string(located.Range.Start))
			}
			listed = append(listed, string(page.Ranges[len(page.Ranges)-1].Range.End))
			cached := boundsIn(value(kv.Locate(ctx, &api.LocateRequest{Key: []byte(key), Cached: true})).Routes)
			if fmt.Sprintf("%q", listed) != want || fmt.Sprintf("%q", cached) != want {
				t.Errorf("with %s, a lookup of %q shows %q, or %q from the cache, and should show %s", right, key, listed, cached, want)
			}
		}

		own := value(client.Dial(ctx, []string{s.nodes[0].cfg.Addr}, client.Options{Certs: app.dir}))
		defer own.Close()
		if err := errors.Join(own.Preload(ctx, client.Span{}), second(ledger.New(own).Balance(ctx, ledger.Merchant{Region: "east", Number: 7}))); err != nil {
			t.Errorf("with %s, a Go client got %v", right, err)
		}
		if _, err := own.Get(ctx, "secret/{42}"); !errors.Is(err, client.ErrDenied) {
			t.Errorf("with %s, a read of a hidden key gave %v", right, err)
		}
	}

	// All but the holder answer with a redirect, or pass the request on and tell its route.
	app, redirects, directions := s.issue("app", certs.Client, auth.Grant{Right: auth.Read, Prefix: "east/"}), 0, 0
	for node := range s.nodes {
		stream := value(api.NewKVClient(s.conn(app.Dialing, node)).Stream(ctx))
		sent := []*api.Request{{Tag: 1, Batch: get("east/~")}, {Tag: 2, Batch: get("east/"), Forward: true, Unrouted: true}}
		if err := stream.Send(&api.Requests{Requests: sent}); err != nil {
			t.Fatal(err)
		}
		for answered := 0; answered < len(sent); {
			for _, resp := range value(stream.Recv()).Responses {
				if answered++; bytes.Contains(value(resp.MarshalVT()), []byte("secret")) {
					t.Errorf("node %d answered %v", node, resp)
				}
				if resp.Error.GetRange() != nil {
					redirects++
				}
				if len(resp.Routes) > 0 {
					directions++
				}
			}
		}
	}
	if redirects == 0 || directions == 0 {
		t.Errorf("there were %d redirects and %d routes, so this shows nothing", redirects, directions)
	}
}
