package cli

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/ledger"
)

func TestAnAccountInsideAMergedSpanIsSuspended(t *testing.T) {
	var heads []keys.Span
	for _, account := range []string{"east/{00000001}", "east/{00000002}", "east/{00000003}"} {
		heads = append(heads, keys.Span{Start: []byte(account + "/balance"), End: []byte(account + "/currency")})
	}
	suspends := func(number uint32, lost ...keys.Span) bool {
		return slices.Contains(accountsPartedBy(keys.NewSet(lost...), nil).merchants, ledger.Merchant{Region: "east", Number: number})
	}
	merged := keys.Span{Start: heads[0].Start, End: heads[2].End} // This is what release 0.3 makes of a long list.
	if !suspends(2, heads...) || !suspends(1, merged) || !suspends(3, merged) {
		t.Error("an account in which a span ends is not suspended")
	}
	var bug error
	if !suspends(2, merged) {
		bug = errors.New("an account that has lost only its head passes for wholly lost")
	}
	known.Failure(t, "merged-lost-spans", bug)
}

// whole has one range, of which no key is lost.
type whole struct{ api.UnimplementedAdminServer }

func (whole) Ranges(context.Context, *api.RangesRequest) (*api.RangesResponse, error) {
	return &api.RangesResponse{Ranges: []*api.ReplicaView{{Range: &api.Range{Id: 1}, Serving: true}}}, nil
}

func TestARepeatReconcilesTheAccountsThatAnInterruptedCommandHasFilled(t *testing.T) {
	serveKeys(t, 0, func(s *grpc.Server) { api.RegisterAdminServer(s, whole{}) })
	const none, sound = "No such keys are lost.\n", "0 0 0 0 0 0"
	put := func(n, head string) step {
		return step{args: "put|east/{0000000" + n + "}/balance|" + head, out: "OK\n"}
	}
	want := func(n, head string) step { return step{args: "get east/{0000000" + n + "}/balance", out: head} }
	runSteps(t,
		put("1", "suspended "+sound), put("2", "suspended 5 1 0 0 0 0"), put("3", "suspended "+sound), put("4", "5 1 0 0 0 0"),
		step{args: "lost release", out: none}, want("1", "suspended "+sound),
		step{args: "lost release --confirm --prefix east/{00000001}/hold/", out: none}, want("1", sound), want("3", "suspended "+sound),
		step{args: "lost release --confirm", code: exitNo, out: none, err: "east/2: "}, want("3", sound),
		step{args: "lost release --confirm --from east/{00000003", out: none},
	)
}
