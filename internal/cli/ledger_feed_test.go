package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
)

func TestAFeedPrintsNoEventAgainAfterChangingNodes(t *testing.T) {
	var out strings.Builder
	cmd := new(cobra.Command)
	cmd.SetOut(&out)
	f := ledgerFeed{out: feedPrinter{cmd: cmd}, told: map[toldEvent]int64{}}
	changed := func(revision int64) *api.AccountEvent {
		return &api.AccountEvent{Merchant: &api.Merchant{Region: "east", Number: 1}, Kind: "hold-changed", Id: "h", Held: revision, Revision: revision}
	}
	for _, events := range [][]*api.AccountEvent{{changed(1)}, {changed(1), changed(2)}} {
		if err := f.print(&api.LedgerFeedResponse{Events: events}); err != nil {
			t.Fatal(err)
		}
	}
	if want := "hold-changed\teast/1\th\t1\nhold-changed\teast/1\th\t2\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}
