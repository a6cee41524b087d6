//go:build faults

package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

const (
	// Service is normal while 99% of each second's requests are answered within promptly.
	promptly = time.Second
	// It must stay so for steadyFor to count as recovered.
	steadyFor = 5 * time.Second
)

var (
	// Sending three times what the nodes can answer takes about as many cores again, and
	// one generator cannot flood more than a few.
	nodeCores = flag.Int("node-cores", min(max(cores/2, 1), 2), "cores that the nodes share in the tests of load")
	// Each node costs some of those cores even when idle, so there are as few as can be.
	loadNodes = flag.Int("load-nodes", lab.MinNodes, "nodes in the tests of overload and of a region's return")
)

func confinedRanges() int { return 600 * *nodeCores }

func newConfinedCluster(t *testing.T) cluster {
	return newClusterWith(t, lab.Options{Nodes: *loadNodes, Ranges: confinedRanges(), SharedCores: *nodeCores})
}

var measuredCapacity = flag.Float64("capacity", 0, "requests a second that the confined nodes can answer, to repeat a run (default measured)")

// capacity returns the highest rate of profile night at which confined nodes give
// normal service. It is measured once, on a cluster of its own.
func capacity(t *testing.T) float64 {
	if *measuredCapacity == 0 && !t.Run("capacity", measureCapacity) {
		t.FailNow()
	}
	return *measuredCapacity
}

// sustainable is the rate that the nodes can keep up. The search ends before they flush
// or compact, and so overrates them: two thirds of it can overload them with no fault.
func sustainable(capacity float64) float64 { return capacity / 2 }

func measureCapacity(t *testing.T) {
	const step, growth = 2 * time.Second, 1.25
	c := newConfinedCluster(t)
	rate := 1000 * float64(*nodeCores)
	traffic := c.offer(t, c.ledger(t), workload.Config{Rate: rate, Timeout: promptly})
	// Two misses in a row end the search, so that one hiccup cannot make every load a light one.
	for misses := 0; misses < 2; rate *= growth {
		from := time.Now()
		check(t, traffic.SetRate(rate))
		c.hold(t, step)
		// It is too soon to judge the last second, so half of this is of the rate before.
		got := traffic.between(from.Add(-promptly), from.Add(step-promptly))
		t.Logf("up to %.0f requests/s: %v", rate, got)
		if misses++; got.normal() {
			*measuredCapacity, misses = rate/growth, 0
		}
	}
	if *measuredCapacity == 0 {
		t.Fatal("the nodes kept up with no rate")
	}
	t.Logf("capacity on %d cores: %.0f requests/s", *nodeCores, *measuredCapacity)
}

// offered is checked traffic of profile night, with a record of how each request ended.
type offered struct {
	*workload.Run
	cluster cluster

	mu   sync.Mutex
	sent []outcome
	// unretryable is the first error that tells its caller not to try again.
	unretryable error
}

type outcome struct {
	due      int64 // Unix nanoseconds, which unlike a Time the collector need not visit
	wait     time.Duration
	answered bool
}

func (c cluster) offer(t *testing.T, books workload.Ledger, cfg workload.Config) *offered {
	ctx, abandon := context.WithCancel(c.ctx)
	o := &offered{cluster: c}
	cfg.Merchants, cfg.Profile, cfg.Seed = c.Merchants, workload.Night, rand.Uint64()
	cfg.Observe, cfg.CheckTimeout = o.observe, workload.DefaultTimeout
	t.Logf("profile night at %.0f requests/s, seed %d", cfg.Rate, cfg.Seed)
	o.Run = must(workload.Start(ctx, books, cfg))(t)
	t.Cleanup(func() {
		abandon()
		o.Wait()
	})
	return o
}

func (o *offered) observe(due time.Time) func(time.Duration, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	i := len(o.sent)
	o.sent = append(o.sent, outcome{due: due.UnixNano()})
	return func(wait time.Duration, err error) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.sent[i].wait, o.sent[i].answered = wait, err == nil
		if o.unretryable == nil && !retryable(err) {
			o.unretryable = err
		}
	}
}

func retryable(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown)
}

// finish ends the traffic and makes its final checks.
func (o *offered) finish(t *testing.T) workload.Report {
	o.Stop()
	report := o.Wait()
	t.Log(report)
	return report
}

// served is what became of the requests that were due in some interval. One that is
// still in flight counts as not answered.
type served struct {
	waits            waits
	answered, prompt int
}

func (o *offered) between(from, to time.Time) (s served) {
	o.mu.Lock()
	defer o.mu.Unlock()
	first, end := from.UnixNano(), to.UnixNano()
	for _, r := range o.sent {
		if r.due < first || r.due >= end {
			continue
		}
		s.waits = append(s.waits, r.wait)
		if r.answered {
			s.answered++
			if r.wait <= promptly {
				s.prompt++
			}
		}
	}
	return s
}

func (s served) normal() bool { return s.prompt > 0 && 100*s.prompt >= 99*len(s.waits) }

func (s served) String() string {
	return fmt.Sprintf("of %d, %d answered and %d promptly; p99 %v, worst %v",
		len(s.waits), s.answered, s.prompt, round(s.waits.percentile(99)), round(s.waits.percentile(100)))
}

// awaitNormal returns the end of the first steadyFor of normal service after since, or
// the latest time at which one that began within limit could end.
func (o *offered) awaitNormal(t *testing.T, since time.Time, limit time.Duration) (end time.Time) {
	for from := since; ; from = from.Add(time.Second) {
		end = from.Add(steadyFor)
		o.cluster.hold(t, time.Until(end.Add(promptly)))
		if o.recovery(from, end) == 0 || from.Sub(since) >= limit {
			return end
		}
	}
}

// mustRecover is the most that a want of CPU excuses. If service was not normal by ended, it must
// become so under a quarter of the rate, which even a machine that has slowed down can serve.
func (o *offered) mustRecover(t *testing.T, ended time.Time, rate float64) {
	t.Helper()
	const limit = time.Minute
	if o.recovery(ended.Add(-steadyFor), ended) == 0 {
		return
	}
	check(t, o.SetRate(rate/4))
	eased := time.Now()
	if err := o.checkRecovery(t, eased, o.awaitNormal(t, eased, limit), limit); err != nil {
		t.Errorf("at a quarter of the rate, %v", err)
	}
}

// recovery returns how long after from the last second that was not normal ended.
func (o *offered) recovery(from, to time.Time) (took time.Duration) {
	for end := time.Second; !from.Add(end).After(to); end += time.Second {
		if !o.between(from.Add(end-time.Second), from.Add(end)).normal() {
			took = end
		}
	}
	return took
}

// checkRecovery wants service normal from limit after from at the latest, and until to.
func (o *offered) checkRecovery(t *testing.T, from, to time.Time, limit time.Duration) error {
	t.Helper()
	took := o.recovery(from, to)
	t.Logf("service was normal after %v, and watched for %v", took, round(to.Sub(from)))
	if took > limit || to.Sub(from) < took+steadyFor {
		return fmt.Errorf("service must be normal within %v, and stay so for %v", limit, steadyFor)
	}
	return nil
}

// bySecond describes the traffic, for the log of a test that failed.
func (o *offered) bySecond(from, to time.Time) string {
	var lines strings.Builder
	for at := from; at.Before(to); at = at.Add(time.Second) {
		fmt.Fprintf(&lines, "\n%s %v", at.Format("15:04:05.0"), o.between(at, at.Add(time.Second)))
	}
	return lines.String()
}

type waits []time.Duration

func (w waits) percentile(percent int) time.Duration {
	if len(w) == 0 {
		return 0
	}
	slices.Sort(w)
	return w[min(len(w)*percent/100, len(w)-1)]
}

// metric adds up one of leasekeeper's counters or gauges over some nodes.
func (c cluster) metric(t *testing.T, name string, nodes ...lab.Node) (sum int) {
	t.Helper()
	for _, n := range nodes {
		sum += int(must(must(n.Metrics(c.ctx))(t).Sum("leasekeeper_" + name))(t))
	}
	return sum
}
