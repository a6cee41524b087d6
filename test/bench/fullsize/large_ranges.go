package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// keysAtOnce hides the round trips of writing a key to each range.
const keysAtOnce = 256

// manyRanges has one key in each range.
func manyRanges(c *cluster, ranges int) []step {
	key := func(r int) string {
		return fmt.Sprintf("%s/{%08d}/key", lab.Regions[r*len(lab.Regions)/ranges], r*lab.MerchantsPerRange)
	}
	eachKey := func(do func(ctx context.Context, key string) error) func(context.Context) error {
		return func(ctx context.Context) error {
			all, running := errgroup.WithContext(ctx)
			all.SetLimit(keysAtOnce)
			for r := 0; r < ranges && running.Err() == nil; r++ {
				all.Go(func() error { return do(running, key(r)) })
			}
			return all.Wait()
		}
	}
	put := eachKey(func(ctx context.Context, key string) error { return c.kv.Put(ctx, key, []byte(key)) })
	get := eachKey(func(ctx context.Context, key string) error {
		found, err := c.kv.Get(ctx, key)
		if err != nil {
			return err
		}
		return contains(string(found.Value), key)
	})
	last, few := key(ranges-1), ranges/100
	return slices.Concat([]step{
		{"put a key in each range", 1, put},
		{"get", repeats, c.prints(last, "get", last)},
		{"status", repeats, c.prints(fmt.Sprintf(`"total":%d,`, ranges), "status", "--json")},
		{"node list", repeats, c.printsLines(1+len(c.layout.Nodes), "node", "list")},
		{"node safe-to-stop", repeats, c.prints("safe", "node", "safe-to-stop", "1")},
		{"range list", 1, c.printsLines(1+ranges, "range", "list")},
		{"range list --limit 10", repeats, c.printsLines(1+10, "range", "list", "--limit", "10")},
		{"range list --node", 1, c.prints("ok", "range", "list", "--node", "1")},
		{"lease list --node", 1, c.prints("east", "lease", "list", "--node", "1")},
		{"lease explain", repeats, c.prints("west", "lease", "explain", "--key", last)},
		{"/metrics", repeats, c.serves("/metrics", string(acquisitions))},
		{"/v1/leases", repeats, c.serves("/v1/leases", `"start":"east/{`)},
		{"console: until it has counts", 1, func(ctx context.Context) error {
			counted := c.serves("/console/live", fmt.Sprintf(`"user":%d,`, ranges))
			return until(ctx, "the console has counted the ranges", 10*time.Millisecond, func(ctx context.Context) (bool, error) { return counted(ctx) == nil, nil })
		}},
		{"console: a page of ranges", repeats, c.serves("/console/ranges", `"start":"central/{`)},
		// A range whose lease has just moved may pass the filter, but not a page of them.
		{"console: a filtered page", repeats, c.serves("/console/ranges?filter=under-replicated", `"resume":""`)},
		{"console: one range", repeats, c.serves("/console/range?find=west/", `"start":"west/"`)},
		{"scan", 1, c.printsLines(ranges, "scan")},
		{"scan --reverse", 1, c.printsLines(ranges, "scan", "--reverse")},
	}, c.restarts(), c.backupAndRestore(), []step{
		{"get a key from each range", 1, get},
		{"delete across a hundredth of them", 1, c.prints(fmt.Sprintf("deleted %d key", few), "delete", "--from", key(0), "--to", key(few))},
		{"count the rest", 0, c.scans(ranges/len(lab.Regions)-few, client.Prefix("east/"), client.ScanOptions{})},
	}, c.rebuild())
}

// serves returns a step's work: a request to the first node, whose answer must have
// the given text.
func (c *cluster) serves(path, want string) func(context.Context) error {
	return func(ctx context.Context) error {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.layout.Nodes[0].HTTP+path, nil)
		if err != nil {
			return err
		}
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		if err != nil {
			return err
		}
		return contains(string(body), want)
	}
}
