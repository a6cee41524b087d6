package transport

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	rules "tallybrook.example/leasekeeper/internal/rules/health"
)

func TestAMisledPeerIsToldAfterTheOldNodeHasGone(t *testing.T) {
	original, fork := rules.History{{Process: 1}, {Process: 2, Position: 10}}, rules.History{{Process: 1}, {Process: 3, Position: 10}}
	for name, next := range map[string]func(*member){
		"it waits for an ID": func(b *member) {
			b.servers = b.endpoint.NewServers(func(string, string) {})
		},
		"it is a new node": func(b *member) {
			cfg := b.cfg
			cfg.Node = 6
			successor := New(b.endpoint, cfg)
			t.Cleanup(func() { must(t, successor.Close()) })
			b.servers = successor.NewServers(b)
		},
	} {
		a, b := pair(t)
		a.party.Store(&rules.Party{History: original, Saw: ranges.HighWater{Process: 2, Position: 20}})
		b.party.Store(&rules.Party{History: fork, Voting: true})
		// Nobody heeds the refusal of the call that brings the proof.
		if err := a.sendSnapshot(2, []byte("x")); err == nil || !b.old.Load() {
			t.Fatalf("the old node gave %v", err)
		}
		b.servers.Stop(0)
		next(b)
		b.servers.Start()
		for _, news := range []bool{true, false} {
			_, err := a.connect(destination{2, frameLane})
			if err = a.Heed(err); a.misled.Swap(false) != news {
				t.Errorf("%s: after %v, the caller should be told: %t", name, err, news)
			}
		}
	}
}

func TestACallerTellsOfAThirdNodeThatWentBack(t *testing.T) {
	saw := ranges.HighWater{Process: 2, Position: 20}
	for name, c := range map[string]struct {
		third   rules.History
		written ranges.ProcessID
		want    bool
	}{
		"it lost writes, and took part":          {rules.History{{Process: 2}, {Process: 3, Position: 19}}, 3, true},
		"it lost writes, and has yet to":         {rules.History{{Process: 2}, {Process: 3, Position: 19}}, 2, false},
		"it lost nothing":                        {rules.History{{Process: 2}, {Process: 3, Position: 20}}, 3, false},
		"the caller knows only an earlier start": {rules.History{{Process: 1}}, 1, false},
	} {
		a, b := pair(t)
		a.cfg.Party = func(of ranges.NodeID) rules.Party {
			return rules.Party{Saw: map[ranges.NodeID]ranges.HighWater{3: {Process: c.written}}[of]}
		}
		b.servers.Stop(0) // Its goroutines read the configuration.
		b.cfg.Party = func(of ranges.NodeID) rules.Party {
			return rules.Party{Saw: map[ranges.NodeID]ranges.HighWater{3: saw}[of]}
		}
		b.serve()
		must(t, a.checkMember(handshake{cluster: "c", from: 3, to: 1, caller: rules.Party{History: c.third}}))
		a.Send(2, []byte("frame"))
		if b.expect(t, []byte("frame")); b.misled.Load() != c.want {
			t.Errorf("%s: the callee should be told: %t", name, c.want)
		}
	}
}

// revive replaces the member's transport by that of its next process, which saw so much of node 3.
func (m *member) revive(t *testing.T, saw ranges.HighWater, trust Trust) {
	m.servers.Stop(0)
	must(t, m.Close())
	cfg := m.cfg
	cfg.Shown, cfg.Trust, cfg.Party = m.Shown(), trust, func(of ranges.NodeID) rules.Party {
		return rules.Party{Saw: map[ranges.NodeID]ranges.HighWater{3: saw}[of]}
	}
	m.Transport = New(m.endpoint, cfg)
	m.serve()
}

func TestBothSidesOfAForkLearnOfItAfterTheyHaveRestarted(t *testing.T) {
	for found, lost := range map[ranges.LogPosition]bool{19: true, 20: false} {
		witness, other := pair(t)
		witness.accept(handshake{from: 3, caller: rules.Party{History: rules.History{{Process: 2}}}})
		other.accept(handshake{from: 3, caller: rules.Party{History: rules.History{{Process: 2}, {Process: 3, Position: found}}}})
		witness.revive(t, ranges.HighWater{Process: 2, Position: 20}, Trust{})
		other.revive(t, ranges.HighWater{Process: 3, Position: 30}, Trust{})
		witness.Send(2, []byte("frame"))
		other.Send(1, []byte("frame"))
		witness.expect(t, []byte("frame"))
		if other.expect(t, []byte("frame")); witness.misled.Load() != lost || other.Suspects(3) != lost {
			t.Errorf("with a write lost %t, the witness is told: %t, and the other: %t", lost, witness.misled.Load(), other.Suspects(3))
		}
	}
}

func TestANodeIsSuspectedIfItsHistoryNoLongerReachesWhatWasSeen(t *testing.T) {
	witness, _ := pair(t)
	witness.revive(t, ranges.HighWater{Process: 1, Position: 20}, Trust{})
	for history := (rules.History{{Process: 1}}); history[0].Process == 1; {
		next := history.Latest() + 1
		history = history.With(rules.Start{Process: next, Position: 20 + ranges.LogPosition(next)})
		must(t, witness.checkMember(handshake{cluster: "c", from: 3, to: 1, caller: rules.Party{History: history}}))
		if witness.Suspects(3) != (history[0].Process != 1) {
			t.Fatalf("at start %d it is suspected: %t", next, witness.Suspects(3))
		}
	}
}
