//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

// stallingLink carries a client's connections. While it is stalled it keeps what the
// client sends, as a network can, and delivers that even if the client has given up.
type stallingLink struct {
	mu sync.Mutex
	// kept is nil unless the link is stalled.
	kept map[net.Conn][]byte
}

type stallingConn struct {
	net.Conn
	link *stallingLink
}

func (l *stallingLink) dial(t *testing.T, c cluster) *client.Client {
	dialer := grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return stallingConn{conn, l}, nil
	})
	kv := must(client.Dial(c.ctx, c.Addrs(), client.Options{DialOptions: []grpc.DialOption{dialer}}))(t)
	t.Cleanup(func() { check(t, kv.Close()) })
	return kv
}

func (l *stallingLink) stall() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kept = map[net.Conn][]byte{}
}

func (l *stallingLink) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for conn, data := range l.kept {
		_, _ = conn.Write(data) // A node may have closed a connection that never greeted it.
	}
	l.kept = nil
}

func (c stallingConn) Write(data []byte) (int, error) {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if c.link.kept == nil {
		return c.Conn.Write(data)
	}
	c.link.kept[c.Conn] = append(c.link.kept[c.Conn], data...)
	return len(data), nil
}

func (c stallingConn) Close() error {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if c.link.kept != nil {
		return nil
	}
	return c.Conn.Close()
}

func TestADeclinedPayoutNeverApplies(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	type postFunc func(ctx context.Context, kv *client.Client, id string, amount int64) error
	shop, naive, zero := ledger.Merchant{Region: "east", Number: 1}, ledger.Merchant{Region: "east", Number: 2}, new(int64(0))
	for name, run := range map[string]struct {
		merchant ledger.Merchant
		post     postFunc
		declined error
		want     int64
	}{
		"format 2": {shop, func(ctx context.Context, kv *client.Client, id string, amount int64) error {
			_, err := ledger.New(kv).Post(ctx, shop, ledger.Posting{ID: id, Amount: amount, Floor: zero})
			return err
		}, ledger.ErrDeclined, 1010},
		// This shows that the stalled attempt does arrive, and so that the test can fail.
		"a decline that is not recorded is paid": {naive, func(ctx context.Context, kv *client.Client, id string, amount int64) error {
			record := naive.String() + "/id/" + id
			_, err := kv.Do(ctx, client.Batch{
				If:   []client.Condition{client.Missing(record)},
				Then: []client.Op{client.Add(naive.String()+"/balance", amount, client.AtLeast(0)), client.Put(record, nil)},
			})
			return err
		}, client.ErrOutOfBounds, 510},
	} {
		t.Run(name, func(t *testing.T) {
			var link stallingLink
			stalled, other := link.dial(t, c), c.connect(t)
			check(t, run.post(c.ctx, stalled, "opening", 10))
			// A client connects to a holder only once it has wanted it a few times, and nothing
			// is sent on a connection that the stall keeps from opening.
			for range 8 {
				check(t, run.post(c.ctx, stalled, "opening", 10))
			}

			link.stall()
			defer link.release()
			ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
			defer cancel()
			if err := run.post(ctx, stalled, "payout", -500); !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Fatalf("over the stalled link: %v", err)
			}
			if err := run.post(c.ctx, other, "payout", -500); !errors.Is(err, run.declined) {
				t.Fatalf("the repeat: %v", err)
			}
			check(t, run.post(c.ctx, other, "sale", 1000))
			link.release()
			c.hold(t, 2*time.Second)
			if got := must(ledger.New(other).Balance(c.ctx, run.merchant))(t); got != run.want {
				t.Errorf("the balance is %d, want %d", got, run.want)
			}
			must(ledger.New(other).Reconcile(c.ctx, shop))(t)
		})
	}
}

// The posts are the specification's own vectors, sent as any language would send them.
// Such a post is taken only until the upgrade is final.
func TestAPostWrittenFromTheDocsAppliesOnce(t *testing.T) {
	t.Parallel()
	c := newUpgrading(t, buildPrevious(t), 3, 6).cluster
	conn := must(grpc.NewClient(c.Addrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	defer conn.Close()
	page := must(os.ReadFile("../../ledger/testdata/vectors.md"))(t)
	send := func(name string) *api.BatchResult {
		vector := regexp.MustCompile(`(?s)\*\*` + name + "\\*\\*.*?```textproto\n(.*?)```").FindSubmatch(page)
		req := &api.Request{Batch: new(api.Batch)}
		check(t, prototext.Unmarshal(vector[1], req.Batch))
		resp := must(api.NewKVClient(conn).Do(c.ctx, req))(t)
		if resp.Error != nil {
			t.Fatalf("vector %s: %v", name, resp.Error)
		}
		return resp.Result
	}
	for _, name := range []string{"post", "decline", "floor"} {
		send(name)
	}
	books, shop := c.ledger(t), ledger.Merchant{Region: "east", Number: 42}
	must(books.Archive(c.ctx, shop, 1))(t)
	for _, name := range []string{"post", "decline"} {
		if got := send(name); got.Succeeded || got.FailedCondition != 1 {
			t.Errorf("once its ID is archived, vector %s gets %v", name, got)
		}
	}
	got, err := books.Post(c.ctx, shop, ledger.Posting{ID: "sale-1", Amount: 4000, Data: []byte("beans")})
	if err != nil || got != (ledger.Receipt{Seq: 1, Balance: 4000, Repeat: true}) {
		t.Errorf("its repeat from Go: %+v, %v", got, err)
	}
	if _, err := books.Post(c.ctx, shop, ledger.Posting{ID: "payout-1", Amount: -5000}); !errors.Is(err, ledger.ErrDeclined) {
		t.Errorf("the repeat of its decline from Go: %v", err)
	}
	if s := must(books.Reconcile(c.ctx, shop))(t); s != (ledger.Statement{Entries: 2, Balance: 1500}) {
		t.Errorf("the statement is %+v", s)
	}
}

func TestTheWorkloadLeavesARealLedgerAlone(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 6)
	kv := c.connect(t)
	books := ledger.New(kv)
	var posts sync.WaitGroup
	for number := 0; number < c.Merchants; number += 9 {
		m := ledger.Merchant{Region: lab.Regions[number*len(lab.Regions)/c.Merchants], Number: uint32(number)}
		posts.Go(func() {
			_, first := books.Post(c.ctx, m, ledger.Posting{ID: "a", Amount: 100})
			_, second := books.Post(c.ctx, m, ledger.Posting{ID: "b", Amount: 20})
			_, archived := books.Archive(c.ctx, m, 1)
			if err := errors.Join(first, second, archived); err != nil {
				t.Error(err)
			}
		})
	}
	posts.Wait()
	realKey := regexp.MustCompile(`^[a-z]+/\{[0-9]{8}(\}|~e/|~id/)`)
	realKeys := func() (all []string) {
		for found, err := range kv.All(c.ctx, client.Span{}, client.ScanOptions{}) {
			check(t, err)
			if realKey.Match(found.Key) {
				all = append(all, fmt.Sprintf("%s at version %d", found.Key, found.Version))
			}
		}
		return all
	}
	before := realKeys()

	saved := filepath.Join(t.TempDir(), "posts.jsonl")
	traffic := []string{"workload", "ledger", "--profile", "night", "--rate", "300", "--duration", "2s"}
	must(c.runCLI(append(traffic, "--addr", c.Addrs()[0], "--merchants", fmt.Sprint(c.Merchants), "--preload", "1")...))(t)
	must(c.runCLI(append(traffic, "--dir", c.Dir(), "--save", saved)...))(t)
	must(c.runCLI("workload", "check", "--dir", c.Dir(), saved))(t)
	if after := realKeys(); len(before) == 0 || strings.Join(after, "\n") != strings.Join(before, "\n") {
		t.Errorf("merchants had %d keys, and now have %d or other versions", len(before), len(after))
	}
}
