//go:build faults

package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

func postCall(m ledger.Merchant, id string) *api.BatchCall {
	return &api.BatchCall{Call: &api.BatchCall_Post{Post: &api.PostRequest{Merchant: merchantProto(m), Posting: &api.Posting{Id: id, Amount: 1}}}}
}

// loseWestsRange kills a majority of the range of west/1, and of no range of east/1. It returns a node that is left.
func (c cluster) loseWestsRange(t *testing.T) lab.Node {
	conn := must(rpc.Dial(c.Addrs()[0], nil))(t)
	defer conn.Close()
	replicas := func(region string) (ids []lab.NodeID) {
		key := []byte(ledger.Merchant{Region: region, Number: 1}.String())
		for _, r := range must(api.NewKVClient(conn).Locate(c.ctx, &api.LocateRequest{Key: key, Limit: 1}))(t).Ranges[0].Range.Replicas {
			ids = append(ids, lab.NodeID(r.NodeId))
		}
		return ids
	}
	east, west := replicas("east"), replicas("west")
	shared := func(id lab.NodeID) bool { return slices.Contains(east, id) }
	only := slices.DeleteFunc(slices.Clone(west), shared)
	killed := slices.Concat(only, slices.DeleteFunc(west, func(id lab.NodeID) bool { return !shared(id) }))[:3]
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: killed}))
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n lab.Node) bool { return shared(n.ID) && !slices.Contains(killed, n.ID) })]
}

// The stuck calls come first, and are more than run at once.
func TestARangeThatIsDownFailsOnlyItsOwnCallsOfABatch(t *testing.T) {
	t.Parallel()
	const stuck, healthy, timeout = 1500, 100, 4 * time.Second
	c := newClusterOf(t, 9, 3)
	node := c.loseWestsRange(t)
	service := c.servedLedger(t).nodes[node.ID-1]
	c.within(t, settleTimeout, func(ctx context.Context) error {
		_, err := service.Post(ctx, postCall(ledger.Merchant{Region: "east", Number: 1}, "first").GetPost())
		return err
	})
	batch := func(id string) *api.LedgerBatch {
		req := new(api.LedgerBatch)
		for i := range uint32(stuck + healthy) {
			m := ledger.Merchant{Region: "west", Number: 1 + i}
			if i >= stuck {
				m.Region = "east"
			}
			req.Calls = append(req.Calls, postCall(m, id))
			req.Calls[i].Tag = uint64(i)
		}
		return req
	}

	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	for i, answer := range must(service.Batch(ctx, batch("a")))(t).Answers {
		if name := answer.GetError().GetName(); i < stuck && name != "unavailable" && name != "outcome-unknown" && name != "overloaded" || i >= stuck && answer.GetPost().GetSeq() != 1 {
			t.Fatalf("call %d got %v", i, answer)
		}
	}

	// On a stream, the healthy calls' answers do not wait for the others to give up.
	stream := must(service.BatchStream(c.ctx))(t)
	check(t, stream.Send(batch("b")))
	for answered := 0; answered < healthy; {
		for _, answer := range must(stream.Recv())(t).Answers {
			if answered++; answer.Tag < stuck || answer.GetPost().GetSeq() != 2 {
				t.Fatalf("after %d answers came %v", answered-1, answer)
			}
		}
	}
}

func TestBatchesAndWholeLedgerJobsWorkHalfWayThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	const accounts = 60
	u := newUpgrading(t, buildPrevious(t), 6, allSix...)
	u.roll(t, present, 1, 3, 5)
	books, nodes := u.ledger(t), u.servedLedger(t).nodes
	var openings []ledger.Opening
	var calls []*api.BatchCall
	var rows strings.Builder
	for n := range uint32(accounts) {
		m := ledger.Merchant{Region: []string{"east", "central", "west"}[n%3], Number: 1 + n}
		openings = append(openings, ledger.Opening{Merchant: m, Currency: "EUR"})
		legs := []*api.Leg{{Merchant: merchantProto(m), Amount: -1}, {Merchant: merchantProto(openings[0].Merchant), Amount: 1}}
		if calls = append(calls, postCall(m, "a"), postCall(m, "b")); n > 0 {
			calls = append(calls, &api.BatchCall{Call: &api.BatchCall_Transfer{Transfer: &api.LedgerTransferRequest{Id: fmt.Sprint("t", n), Legs: legs}}})
		}
		fmt.Fprintf(&rows, "%s,ID,5\n", m.Name())
	}
	for _, outcome := range must(books.OpenEach(u.ctx, openings))(t) {
		check(t, outcome.Err)
	}
	if _, err := nodes[1].Batch(u.ctx, &api.LedgerBatch{Calls: calls}); status.Code(err) != codes.Unimplemented {
		t.Errorf("a node of the previous release answers a batch with %v", err)
	}
	for i, answer := range must(nodes[0].Batch(u.ctx, &api.LedgerBatch{Calls: calls}))(t).Answers {
		if answer.GetError() != nil {
			t.Fatalf("%v got %v", calls[i], answer)
		}
	}

	entries := 2*accounts + 2*(accounts-1)
	for i, node := range u.Nodes[:2] {
		file := filepath.Join(t.TempDir(), "rows.csv")
		check(t, os.WriteFile(file, []byte("account,id,amount\n"+strings.ReplaceAll(rows.String(), "ID", fmt.Sprint("import", i))), 0o600))
		entries += accounts
		for _, step := range [][3]string{
			{"import", file, fmt.Sprintf("%d rows posted, 0 posted earlier, 0 refused", accounts)},
			{"reconcile", "--all", fmt.Sprintf("accounts that add up: %d, entries: %d", accounts, entries)},
		} {
			if out := must(u.runCLI("ledger", step[0], step[1], "--addr", node.Addr))(t); !strings.Contains(out, step[2]) {
				t.Errorf("through node %d, %s printed %s", node.ID, step[0], out)
			}
		}
	}
}
