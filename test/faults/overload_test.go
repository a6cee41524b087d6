//go:build faults

package faults

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	floodFor = 15 * time.Second
	// callersWait is when a card authorisation gives up.
	callersWait = 3 * time.Second

	// A refusal is quick if it comes before the client would try another replica.
	refusalLimit = time.Second
	// An idle node's 200 MiB, the lab's cache, two memtables, and the most requests in flight.
	memoryLimit = (200 + 128 + 2*32 + 256) << 20
	// Service returns as soon after a flood as a range does after a crash.
	floodRecoveryLimit = drill.UserLimit
	// No want of CPU excuses more than churn changes of hands for each range.
	churn = 5
)

var floodFactor = flag.Float64("flood", 3, "how many times their capacity the nodes are offered in the test of overload")

// Three times capacity is offered, most of it writes, and then half of capacity.
func TestOverload(t *testing.T) {
	full := capacity(t)
	// This client speaks gRPC and keeps no window, so the nodes must refuse it.
	t.Run("alone", func(t *testing.T) {
		var timer refusalTimer
		changes := flood(t, full, timer.windowless(), func(c cluster) { c.hold(t, floodFor) })
		refusals := timer.taken()
		t.Logf("%d refusals: p50 %v, p99 %v", len(refusals), round(refusals.percentile(50)), round(refusals.percentile(99)))
		if len(refusals) == 0 {
			t.Error("the nodes refused nothing")
		}
		switch p99 := refusals.percentile(99); {
		case p99 > callersWait:
			t.Errorf("99%% of refusals must come before their callers give up, after %v", callersWait)
		case p99 > refusalLimit:
			known.Failure(t, "slow-refusals", fmt.Errorf("99%% of refusals must come within %v", refusalLimit))
		}
		if changes.lost() > 0 {
			t.Errorf("%d leases were lost, and none may be", changes.lost())
		}
	})
	t.Run("disk-pauses", func(t *testing.T) {
		var timer refusalTimer
		floodWithDiskPauses(t, full, timer.windowless())
		if len(timer.taken()) == 0 {
			t.Error("the nodes refused nothing")
		}
	})
	// This one is the usual client, which speaks in frames and keeps its backlog to itself.
	t.Run("usual-client", func(t *testing.T) { floodWithDiskPauses(t, full, client.Options{}) })
}

func floodWithDiskPauses(t *testing.T, capacity float64, opts client.Options) {
	var firstShare int
	changes := flood(t, capacity, opts, func(c cluster) {
		seed := newSeed(t, "pauses")
		first := must(drill.Hiccup(c.ctx, c.Lab, lab.StallDisk, floodFor, rand.New(rand.NewPCG(seed, 0))))(t)[0]
		firstShare = confinedRanges() / 3 / len(must(c.InRegion(must(c.Node(first))(t).Region))(t))
	})
	// The first pause lasts 500 ms and comes before the node is overloaded, so that node may be
	// replaced and get its leases back. The pauses together may cost no more than that.
	nearZero := confinedRanges() / 100
	switch limit := nearZero + min(2*changes.lost(), 2*firstShare); {
	case changes.acquired > churn*confinedRanges():
		t.Errorf("%d leases changed hands, which is over %d for each range", changes.acquired, churn)
	case changes.acquired > limit:
		known.Failure(t, "flood-aftermath", fmt.Errorf("%d leases changed hands, and the limit is %d", changes.acquired, limit))
	}
}

// flood overloads a new cluster for as long as meanwhile takes. It returns the lease changes.
func flood(t *testing.T, capacity float64, opts client.Options, meanwhile func(cluster)) leaseChanges {
	c := newConfinedCluster(t)
	kv := must(client.Dial(c.ctx, c.Addrs(), opts))(t)
	t.Cleanup(func() { check(t, kv.Close()) })
	// There is room for twice what can be waiting, so that the generator holds nothing back.
	room := int(2 * *floodFactor * capacity * callersWait.Seconds())
	traffic := c.offer(t, ledger.New(kv), workload.Config{Rate: sustainable(capacity), Timeout: callersWait, MaxInFlight: room})
	c.hold(t, steadyFor)
	before := c.leaseChanges(t)

	began := time.Now()
	check(t, traffic.SetRate(*floodFactor*capacity))
	meanwhile(c)
	check(t, traffic.SetRate(sustainable(capacity)))
	eased := time.Now()
	ended := traffic.awaitNormal(t, eased, floodRecoveryLimit)
	traffic.mustRecover(t, ended, sustainable(capacity))
	traffic.Stop()

	after := c.leaseChanges(t)
	changes := leaseChanges{acquired: after.acquired - before.acquired, moved: after.moved - before.moved}
	t.Logf("%d leases were lost and %d moved", changes.lost(), changes.moved)
	var peak uint64
	for _, n := range c.Nodes {
		peak = max(peak, must(n.PeakMemory())(t))
	}
	t.Logf("the largest node peaked at %d MiB", peak>>20)
	if peak > memoryLimit {
		t.Errorf("a node may use %d MiB", memoryLimit>>20)
	}

	report := traffic.finish(t)
	if report.Wrong > 0 || report.Unfinished != "" {
		t.Error(report.Err())
	}
	if traffic.unretryable != nil {
		t.Errorf("a request failed, and not as one to try again: %v", traffic.unretryable)
	}
	got := traffic.between(began, eased)
	t.Logf("in the flood: %.0f%% of capacity; %v", 100*float64(got.answered)/capacity/floodFor.Seconds(), got)
	if least := int(capacity / 4 * floodFor.Seconds()); got.answered < least {
		t.Errorf("the nodes must go on answering: at least %d, a quarter of their capacity", least)
	}
	slow := traffic.checkRecovery(t, eased, ended, floodRecoveryLimit)
	known.Failure(t, "flood-aftermath", slow)
	if t.Failed() || slow != nil {
		t.Log(traffic.bySecond(began, ended))
	}
	return changes
}

type leaseChanges struct{ acquired, moved, balanced, failedMoves, splits int }

func (l leaseChanges) lost() int { return l.acquired - l.moved }

// leaseChanges counts those since the nodes started. It reads until two counts agree,
// since a move under way has been counted by one node and not yet by the other.
func (c cluster) leaseChanges(t *testing.T) (last leaseChanges) {
	for began := time.Now(); time.Since(began) < settleTimeout; c.hold(t, plannedWait) {
		count := func(name string) int { return c.metric(t, "lease_"+name+"_total", c.Nodes...) }
		now := leaseChanges{count("acquisitions"), count("moves"), count("balancing_moves"), count("failed_moves"), c.metric(t, "splits_total", c.Nodes...)}
		if now == last {
			return now
		}
		last = now
	}
	t.Fatalf("leases were still changing hands after %v", settleTimeout)
	return last
}

// refusalTimer times the nodes' refusals on a client's streams. Its callers cannot,
// since the client retries until their deadline. It also hides the nodes' windows from the client.
type refusalTimer struct {
	mu    sync.Mutex // also guards each stream's sent
	waits waits
}

// windowless returns the options of a client whose refusals are timed.
func (r *refusalTimer) windowless() client.Options {
	return client.Options{DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(r.intercept)}}
}

func (r *refusalTimer) taken() waits {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.waits)
}

func (r *refusalTimer) intercept(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, opts...)
	if err != nil {
		return nil, err
	}
	return &timedStream{stream, r, map[uint64]time.Time{}}, nil
}

type timedStream struct {
	grpc.ClientStream
	timer *refusalTimer
	sent  map[uint64]time.Time // by tag
}

func (s *timedStream) SendMsg(message any) error {
	if frame, ok := message.(*api.Requests); ok {
		now := time.Now()
		s.timer.mu.Lock()
		for _, req := range frame.Requests {
			s.sent[req.Tag] = now
		}
		s.timer.mu.Unlock()
	}
	return s.ClientStream.SendMsg(message)
}

func (s *timedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if frame, ok := message.(*api.Responses); ok && err == nil {
		frame.SpareWindow = math.MaxInt32
		now := time.Now()
		s.timer.mu.Lock()
		defer s.timer.mu.Unlock()
		for _, resp := range frame.Responses {
			if resp.GetError().GetCode() == api.Code_CODE_OVERLOADED {
				s.timer.waits = append(s.timer.waits, now.Sub(s.sent[resp.Tag]))
			}
			delete(s.sent, resp.Tag)
		}
	}
	return err
}
