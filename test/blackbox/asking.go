package main

import (
	"fmt"
	"log"
	"strings"
)

// asking faults give an operator's command to a range whose holder has just died.
// They run only if named, so that a seed's default schedule stays as it was.
var asking = []fault{
	{"ask-split", false, func(t *trial) {
		t.askOrphan(t.nextSplit(t.aimAtHot()), "range", "split")
	}},
	// A target that is behind may be refused, so this is meant for --idle.
	{"ask-transfer", false, func(t *trial) {
		// Outside east, both of a region's nodes have a replica of each of its ranges.
		h := t.run.hot[1+t.random.IntN(2)]
		t.victim = t.holderOf(h)
		t.askOrphan(h.group, "lease", "transfer", "--to", fmt.Sprint(t.clusterID(t.neighbour())))
	}},
}

// askOrphan kills the victim, which holds key, and at once runs a command on that key.
// A lease is due within 10 s, which is also the command's default --timeout.
func (t *trial) askOrphan(key string, command ...string) {
	t.sigkill(t.victim)
	start := now()
	out, code := t.run.lab.operate(append(command, "--key", key)...)
	took := now() - start
	log.Printf("    %s exited %d after %.2fs", strings.Join(command, " "), code, took.Seconds())
	t.run.waited.check(code == 0, func() string { return fmt.Sprintf("%q on %s exited %d after %v:\n%s", command, key, code, took, out) })
}
