//go:build faults

package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

// feedLine is an entry or a mark, as 'ledger feed --json' prints it.
type feedLine struct {
	Account, ID, Cursor string
	Seq                 int64 `json:",string"`
}

// startLedgerFeed returns the function that reads the command's next line.
func (c cluster) startLedgerFeed(t *testing.T) func() feedLine {
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Minute)
	cmd := exec.CommandContext(ctx, binary, "ledger", "feed", "--json", "--addr", strings.Join(c.Addrs(), ","))
	cmd.Stderr = os.Stderr
	lines := json.NewDecoder(must(cmd.StdoutPipe())(t))
	check(t, cmd.Start())
	t.Cleanup(func() {
		cancel()
		_ = cmd.Wait() // It is killed, unless it has failed as the test meant it to.
	})
	return func() (line feedLine) {
		check(t, lines.Decode(&line))
		return line
	}
}

func TestALedgerFeedOutlivesEveryNodeButNotARecovery(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, identityRanges)
	books, account, next := c.ledger(t), ledger.Merchant{Region: "east", Number: 1}, c.startLedgerFeed(t)
	first := next().Cursor
	for i := range int64(5) {
		// One of these is the node that the command calls, and one holds the account's lease.
		victim, id := lab.NodeID(i+1), fmt.Sprint("post", i)
		c.killAll(t, victim)
		must(books.Post(c.ctx, account, ledger.Posting{ID: id, Amount: 1}))(t)
		line := next()
		for line.Seq <= i { // That is a mark, or an entry that a resumed feed repeats.
			line = next()
		}
		if want := (feedLine{Account: "east/1", ID: id, Seq: i + 1}); line != want {
			t.Fatalf("the feed printed %+v, want %+v", line, want)
		}
		c.startAll(t, victim)
	}
	c.awaitCheck(t)

	c.killAll(t, 1, 2, 3)
	for id := range lab.NodeID(3) {
		check(t, c.Wipe(c.ctx, id+1))
	}
	c.startAll(t, 1, 2, 3)
	c.within(t, time.Minute, func(context.Context) error {
		_, err := c.runCLI("recover", "--confirm", "--lost", c.lostIDs(t, 1, 2, 3))
		return err
	})
	c.expectRefused(t, "a recovery may have undone changes", "ledger", "feed", "--cursor", first)
	c.expectRefused(t, "a recovery may have undone changes", "feed", "", "--cursor", first)

	next = c.startLedgerFeed(t)
	line := next()
	must(books.Post(c.ctx, account, ledger.Posting{ID: "recovered", Amount: 1}))(t)
	for line.Cursor != "" {
		line = next()
	}
	if line.ID != "recovered" {
		t.Errorf("a new feed printed %+v", line)
	}
}
