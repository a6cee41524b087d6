package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

const (
	holdersMachine, otherMachine clock.Machine = 1, 2
	// unnamed is what the nodes and clients of release 0.2 give.
	unnamed clock.Machine = 0
)

// housed returns a holder, and its peers on the given machines.
func housed(t *testing.T, machines ...clock.Machine) (*cluster, *node, []*node) {
	c, holder := newCluster(t, voters(len(machines)+1)...)
	var peers []*node
	for _, n := range c.nodes {
		n.loop.Machine = holdersMachine
		if n != holder {
			n.loop.Machine, peers = machines[len(peers)], append(peers, n)
		}
	}
	for _, l := range holder.Peers.Links {
		l.Whereabouts.Told = 0
		l.Whereabouts.Beside.Store(0)
	}
	c.advance(time.Second)
	return c, holder, peers
}

func TestAStampFromTheHoldersMachineCountsOnlyIfAMajorityIsThere(t *testing.T) {
	const here, there, age = holdersMachine, otherMachine, time.Second
	for _, tc := range []struct {
		name   string
		peers  []clock.Machine
		caller clock.Machine
		held   bool
	}{
		{"the caller is elsewhere", []clock.Machine{there, there, there, there}, there, false},
		{"the caller is beside the holder", []clock.Machine{there, there, there, there}, here, true},
		{"so is a minority", []clock.Machine{here, there, there, there}, here, true},
		{"so is a majority", []clock.Machine{here, here, there, there}, here, false},
		{"the caller does not say", []clock.Machine{there, there, there, there}, unnamed, true},
		{"it does not say, and all nodes share a machine", []clock.Machine{here, here, here, here}, unnamed, false},
	} {
		c, holder, _ := housed(t, tc.peers...)
		stamp := &api.Stamp{Sample: holder.Server.SampleClock(), ElapsedNanos: int64(age), Machine: uint64(tc.caller)}
		c.advance(age)
		holder.muted = true
		var answer *api.Response
		get := &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: []byte("k")}}}
		holder.Server.Submit(&api.Request{Stamp: stamp, Batch: &api.Batch{ThenOps: []*api.Op{get}}}, func(resp *api.Response) { answer = resp })
		if held := answer == nil; held != tc.held {
			t.Errorf("%s: held is %t", tc.name, held)
		}
		holder.muted = false
		if c.advance(health.Tick); answer.GetResult() == nil {
			t.Errorf("%s: the answer is %v", tc.name, answer)
		}
	}
}

// A machine that has just thawed sees this: its own nodes answer, no other does, and its clocks
// say that every promise still runs.
func TestAClockPeerOnTheHoldersMachineClearsNoRead(t *testing.T) {
	c, holder, peers := housed(t, holdersMachine, otherMachine, otherMachine, otherMachine)
	neighbour := peers[0]
	c.overhear = func(_, to ranges.NodeID, frame []byte) {
		if frame[0] == peer.TimeRequestFrame && to == neighbour.loop.Node {
			t.Error("the holder asked its own machine for the time")
		}
	}
	if answer := holder.get("k"); (*answer).GetResult() == nil {
		t.Fatalf("with other machines in reach, the answer is %v", *answer)
	}

	c.overhear, holder.Server.ClockPeers.Chosen = nil, neighbour.loop.Node
	for _, n := range peers[1:] {
		n.deaf, n.muted = true, true
	}
	answer := holder.get("k")
	if c.await("an answer", func() bool { return *answer != nil }); (*answer).GetResult() != nil {
		t.Error("the read was answered on the word of the holder's own machine")
	}
}
