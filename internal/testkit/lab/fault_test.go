package lab

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func planned(t *testing.T, nodes, ranges int) *Cluster {
	t.Helper()
	c, err := (&Lab{dir: t.TempDir()}).plan(Options{Nodes: nodes, Ranges: ranges})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestLink(t *testing.T) {
	const eastCentral, eastWest, centralWest = 15 * time.Millisecond, 37500 * time.Microsecond, 22500 * time.Microsecond
	east := []NodeID{1, 4}
	for _, c := range []struct {
		name     string
		fault    Fault
		from, to NodeID
		want     Link
	}{
		{"within a region", Fault{}, 1, 4, Link{}},
		{"east to central", Fault{}, 1, 2, Link{Delay: eastCentral}},
		{"west to east", Fault{}, 3, 1, Link{Delay: eastWest}},
		{"central to west", Fault{}, 2, 3, Link{Delay: centralWest}},
		{"from an isolated node", Fault{Kind: Isolate, Nodes: east[:1]}, 1, 4, Link{Drop: true}},
		{"to an isolated node", Fault{Kind: Isolate, Nodes: east[:1]}, 4, 1, Link{Drop: true}},
		{"past an isolated node", Fault{Kind: Isolate, Nodes: east[:1]}, 2, 5, Link{}},
		{"inside an isolated region", Fault{Kind: Isolate, Nodes: east}, 1, 4, Link{}},
		{"into an isolated region", Fault{Kind: Isolate, Nodes: east}, 2, 4, Link{Drop: true, Delay: eastCentral}},
		{"along a cut", Fault{Kind: Cut, Nodes: east[:1], To: east[1:]}, 1, 4, Link{Drop: true}},
		{"against a cut", Fault{Kind: Cut, Nodes: east[:1], To: east[1:]}, 4, 1, Link{}},
		{"from a delayed node", Fault{Kind: Delay, Nodes: east[:1], By: time.Second}, 1, 2, Link{Delay: time.Second + eastCentral}},
		{"to a delayed node", Fault{Kind: Delay, Nodes: east[:1], By: time.Second}, 2, 1, Link{Delay: eastCentral}},
	} {
		cluster := planned(t, 6, 3)
		cluster.Faults = []Fault{c.fault}
		if got := cluster.Link(cluster.Nodes[c.from-1], cluster.Nodes[c.to-1]); got != c.want {
			t.Errorf("%s: got %+v, want %+v", c.name, got, c.want)
		}
	}
}

func TestBadFaultsAreRefused(t *testing.T) {
	one := []NodeID{1}
	for want, fault := range map[string]Fault{
		"names no node":      {Kind: Kill},
		"no node 6":          {Kind: Pause, Nodes: []NodeID{6}},
		"no node 0":          {Kind: Cut, Nodes: one, To: []NodeID{0}},
		"to other nodes":     {Kind: Cut, Nodes: one, To: one},
		"is negative":        {Kind: SlowDisk, Nodes: one, By: -1},
		"must be above zero": {Kind: SlowLink, Nodes: one},
		"no fault is called": {Kind: "melt", Nodes: one},
	} {
		if err := fault.check(planned(t, 5, 3)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", fault, err, want)
		}
	}
}

func TestHeal(t *testing.T) {
	for _, c := range []struct {
		kind  Kind
		nodes []NodeID
		want  string
	}{
		{"", []NodeID{1}, "[isolate [4] pause [2]]"},
		{Pause, []NodeID{1}, "[isolate [1 4] pause [2]]"},
		{Isolate, []NodeID{1, 2, 4}, "[pause [1 2]]"},
		{Skew, []NodeID{1}, "[isolate [1 4] pause [1 2]]"},
		{Kill, []NodeID{1}, "kill is not healed"},
		{"melt", []NodeID{1}, "no fault is called"},
		{Pause, []NodeID{7}, "no node 7"},
	} {
		cluster := planned(t, 6, 3)
		cluster.Faults = []Fault{{Kind: Isolate, Nodes: []NodeID{1, 4}}, {Kind: Pause, Nodes: []NodeID{1, 2}}}
		err := cluster.heal(c.kind, c.nodes)
		if got := fmt.Sprint(cluster.Faults, err); !strings.Contains(got, c.want) {
			t.Errorf("healing %q on %v: got %s, want %s", c.kind, c.nodes, got, c.want)
		}
	}
}

func TestRTTFlag(t *testing.T) {
	for text, want := range map[string]RTT{"0": {}, "20": {20, 20, 20}, "75,150,85.5": {75, 150, 85.5}} {
		if got := DefaultRTT; got.Set(text) != nil || got != want {
			t.Errorf("%q: got %v, want %v", text, got, want)
		}
	}
	for _, text := range []string{"", "1,2", "1,2,-3", "NaN", "1e9", "fast"} {
		if err := new(RTT).Set(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
