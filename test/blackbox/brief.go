package main

import (
	"log"
	"syscall"
	"time"
)

// brief faults last from 150 to 800 ms, on both sides of a promise's end and of a serving node's
// timeout. A holder that is heard again soon gets a longer timeout for a minute, so some of them
// leave it cut off when it wakes. That keeps the timeout short, and keeps the news from it.
var brief = []fault{
	briefly("brief-pause", func(t *trial, d time.Duration) { t.pause(t.victim, d) }),
	briefly("brief-pause-alone", func(t *trial, d time.Duration) {
		t.fault("isolate", t.victim)
		t.pause(t.victim, d)
		t.wait(time.Second)
	}),
	// The neighbour is the holder's clock peer, and its likely successor.
	briefly("brief-pause-both", func(t *trial, d time.Duration) {
		t.signal(t.victim, syscall.SIGSTOP)
		t.waitUpTo(400 * time.Millisecond)
		t.signal(t.neighbour(), syscall.SIGSTOP)
		t.wait(d / 2)
		t.signal(t.victim, syscall.SIGCONT)
		t.wait(d / 2)
		t.signal(t.neighbour(), syscall.SIGCONT)
	}),
	briefly("brief-isolate", func(t *trial, d time.Duration) { t.fault("isolate", t.victim); t.wait(d) }),
	briefly("brief-deaf", func(t *trial, d time.Duration) {
		t.lab("fault", "cut", "--node", list(t.others()), "--to", t.victim.String())
		t.wait(d)
	}),
	briefly("brief-region", func(t *trial, d time.Duration) { t.isolateRegion(t.victim); t.wait(d) }),
	// The neighbour stands for election while the other voters still hear the holder.
	briefly("brief-link", func(t *trial, d time.Duration) {
		t.lab("fault", "cut", "--node", t.victim.String(), "--to", t.neighbour().String())
		t.wait(d)
	}),
	briefly("brief-freeze", func(t *trial, d time.Duration) {
		t.fault("isolate", t.victim)
		t.fault("freeze", t.victim)
		t.wait(d)
		t.lab("heal", "--kind", "freeze")
		t.wait(time.Second)
	}),
	briefly("brief-freeze-machine", func(t *trial, d time.Duration) {
		t.fault("isolate", t.victim)
		t.fault("freeze-machine", t.victim)
		t.wait(d)
		t.thawMachine()
		t.sigkill(t.victim)
		t.revive()
	}),
}

// briefly strikes the holders of four tickers in turn.
func briefly(name string, strike func(t *trial, d time.Duration)) fault {
	return fault{name, false, func(t *trial) {
		for range 4 {
			tick := t.run.tickers[t.random.IntN(len(t.run.tickers))]
			t.victim = t.holderOfKey(tick.key)
			tick.suspect.Store(int64(t.victim))
			t.wait(200 * time.Millisecond)
			d, before := time.Duration(150+t.random.IntN(651))*time.Millisecond, tick.latestServer()
			log.Printf("    n%d, which holds %s, for %v at %.3fs", t.victim, tick.key, d, now().Seconds())
			t.fail(t.victim)
			strike(t, d)
			t.mend()
			t.wait(500 * time.Millisecond)
			if t.run.strikes++; tick.latestServer() != before {
				t.run.deposals++
			}
			tick.suspect.Store(0)
		}
	}}
}

func (t *trial) pause(n labNode, d time.Duration) {
	t.signal(n, syscall.SIGSTOP)
	t.wait(d)
	t.signal(n, syscall.SIGCONT)
}

// thawMachine wakes the victim, and excuses its list of leases for as long as the manual does.
func (t *trial) thawMachine() {
	t.run.leases.thawing.Store(int64(t.victim))
	t.lab("heal", "--kind", "freeze-machine")
	t.wait(500 * time.Millisecond)
	t.run.leases.thawing.Store(0)
	t.wait(time.Second)
}
