//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/books"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// accountIn returns the prefix of an account in the given one of identityRanges ranges.
func accountIn(r int) string {
	return fmt.Sprintf("%s/{%08d}/", lab.Regions[r*len(lab.Regions)/identityRanges], r*lab.MerchantsPerRange+1)
}

// moveMoney starts transactions between accounts, of which each range has one.
func (c estate) moveMoney(t *testing.T) (b *books.Books, stop func()) {
	var accounts []string
	for r := range identityRanges {
		accounts = append(accounts, accountIn(r))
	}
	kv := c.connect(t)
	b = books.New(accounts)
	stop = b.Start(c.ctx, slices.Repeat([]*client.Client{kv}, 12), 10*time.Millisecond, 2*time.Second, newSeed(t, "transactions"))
	t.Cleanup(stop)
	c.awaitTransfers(t, b)
	return b, stop
}

func (c estate) awaitTransfers(t *testing.T, b *books.Books) {
	t.Helper()
	want := b.Count(books.Transfer, books.Done) + 15
	c.within(t, settleTimeout, func(context.Context) error {
		if done := b.Count(books.Transfer, books.Done); done < want {
			return fmt.Errorf("%d of %d transfers are done", done, want)
		}
		return nil
	})
}

// readBooks also shows that nothing stays locked, since its reads wait for every open part.
func (c estate) readBooks(t *testing.T, b *books.Books) (stored [][]*client.KeyValue) {
	t.Helper()
	kv := c.connect(t)
	c.within(t, settleTimeout, func(ctx context.Context) (err error) {
		stored, err = b.Read(ctx, kv)
		return err
	})
	t.Logf("%d transfers were acknowledged, and %d had unknown outcomes", b.Count(books.Transfer, books.Done), b.Count(books.Transfer, books.Unknown))
	return stored
}

func TestTransactionsAreWholeThroughDeadDriversAndSplits(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	b, stop := c.moveMoney(t)
	for id := range lab.NodeID(3) {
		must(c.runCLI("range", "split", strings.TrimSuffix(accountIn(10*int(id)), "/")))(t)
		c.killAll(t, id+1)
		c.awaitTransfers(t, b)
		c.startAll(t, id+1)
	}
	// The callers give up meanwhile, so only the leaseholders can finish what was open.
	c.killAll(t, c.IDs()...)
	stop()
	c.startAll(t, c.IDs()...)
	check(t, b.Judge(c.readBooks(t, b)))
}

func TestARestoredClusterFinishesTheTransactionsThatWereOpen(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	b, stop := c.moveMoney(t)
	// The last range takes ten seconds to restore at the rate below.
	check(t, c.connect(t).Put(c.ctx, "west/~ballast", make([]byte, 500_000)))
	var dir string
	var loss books.Loss
	for parts := int64(0); parts < 15; t.Logf("the backup has %d parts of transactions", parts) {
		dir, loss.Since = t.TempDir(), b.Now()
		c.begin(t, "backup", dir).finish(t)
		for _, piece := range readManifest(t, dir).Pieces {
			parts += piece.Parts
		}
	}
	stop()
	c.loseEverything(t)
	// The second restore must not wait for the locks of the parts that the first has loaded.
	killed := c.begin(t, "restore", dir, "--nodes=5", "--rate=50kB")
	c.within(t, settleTimeout, func(context.Context) error {
		if c.metric(t, "open_parts", c.Nodes...) == 0 {
			return errors.New("no open part has been loaded")
		}
		return nil
	})
	check(t, killed.Process.Kill())
	if killed.Wait() == nil {
		t.Fatal("the restore was over before it was killed")
	}
	c.begin(t, "restore", dir).finish(t)
	check(t, b.JudgeAfter(loss, c.readBooks(t, b)))
	c.tryTxnCommand(t)
}

// tryTxnCommand runs each branch of a txn across two regions.
func (c estate) tryTxnCommand(t *testing.T) {
	t.Helper()
	pay := func(id, amount string) string {
		out, _ := c.runCLI("txn", "--if", "missing west/{b}/"+id, "--then", "add east/{a}/n -"+amount+" min -10", "--then", "add west/{b}/n "+amount+" as sum",
			"--then", "put west/{b}/"+id+" ${sum}", "--else", "add east/{a}/repeats 1", "--else", "get west/{b}/"+id)
		return out
	}
	for _, step := range []struct{ id, amount, want string }{
		{"p1", "7", "min -10 -> -7\nadd west/{b}/n 7 as sum -> 7\n"},
		// The floor would be broken too, but the condition comes first.
		{"p1", "7", "repeats 1 -> 1\nget west/{b}/p1 -> 1 key\n  west/{b}/p1  7\n"},
		{"p2", "7", "nothing was changed"},
		{"p2", "3", "min -10 -> -10\nadd west/{b}/n 3 as sum -> 10\n"},
	} {
		if out := pay(step.id, step.amount); !strings.Contains(out, step.want) {
			t.Fatalf("paying %s as %s gave:\n%s\nwant:\n%s", step.amount, step.id, out, step.want)
		}
	}
}

// Two nodes miss many transactions, and then three others are lost in the middle of more. So
// some ranges are rebuilt without their votes, while the other parts of those transactions are still open.
func TestSurvivingRangesAgreeOnEachTransactionAfterARecovery(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 9, identityRanges)
	b, stop := c.moveMoney(t)
	voters := c.machinesOf(t, accountIn(0))
	doomed, behind := voters[:3], voters[3:]
	c.killAll(t, behind...)
	c.awaitTransfers(t, b)
	c.killAll(t, doomed...)
	stop()
	c.startAll(t, behind...)

	advice := regexp.MustCompile(`--lost (\S+) --confirm`)
	c.within(t, settleTimeout, func(context.Context) error {
		out, err := c.runCLI("recover")
		if lost := advice.FindStringSubmatch(out); lost == nil || lost[1] != c.lostIDs(t, doomed...) {
			return fmt.Errorf("the plan is (%w):\n%s", err, out)
		}
		_, err = c.runCLI("recover", "--confirm", "--lost", c.lostIDs(t, doomed...))
		return err
	})

	stored, kv, loss := c.readBooks(t, b), c.connect(t), books.Loss{Since: b.Now()}
	for account := range identityRanges {
		if must(kv.Do(c.ctx, client.Batch{Then: []client.Op{client.Get(accountIn(account))}}))(t).RecoveryEpoch != 0 {
			loss.Rebuilt = append(loss.Rebuilt, account)
		}
	}
	if n := len(loss.Rebuilt); n == 0 || n == identityRanges {
		t.Fatalf("%d of %d accounts were rebuilt, and the test needs some of each kind", n, identityRanges)
	}
	t.Logf("%d accounts were rebuilt. Counting those too: %v", len(loss.Rebuilt), b.JudgeAfter(books.Loss{Since: b.Now()}, stored))
	check(t, b.JudgeAfter(loss, stored))
	c.tryTxnCommand(t)
}
