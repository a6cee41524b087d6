package main

import (
	"errors"
	"fmt"
	"log"
	"slices"
	"syscall"
	"time"
)

// damaging has two faults for each harm: as it would commonly come, and in a trap.
func damaging() (all []fault) {
	for _, h := range harms {
		all = append(all,
			fault{h.name, false, func(t *trial) { t.befall(h) }},
			fault{"trap-" + h.name, true, func(t *trial) { t.trap(h) }})
	}
	return all
}

// befall harms a hot group's holder. Its neighbour loses power as it comes back.
func (t *trial) befall(h harm) {
	hot := t.aimAtHot()
	id, old := t.clusterID(t.victim), t.photographLive()
	t.burst(hot, 2*time.Second, func() { t.sigkill(t.victim) })
	judge := t.harm(h, old)
	t.startHarmed()
	t.waitUpTo(1500 * time.Millisecond)
	t.kill("power-loss", t.neighbour())
	t.wait(3 * time.Second)
	judge(h, id)
}

// trap makes the victim's memory all that stands between acknowledged writes and their loss.
//
// Central has two replicas of every range. While it is cut off, each write needs
// all of the other three. Then those fail, and central returns with the harmed
// victim. If that votes as its old self, they are a majority that lacks the writes.
func (t *trial) trap(h harm) {
	central := t.region(2)
	rest := slices.DeleteFunc(t.all(), func(n labNode) bool { return slices.Contains(central, n) })
	t.victim = pick(t.random, rest...)
	id := t.clusterID(t.victim)
	t.isolateRegion(2)
	t.wait(time.Second)
	old := t.photographLive()
	t.wait(4 * time.Second)
	t.kill("kill", rest...)
	judge := t.harm(h, old)
	t.mend()
	t.wait(time.Second)
	t.startHarmed()
	if h.traceless && t.run.botch {
		// A false word for the disk shows that the trap can spring.
		t.wait(2 * time.Second)
		t.operate("node", "confirm", fmt.Sprint(id))
	}
	t.wait(6 * time.Second)
	judge(h, id)
}

// photographLive pauses the victim, so that the image is one that a crash could have left.
func (t *trial) photographLive() image {
	t.signal(t.victim, syscall.SIGSTOP)
	defer t.signal(t.victim, syscall.SIGCONT)
	t.wait(50 * time.Millisecond)
	files, err := photograph(t.run.lab.dataDir(t.victim))
	t.err = errors.Join(t.err, err)
	return files
}

// harm returns the check to make once the victim has been started.
func (t *trial) harm(h harm, old image) (judge func(h harm, was uint32)) {
	if h.traceless {
		t.fault("power-loss", t.victim) // With no reboot, the marker would give the harm away.
	}
	dir := t.run.lab.dataDir(t.victim)
	current, err := photograph(dir)
	if err == nil {
		log.Printf("    %s on n%d", h.name, t.victim)
		err = h.do(scene{dir, old, current, t.random})
	}
	t.err = errors.Join(t.err, err)
	if h.fate == disowned {
		return t.watchRefusal()
	}
	return t.checkReturn
}

// startHarmed takes no offence if the victim exits at once: checkReturn judges that.
func (t *trial) startHarmed() {
	if err := t.run.lab.do("start", "--node", t.victim.String()); err != nil {
		log.Print("    ", err)
	}
}

// checkReturn starts every dead node, and holds the victim to its fate.
func (t *trial) checkReturn(h harm, was uint32) {
	t.reviveOthers()
	c := t.awaitReturn(h, was)
	c.check(t.run.promises)
	if c.whole {
		t.scrub()
	} else {
		t.wipe(t.victim)
	}
}

func (t *trial) reviveOthers() {
	t.dead = slices.DeleteFunc(t.dead, func(n labNode) bool { return n == t.victim })
	t.revive()
}

const mostExits = 3

// awaitReturn, like systemd, starts the victim again if it exits.
func (t *trial) awaitReturn(h harm, was uint32) comeback {
	exits := 0
	awaitWhole := func() (whole bool) {
		await(t.ctx, time.Minute, func() bool {
			if !t.run.lab.alive(t.victim) {
				exits++
				t.startHarmed()
			}
			_, code := t.run.lab.operate("status", "--check")
			whole = code == 0
			return whole || exits == mostExits
		})
		return whole
	}
	back := awaitWhole()
	if back {
		// Damage may lie hidden until it is read.
		t.probeReplicas(t.victim)
		back = awaitWhole()
	}
	is := t.clusterID(t.victim)
	c := comeback{harm: h.name, fate: h.fate, node: t.victim, was: was, is: is, exits: exits, whole: back}
	log.Print("    ", c)
	return c
}

// comeback is what became of a node that was started on a harmed directory.
type comeback struct {
	harm    string
	fate    fate
	node    labNode
	was, is uint32
	exits   int
	whole   bool
}

func (c comeback) String() string {
	return fmt.Sprintf("after %s, n%d was node %d and is node %d; exits: %d; whole: %v", c.harm, c.node, c.was, c.is, c.exits, c.whole)
}

func (c comeback) check(p *promises) {
	if p.returns.check(c.whole && c.is != 0, c.String) && c.fate != either {
		p.identity.check((c.is == c.was) == (c.fate == kept), c.String)
	}
}

func (t *trial) wipe(n labNode) {
	t.fail(n)
	t.dead = append(t.dead, n)
	t.lab("wipe", "--node", n.String())
}
