package cli

import (
	"context"
	"os"
	"slices"
	"testing"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/ledger"
)

func TestAnAccountInWhichALostSpanEndsIsSuspended(t *testing.T) {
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
}

// whole has one range, of which no key is lost.
type whole struct{ api.UnimplementedAdminServer }

func (whole) Ranges(context.Context, *api.RangesRequest) (*api.RangesResponse, error) {
	return &api.RangesResponse{Ranges: []*api.ReplicaView{{Range: &api.Range{Id: 1}, Serving: true}}}, nil
}

func TestARepeatReconcilesTheAccountsThatAnInterruptedCommandHasFilled(t *testing.T) {
	serveKeys(t, 0, func(s *grpc.Server) { api.RegisterAdminServer(s, whole{}) })
	const none, sound, searching = "No such keys are lost.\n", "0 0 0 0 0 0", "Looking for"
	put := func(n, head string) step {
		return step{args: "put|east/{0000000" + n + "}/balance|" + head, out: "OK\n"}
	}
	want := func(n, head string) step { return step{args: "get east/{0000000" + n + "}/balance", out: head} }
	runSteps(t,
		put("1", "suspended "+sound), put("2", "suspended 5 1 0 0 0 0"), put("3", "suspended "+sound), put("4", "5 1 0 0 0 0"),
		step{args: "lost release", out: none}, want("1", "suspended "+sound),
		step{args: "lost release --confirm --prefix east/{00000001}/hold/", out: none, err: searching}, want("1", sound), want("3", "suspended "+sound),
		step{args: "lost release --confirm", code: exitNo, out: none, err: "east/2: "}, want("3", sound),
		step{args: "lost release --confirm --from east/{00000003", out: none, err: searching},
	)
}

// onWrite calls itself for each write.
type onWrite func()

func (f onWrite) Write(p []byte) (int, error) {
	f()
	return len(p), nil
}

func TestACommandsOwnAccountsGoOnBeforeItLooksForOthers(t *testing.T) {
	serveKeys(t, 0)
	const head, sound = "east/{00000001}/balance", "0 0 0 0 0 0"
	runSteps(t, step{args: "put|" + head + "|suspended " + sound, out: "OK\n"})
	cmd, announced := new(cobra.Command), false
	cluster := addClusterFlags(cmd, certs.Admin)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		own := partedAccounts{cluster: cluster, merchants: []ledger.Merchant{{Region: "east", Number: 1}}}
		return own.reconcile(cmd, keys.NewSet(keys.Span{}))
	}
	cmd.SetArgs([]string{"--addr", os.Getenv("LEASEKEEPER_ADDR")})
	cmd.SetErr(onWrite(func() {
		announced = true
		runSteps(t, step{args: "get " + head, out: sound})
	}))
	if err := cmd.ExecuteContext(t.Context()); err != nil || !announced {
		t.Errorf("the search was announced: %v: %v", announced, err)
	}
}
