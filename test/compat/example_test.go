package compat

import (
	"bufio"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

func TestTheNodeExampleWaitsUnderASecondWhenANodeFails(t *testing.T) {
	for name, run := range map[string]struct {
		fault                    lab.Kind
		callsHolder, holderFails bool
	}{
		"the node called is paused":         {fault: lab.Pause},
		"the node called is killed":         {fault: lab.Kill},
		"the holder is paused":              {fault: lab.Pause, holderFails: true},
		"the holder is called, then paused": {fault: lab.Pause, callsHolder: true, holderFails: true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, shop := bounded(t), ledger.Merchant{Region: "east", Number: 1}
			l := must(lab.Up(ctx, lab.Options{
				Dir: t.TempDir(), Nodes: 5, Ranges: 3, RTT: &lab.DefaultRTT, Port: must(lab.FreePort(t.Context(), 5))(t), Binary: filepath.Join(bin, "leasekeeper"),
			}))(t)
			defer func() { must(0, l.Down(context.Background()))(t) }()
			c := must(l.Cluster())(t)
			kv := must(client.Dial(ctx, c.Addrs(), client.Options{}))(t)
			defer kv.Close()
			holder := lab.NodeID(must(kv.Do(ctx, client.Batch{Then: []client.Op{client.Get(shop.String())}}))(t).Node)
			called := slices.IndexFunc(c.Nodes, func(n lab.Node) bool { return (n.ID == holder) == run.callsHolder })
			victim := c.Nodes[called].ID
			if run.holderFails {
				victim = holder
			}

			addrs := c.Addrs()
			cmd := exec.CommandContext(ctx, "node", slices.Concat([]string{"../../examples/node/shop.js", "east", "1"}, addrs[called:], addrs[:called])...)
			cmd.Stderr = os.Stderr
			input, output := must(cmd.StdinPipe())(t), bufio.NewReader(must(cmd.StdoutPipe())(t))
			must(0, cmd.Start())(t)
			must(output.ReadString('\n'))(t)
			time.Sleep(time.Second)
			must(0, l.Inject(ctx, lab.Fault{Kind: run.fault, Nodes: []lab.NodeID{victim}}))(t)
			time.Sleep(3 * time.Second)
			// The copies that a paused node holds now arrive, long after their answers.
			must(0, l.HealOnly(ctx, lab.Pause))(t)
			time.Sleep(time.Second)
			must(0, input.Close())(t)
			var report struct{ Posts, WorstWaitMs int64 }
			must(0, json.NewDecoder(output).Decode(&report))(t)
			must(0, cmd.Wait())(t)

			t.Logf("%d posts, and a worst wait of %d ms", report.Posts, report.WorstWaitMs)
			if report.WorstWaitMs >= 1000 {
				t.Error("a post waited a second or more")
			}
			want := ledger.Statement{Entries: report.Posts + 1, Balance: report.Posts + 4000}
			if got := must(ledger.New(kv).Reconcile(ctx, shop))(t); got != want {
				t.Errorf("the ledger has %+v, want %+v", got, want)
			}
		})
	}
}
