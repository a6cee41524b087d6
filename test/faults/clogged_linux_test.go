//go:build faults

package faults

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// putsInTheEast starts 200 puts a second of 2,000 bytes, and returns the node that serves them.
func (h *hosted) putsInTheEast(t *testing.T) (holder lab.Node, finish func()) {
	const key = "east/{small}"
	kv := must(client.Dial(h.ctx, h.addrs, client.Options{}))(t)
	t.Cleanup(func() { check(t, kv.Close()) })
	finish = sendSteadily(h.ctx, t, 200, func(ctx context.Context, i int) error {
		return kv.Put(ctx, fmt.Sprint(key, i%100), incompressible(2000))
	})
	h.hold(t, 5*time.Second)
	h.within(t, time.Minute, func(ctx context.Context) error {
		for _, holder = range h.east() {
			if slices.ContainsFunc(must(holder.Leases(ctx))(t), func(l lab.Lease) bool { return l.Start == key }) {
				return nil
			}
		}
		return fmt.Errorf("the lease of %s is not at home", key)
	})
	return holder, finish
}

func (h *hosted) east() []lab.Node { return []lab.Node{h.Nodes[0], h.Nodes[3]} }

func (h *hosted) status() (string, error) {
	out, err := exec.CommandContext(h.ctx, binary, "status", "--check", "--addr", strings.Join(h.addrs, ",")).CombinedOutput()
	return string(out), err
}

func TestARegionWhoseLinkDropsLargePacketsLosesItsLeases(t *testing.T) {
	if t.Parallel(); !inOwnNamespaces(t) {
		return
	}
	h := newHosted(t)
	_, finish := h.putsInTheEast(t)
	defer finish()
	h.narrow.Store(true)
	h.expectClogged(t, pastFirstWait, h.status, h.east()...)
}

func TestAHolderThatReceivesSlowlyGivesItsLeasesAway(t *testing.T) {
	if t.Parallel(); !inOwnNamespaces(t) {
		return
	}
	h := newHosted(t)
	holder, finish := h.putsInTheEast(t)
	defer finish()
	h.slowTo.Store(int64(holder.ID))
	h.expectClogged(t, pastFirstWait, h.status, holder)
}

func TestAHolderThatSendsSlowlyGivesItsLeasesAway(t *testing.T) {
	if t.Parallel(); !inOwnNamespaces(t) {
		return
	}
	h := newHosted(t)
	holder, finish := h.putsInTheEast(t)
	defer finish()
	h.slowFrom.Store(int64(holder.ID))
	// A follower sends little, so nothing shows the fault once the leases have left.
	h.expectClogged(t, 10*time.Second, h.status, holder)
}
