//go:build faults

package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

// balanceByJSON reads the balance of east/1, by the method Balance or List.
func balanceByJSON(ctx context.Context, n lab.Node, method, fields, clock string) (int64, error) {
	body := `{"merchant": {"region": "east", "number": 1}` + fields + `}`
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+n.HTTP+"/leasekeeper.v1.Ledger/"+method, strings.NewReader(body))
	if err != nil {
		return 0, err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Leasekeeper-Clock", clock)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	var answer struct {
		Message string
		Balance int64 `json:",string"`
		Entries []struct {
			Balance int64 `json:",string"`
		}
	}
	if err := json.NewDecoder(resp.Body).Decode(&answer); err != nil || resp.StatusCode != http.StatusOK {
		return 0, errors.Join(err, fmt.Errorf("%s: %s", resp.Status, answer.Message))
	}
	if len(answer.Entries) > 0 {
		return answer.Entries[0].Balance, nil
	}
	return answer.Balance, nil
}

// Both of east's machines wake cut off, with clocks which say that no time has passed. Reads that began
// after a post are waiting in their sockets.
func TestAFrozenRegionGivesNoStaleBalanceToACallerWithAClock(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	shop, books, east := ledger.Merchant{Region: "east", Number: 1}, c.ledger(t), must(c.InRegion("east"))(t)
	must(books.Post(c.ctx, shop, ledger.Posting{ID: "before", Amount: 1}))(t)
	now := func() string { return strconv.FormatInt(time.Now().UnixMilli(), 10) }
	readers := map[string]func(context.Context) (int64, error){}
	for _, id := range east {
		n := must(c.Node(id))(t)
		conn := must(rpc.Dial(n.Addr, nil))(t)
		defer conn.Close()
		readers[fmt.Sprint("gRPC at ", id)] = func(ctx context.Context) (int64, error) {
			resp, err := api.NewLedgerClient(conn).Balance(ctx, &api.BalanceRequest{Merchant: &api.Merchant{Region: shop.Region, Number: shop.Number}})
			return resp.GetBalance(), err
		}
		readers[fmt.Sprint("a JSON balance at ", id)] = func(ctx context.Context) (int64, error) { return balanceByJSON(ctx, n, "Balance", "", now()) }
		readers[fmt.Sprint("a JSON list at ", id)] = func(ctx context.Context) (int64, error) { return balanceByJSON(ctx, n, "List", `, "limit": 1`, now()) }
		if _, err := balanceByJSON(c.ctx, n, "Balance", "", "noon"); err == nil || !strings.Contains(err.Error(), "Unix milliseconds") {
			t.Errorf("a clock that is no number gave %v", err)
		}
	}
	for name, read := range readers {
		if got, err := read(c.ctx); got != 1 {
			t.Fatalf("%s: read %d before any fault: %v", name, got, err)
		}
	}

	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.FreezeMachine, Nodes: east}))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Cut, Nodes: east, To: c.IDs(east...)}))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Cut, Nodes: c.IDs(east...), To: east}))
	must(books.Post(c.ctx, shop, ledger.Posting{ID: "meanwhile", Amount: 1}))(t)
	ctx, stop := context.WithTimeout(c.ctx, 2*time.Second)
	defer stop()
	var reading sync.WaitGroup
	for name, read := range readers {
		for range 4 {
			reading.Go(func() {
				if got, err := read(ctx); err == nil && got != 2 {
					t.Errorf("%s: read %d after 2 was acknowledged", name, got)
				}
			})
		}
	}
	c.hold(t, 300*time.Millisecond)
	healed := c.HealOnly(c.ctx, lab.FreezeMachine, east...)
	reading.Wait()
	check(t, errors.Join(healed, c.Heal(c.ctx)))
}
