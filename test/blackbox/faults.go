package main

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

type fault struct {
	name string
	// outage is set if a range may have neither a proved majority nor all its voters, so that no time limit applies.
	outage bool
	inject func(t *trial)
}

// idleFaults is how many of the first faults are also tried with no traffic.
const idleFaults = 6

var blackout = fault{"blackout", true, func(t *trial) { t.kill("power-loss", t.all()...) }}

var faults = slices.Concat(simple, compound, brief, damaging(), mishaps, reshaping, cramping, asking, []fault{killTycoonsHolder})

// families may be named in place of their faults.
var families = map[string][]fault{"simple": simple, "compound": compound, "brief": brief, "damage": damaging(), "mishap": mishaps, "reshape": reshaping, "space": cramping}

func (f fault) needsSmallDisks() bool {
	return slices.ContainsFunc(cramping, func(c fault) bool { return c.name == f.name })
}

var simple = []fault{
	{"sigkill", false, func(t *trial) { t.sigkill(t.victim) }},
	{"sigstop", false, func(t *trial) { t.fail(t.victim); t.signal(t.victim, syscall.SIGSTOP) }},
	{"isolate", false, func(t *trial) { t.fail(t.victim); t.fault("isolate", t.victim) }},
	{"stall-disk", false, func(t *trial) {
		t.fail(t.victim)
		t.fault("stall-disk", t.victim)
		t.wait(2 * time.Second)
		t.probeHTTP()
	}},
	{"deaf", false, func(t *trial) {
		t.fail(t.victim)
		t.lab("fault", "cut", "--node", list(t.others()), "--to", t.victim.String())
	}},
	{"region", false, func(t *trial) {
		t.fail(t.region(t.victim)...)
		t.lab("fault", "isolate", "--region", t.run.lab.nodes[t.victim-1].Region)
	}},
	{"mute", false, func(t *trial) {
		t.fail(t.victim)
		for _, n := range t.others() {
			t.lab("fault", "cut", "--node", t.victim.String(), "--to", n.String())
		}
	}},
	// The holder wakes with its clock behind, and with nobody to tell it the news.
	{"wake-alone", false, func(t *trial) {
		t.lab("fault", "skew", "--node", t.victim.String(), "--by=-250ms")
		t.fail(t.victim)
		t.signal(t.victim, syscall.SIGSTOP)
		t.fault("isolate", t.victim)
		t.wait(2 * time.Second)
		t.signal(t.victim, syscall.SIGCONT)
	}},
	// Pauses on both sides of each of the protocol's timings.
	{"stutter", false, func(t *trial) {
		for range 7 {
			t.signal(t.victim, syscall.SIGSTOP)
			t.wait(time.Duration(400+t.random.IntN(1100)) * time.Millisecond)
			t.signal(t.victim, syscall.SIGCONT)
			t.wait(time.Duration(20+t.random.IntN(500)) * time.Millisecond)
		}
	}},
	// The likely successor fails just as it has taken over.
	{"chase", false, func(t *trial) {
		t.sigkill(t.victim)
		t.wait(time.Duration(1000+t.random.IntN(600)) * time.Millisecond)
		t.fail(t.neighbour())
		t.fault("isolate", t.neighbour())
	}},
	{"two-lose-power", false, func(t *trial) {
		t.lab("fault", "slow-disk", "--node", list([]labNode{t.victim, t.neighbour()}), "--by", "150ms")
		t.wait(time.Second)
		t.kill("power-loss", t.victim, t.neighbour())
	}},
	{"crash-loop", false, func(t *trial) {
		for range 4 {
			t.sigkill(t.victim)
			t.revive()
			t.wait(time.Duration(200+t.random.IntN(1500)) * time.Millisecond)
		}
	}},
	{"sigterm", false, func(t *trial) { t.dead = append(t.dead, t.victim); t.lab("stop", "--node", t.victim.String()) }},
	{"wipe", false, func(t *trial) { t.wipe(t.victim) }},
	{"full-disk", false, func(t *trial) { t.mayExit = true; t.fault("full-disk", t.victim) }},
	{"delay", false, func(t *trial) {
		t.lab("fault", "delay", "--node", t.victim.String(), "--by", fmt.Sprint(100+t.random.IntN(900), "ms"))
	}},
	{"one-link", false, func(t *trial) {
		t.lab("fault", "cut", "--node", t.victim.String(), "--to", pick(t.random, t.others()...).String())
	}},
	// A region's replicas move across the country and back, and a node dies on the way.
	{"rehome", false, func(t *trial) {
		t.operate("placement", "set", "east/", "west,central,east")
		t.wait(time.Duration(500+t.random.IntN(2000)) * time.Millisecond)
		t.sigkill(t.victim)
		t.wait(4 * time.Second)
		t.revive()
		t.operate("placement", "set", "east/", "west,central,east", "--wait")
		t.operate("placement", "set", "east/", "east,central,west", "--wait")
	}},
	// The holder sleeps while its ranges split and its replicas are rebuilt elsewhere.
	{"long-sleep", false, func(t *trial) {
		t.victim = pick[labNode](t.random, 1, 4, 7) // Only east has a node to spare.
		t.fail(t.victim)
		t.signal(t.victim, syscall.SIGSTOP)
		t.wait(25 * time.Second)
	}},
	// Some voters still hear the holder and one is dead, so only expiry may end its leases.
	{"bridge", false, func(t *trial) {
		others := t.others()
		t.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
		t.sigkill(others[0])
		cut := others[1 : 3+t.random.IntN(3)]
		t.lab("fault", "cut", "--node", list(cut), "--to", t.victim.String())
		for _, n := range cut {
			t.lab("fault", "cut", "--node", t.victim.String(), "--to", n.String())
		}
		t.wait(3 * time.Second)
	}},
	{"wrong-clock", true, func(t *trial) {
		t.lab("fault", "skew", "--node", t.victim.String(), "--by="+pick(t.random, "3h", "-3h", "15m"))
		t.wait(time.Second)
		t.sigkill(t.victim)
		t.revive()
	}},
	// A node that cannot finish starting must not keep an operator from the others.
	{"stalled-start", false, func(t *trial) {
		t.sigkill(t.victim)
		t.fault("stall-disk", t.victim)
		t.revive()
		t.wait(2 * time.Second)
		for range 30 {
			t.operate("placement", "list")
		}
	}},
	{"drain", false, func(t *trial) { t.probeDrain() }},
	{"no-majority", true, func(t *trial) {
		t.fault("stall-disk", slices.DeleteFunc(t.others(), func(n labNode) bool { return n == t.neighbour() })...)
		t.probeMajority(3 * time.Second)
	}},
	{"slow-majority", true, func(t *trial) {
		t.lab("fault", "slow-disk", "--node", list(t.others()), "--by", "250ms")
		t.wait(500 * time.Millisecond)
		for range 4 {
			t.probeMajority(250 * time.Millisecond)
		}
	}},
	blackout,
}

func faultNames() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func chooseFaults(names string) (chosen []fault, err error) {
	if names == "" {
		return slices.Concat(simple, compound, brief, damaging(), mishaps, reshaping), nil
	}
	for name := range strings.SplitSeq(names, ",") {
		if family, ok := families[name]; ok {
			chosen = append(chosen, family...)
			continue
		}
		i := slices.Index(faultNames(), name)
		if i < 0 {
			return nil, fmt.Errorf("no fault is called %q: see --help", name)
		}
		chosen = append(chosen, faults[i])
	}
	return chosen, nil
}

func list(nodes []labNode) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(nodes), "[]"), " ", ",")
}
