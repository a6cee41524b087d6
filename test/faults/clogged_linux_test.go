//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// These tests run alone, since a node that is short of CPU is never found clogged.

// putsKey starts the range that the puts go to.
const putsKey = "east/{small}"

func holdsPuts(ctx context.Context, t *testing.T, n lab.Node) bool {
	return slices.ContainsFunc(must(n.Leases(ctx))(t), func(l lab.Lease) bool { return l.Start == putsKey })
}

// putsInTheEast starts 200 puts a second of 2,000 bytes, and returns the node that serves them.
func (h *hosted) putsInTheEast(t *testing.T) (holder lab.Node, finish func()) {
	kv := must(client.Dial(h.ctx, h.addrs, client.Options{}))(t)
	t.Cleanup(func() { check(t, kv.Close()) })
	finish = sendSteadily(h.ctx, t, 200, func(ctx context.Context, i int) error {
		return kv.Put(ctx, fmt.Sprint(putsKey, i%100), incompressible(2000))
	})
	h.hold(t, 5*time.Second)
	h.within(t, time.Minute, func(ctx context.Context) error {
		for _, holder = range []lab.Node{h.Nodes[0], h.Nodes[3]} {
			if holdsPuts(ctx, t, holder) {
				return nil
			}
		}
		return fmt.Errorf("the lease of %s is not at home", putsKey)
	})
	return holder, finish
}

func (h *hosted) status() (string, error) {
	out, err := exec.CommandContext(h.ctx, binary, "status", "--check", "--addr", strings.Join(h.addrs, ",")).CombinedOutput()
	return string(out), err
}

// The east's other node is found clogged only if it wins a busy lease in turn. Until then one peer
// at most sends it large frames. No request may fail either way.
func TestARegionWhoseLinkDropsLargePacketsLosesItsLeases(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	h := newHosted(t)
	holder, finish := h.putsInTheEast(t)
	defer finish()
	h.narrow.Store(true)
	h.expectClogged(t, h.status, holder)
}

func TestAHolderThatReceivesSlowlyGivesItsLeasesAway(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	h := newHosted(t)
	holder, finish := h.putsInTheEast(t)
	defer finish()
	h.slowTo.Store(int64(holder.ID))
	h.expectClogged(t, h.status, holder)
}

// Such a holder may drown its own heartbeats, and be replaced as a silent one is before anybody has
// found it clogged. So status need not name it.
func TestAHolderThatSendsSlowlyLosesItsLease(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	h := newHosted(t)
	holder, finish := h.putsInTheEast(t)
	defer finish()
	h.slowFrom.Store(int64(holder.ID))
	h.within(t, cloggedLimit, func(ctx context.Context) error {
		if !slices.ContainsFunc(h.Nodes, func(n lab.Node) bool { return n.ID != holder.ID && holdsPuts(ctx, t, n) }) {
			return errors.New("no other node has taken the lease")
		}
		return nil
	})
	h.hold(t, 5*time.Second)
}
