package verify

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// backupShards commands keep the continuous backup, and as many restore it.
	backupShards = 2
	// momentsPerRun is how many restores follow the last round.
	momentsPerRun = 2
	// Each command is killed at some age between these, and stays away for up to longestBreak.
	shortestLife, longestLife = 15 * time.Second, 90 * time.Second
	longestBreak              = 8 * time.Second
)

// continuous keeps a continuous backup through all of a run's faults, and then restores it to random moments.
type continuous struct {
	*run
	location string
	stop     context.CancelFunc
	running  sync.WaitGroup
	// tickers has one for each round that had traffic.
	tickers []*ticker
	// stops belongs to shard 0's goroutine until that ends.
	stops []time.Time
}

// momentsTally is what the restores to a moment have found.
type momentsTally struct {
	findings
	restores int
	posts    int64
}

func (r *run) startContinuous(ctx context.Context) *continuous {
	ctx, stop := context.WithCancel(ctx)
	c := &continuous{run: r, location: filepath.Join(r.dir, "continuous"), stop: stop}
	for shard := range backupShards {
		c.running.Go(func() {
			if err := c.follow(ctx, shard); err != nil {
				c.broke(&c.tally.moments.findings, "shard %d of the continuous backup: %v", shard, err)
			}
		})
	}
	return c
}

// follow runs one shard's command again and again, until ctx ends. It may fail to
// start, if a fault keeps it from the cluster, but once it has started it must never end by itself.
func (c *continuous) follow(ctx context.Context, shard int) error {
	output, err := os.Create(fmt.Sprintf("%s-%d.log", c.location, shard))
	if err != nil {
		return err
	}
	defer output.Close()
	dice := rand.New(rand.NewPCG(c.opts.Seed, uint64(2+shard)))
	for ctx.Err() == nil {
		life, kill := context.WithTimeout(ctx, shortestLife+time.Duration(dice.Int64N(int64(longestLife-shortestLife))))
		cmd := exec.CommandContext(life, c.lab.Binary(), "backup", c.location, "--follow", shardFlag(shard), "--addr", strings.Join(c.cluster.Addrs(), ","), "--certs=",
			"--timeout=2s", "--max-wait=15s", fmt.Sprint("--base-every=", max(c.opts.Duration/3, 30*time.Second)))
		var said strings.Builder
		cmd.Stderr = io.MultiWriter(output, &said)
		err := cmd.Run()
		killed := life.Err() != nil
		if kill(); !killed && strings.Contains(said.String(), "msg=following") {
			return errors.Join(fmt.Errorf("it stopped: see %s", output.Name()), err)
		}
		if shard == 0 && ctx.Err() == nil {
			c.stops = append(c.stops, time.Now())
		}
		sleep(ctx, time.Duration(dice.Int64N(int64(longestBreak))))
	}
	return nil
}

func shardFlag(shard int) string { return fmt.Sprintf("--shard=%d/%d", shard, backupShards) }

// close may be called on nil, and more than once.
func (c *continuous) close() {
	if c != nil {
		c.stop()
		c.running.Wait()
	}
}

// finish follows the last round. It may be called on nil.
func (c *continuous) finish(ctx context.Context) error {
	if c == nil || len(c.tickers) == 0 {
		return nil
	}
	windows, err := c.awaitWindows(ctx, c.tickers[len(c.tickers)-1].ended)
	if c.close(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	began, globErr := fs.Glob(os.DirFS(c.location), "events/restart-*")
	if err = cmp.Or(err, globErr, backupCourse{c.tally.firstWrongClock, c.stops, len(began)}.judge(windows)); err != nil {
		c.broke(&c.tally.moments.findings, "the continuous backup should have one window, up to the last round, and has %v: %v", windows, err)
		return nil
	}
	dice := rand.New(rand.NewPCG(c.opts.Seed, 2+backupShards))
	for range momentsPerRun {
		// Faults may have delayed the first base.
		t := c.tickers[dice.IntN(len(c.tickers))]
		length := min(t.ended.Sub(t.began), t.ended.Sub(windows[0].From))
		if length <= 0 {
			continue
		}
		moment := restoredFor(windows, t.ended.Add(-time.Duration(dice.Int64N(int64(length)))))
		c.say("Restoring the continuous backup to %v, in round %d.", seconds(moment.Sub(c.log.began)), t.number)
		t.cleanups = nil // The round has run its own.
		if err := errors.Join(c.judgeMoment(ctx, t, moment), t.cleanUp()); err != nil {
			return fmt.Errorf("restoring to %v: %w", moment, err)
		}
	}
	return nil
}

// awaitWindows checks the whole backup, until it has the given time.
func (c *continuous) awaitWindows(ctx context.Context, until time.Time) ([]window, error) {
	for deadline := time.Now().Add(repairTimeout); ; sleep(ctx, time.Second) {
		var checked struct {
			To      time.Time
			Windows []window
		}
		out, err := exec.CommandContext(ctx, c.lab.Binary(), "restore", c.location, "--check", "--json", "--certs=").Output()
		if exit, failed := errors.AsType[*exec.ExitError](err); failed {
			err = fmt.Errorf("%s%s", out, exit.Stderr)
		} else if err == nil {
			err = json.Unmarshal(out, &checked)
		}
		if err == nil && checked.To.Before(until) {
			err = fmt.Errorf("it has not reached %v", until)
		}
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return checked.Windows, err
		}
	}
}

// judgeMoment restores a new cluster to a moment of t's round. It must have all that was acknowledged before
// then and nothing that was sent after, with every transfer and transaction whole.
func (c *continuous) judgeMoment(ctx context.Context, t *ticker, moment time.Time) error {
	_, nodes, err := t.startOtherCluster(ctx, "moment")
	if err != nil {
		return err
	}
	addrs := []string{nodes[0].Addr}
	var shards errgroup.Group
	for shard := range backupShards {
		shards.Go(func() error {
			return c.command(ctx, addrs, "restore", c.location, "--at="+moment.Format(time.RFC3339Nano), shardFlag(shard), fmt.Sprint("--nodes=", len(nodes)))
		})
	}
	if err := shards.Wait(); err != nil {
		return err
	}
	kv, err := client.Dial(ctx, addrs, client.Options{})
	if err != nil {
		return err
	}
	defer kv.Close()

	found := &c.tally.moments
	// The cut may be before the round, and the ticks of an earlier one then show where it is.
	var ticks []tick
	var present []bool
	for n := slices.Index(c.tickers, t); n >= 0 && !slices.Contains(present, true); n-- {
		stored, err := c.tickers[n].read(ctx, kv)
		if err != nil {
			return err
		}
		ticks, present = slices.Concat(c.tickers[n].ticks, ticks), slices.Concat(stored, present)
	}
	asOf, right := t.findCut(ticks, present, moment)
	if !right {
		return nil
	}
	posts := make([]byte, postedBy(ticks, asOf))
	if _, err := c.posts.ReadAt(posts, 0); err != nil {
		return err
	}
	v, err := workload.Verify(ctx, ledger.New(kv), bytes.NewReader(posts[:bytes.LastIndexByte(posts, '\n')+1]), requestTimeout, func(int64) {})
	if err != nil && len(posts) > 0 {
		return err
	}
	if found.posts += v.Posts; err == nil && v.Err() != nil {
		t.broke(&found.findings, "after a restore to a moment: %v", v.Err())
	}
	return errors.Join(c.checkBanks(ctx, kv, asOf), t.judgeRestoredTransactions(ctx, kv, asOf), t.judgeRestoredPeriods(ctx, kv, asOf))
}

// findCut judges the ticks that a restore has. It returns a time before which all that was acknowledged must be there too.
func (t *ticker) findCut(ticks []tick, present []bool, moment time.Time) (asOf time.Time, right bool) {
	t.tally.moments.restores++
	last, err := judgeTicks(ticks, present, moment, t.earliness(moment))
	switch {
	case err != nil:
		t.broke(&t.tally.moments.findings, "%v", err)
		return asOf, false
	case t.earliness(moment) == clockSlack && (last < 0 || ticks[last].sent.Before(t.began)):
		return moment.Add(-clockSlack), true
	case last < 0:
		// The cut is before the run's first tick.
		return t.log.began, true
	}
	return ticks[last].sent.Add(-clockSlack), true
}
