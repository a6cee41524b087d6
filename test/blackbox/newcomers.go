package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"
)

// newcomer is one run of 'txn', and so a Go client that knows nothing yet. It
// adds 1 to a key of its own, which so counts how often it applied.
type newcomer struct {
	key, output string
	code        int
}

func newcomers(ctx context.Context, r *run) func(context.Context) {
	random := r.random(800)
	var all []*newcomer
	var running sync.WaitGroup
	for i := 0; sleep(ctx, 200*time.Millisecond); i++ {
		c := &newcomer{key: fmt.Sprint(merchant(i%3, 10*newcomerMerchant), i)}
		all = append(all, c)
		var addrs []string
		for _, n := range random.Perm(labNodes) {
			addrs = append(addrs, r.lab.nodes[n].Addr)
		}
		// The impatient ones give up during a failover, and must say truly what became of the write.
		patience := pick(random, 15*time.Second, 15*time.Second, 400*time.Millisecond)
		running.Go(func() {
			start, outages := now(), r.client.outages.Load()
			c.output, c.code = r.lab.command("txn", "--then", "add "+c.key+" 1", "--timeout", patience.String(), "--addr", strings.Join(addrs, ","))
			if r.lie && i%10 == 0 {
				c.code = 1
			}
			if patience < time.Second || outages%2 == 1 || outages != r.client.outages.Load() {
				return
			}
			what := "started at " + began.Add(start).Format(time.TimeOnly)
			if c.code == 0 {
				r.newcomerServed.within(now()-start, patience, what)
			} else {
				r.newcomerServed.check(false, func() string { return fmt.Sprintf("%s, failed after %v: %s", what, now()-start, c.output) })
			}
		})
	}
	running.Wait()
	return func(ctx context.Context) {
		sums := map[string]string{}
		for region := range regions {
			group := merchant(region, 10*newcomerMerchant)
			kvs, err := r.client.scanAll(ctx, group, after(group), false, 0)
			r.exitCodes.check(err == nil, func() string { return err.Error() })
			for _, kv := range kvs {
				sums[string(kv.Key)] = string(kv.Value)
			}
		}
		codes := map[int]int{}
		for _, c := range all {
			codes[c.code]++
			c.check(r.exitCodes, sums[c.key])
		}
		r.exitCodes.note(fmt.Sprintf("%d failed, and %d may have happened", codes[1], codes[4]))
	}
}

func (c *newcomer) check(p *promise, sum string) {
	ok := c.code == 0 && sum == "1" || c.code == 1 && sum == "" || c.code == 4 && (sum == "" || sum == "1")
	p.check(ok, func() string { return fmt.Sprintf("%s is %q after exit code %d: %s", c.key, sum, c.code, c.output) })
}
