package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/store/repair"
)

// loseSnapshotsOf takes NODES, and of=GROUP unless it is to lose them all.
func (s *script) loseSnapshotsOf(args []string) {
	lost := everyGroup
	if name := setting(args, "of", ""); name != "" {
		lost = 1 << groupNamed(name)
	}
	s.loseSnapshots(lost, s.some(args[0])...)
}

func (s *script) startNodes(args []string) {
	for _, m := range s.some(args[0]) {
		m.start()
	}
}

func (s *script) damageOn(args []string) {
	for _, m := range s.some(args[0]) {
		if !m.damage(groupNamed(args[1])) {
			s.say("%s does not store %s", s.nameOf(m), args[1])
		}
	}
}

func (s *script) spoilOn(args []string) {
	s.replicas.spoiled = true
	for _, m := range s.some(args[0]) {
		m.spoil(groupNamed(args[1]))
	}
}

func (s *script) compare(args []string) {
	g := groupNamed(args[0])
	p, id, answered := s.leases.latest[g].holder, s.operator.rangeOf(g).ID, false
	p.do(func() {
		p.store.Repairer.Compare(id, func(c repair.Comparison, err error) {
			must(err)
			answered = true
			s.say("%d agree, %d differ, %d unchecked, repairing %t", len(c.Agreed), len(c.Differed), len(c.Unchecked), c.Repairing)
		})
	})
	s.await(scriptWait, time.Millisecond, func() bool { return answered })
}

// copyOn says what a node has of a group.
func (s *script) copyOn(args []string) {
	g := groupNamed(args[1])
	for _, m := range s.some(args[0]) {
		p := m.process
		s.askReports(p)
		switch owner := ownerOf(p, g, p.owned()); {
		case owner == nil:
			s.say("%s has nothing", s.nameOf(m))
		case owner.remnant:
			s.say("%s has a remnant", s.nameOf(m))
		case p.report(owner.desc.ID) != nil && p.report(owner.desc.ID).Damaged:
			s.say("%s has a damaged replica", s.nameOf(m))
		default:
			kvs := p.stored(owner.desc, g)
			s.say("%s has %s", s.nameOf(m), kvs[len(kvs)-1].Value)
		}
	}
}

// stages are how far a follower has got with a split when it goes away.
var stages = []struct {
	name, script string
	// acknowledged means that it is one of the three disks that the right half may rely on.
	acknowledged bool
}{
	{"missed", "kill V; split east/{05}", false},
	{"logged", "split east/{05} wait=no; advance 10ms; cut V <- others; advance 200ms; kill V", true},
	{"applied", "split east/{05}; advance 400ms; kill V", true},
}

// TestEveryOrderBesideASplit takes a follower away at each stage of a split. Meanwhile each
// half keeps it, removes it or splits again, and both truncate their logs. It then gets one
// half's snapshots before the other's, and may crash in between.
func TestEveryOrderBesideASplit(t *testing.T) {
	t.Parallel()
	const left, right = "east/{00}", "east/{05}"
	fates := func(half, again string) map[string]string {
		return map[string]string{
			"keeps":   "advance 0s",
			"removes": strings.ReplaceAll("step G add S; advance 2s; step G swap S V; advance 1s; step G leave", "G", half),
			"splits":  "split " + again,
		}
	}
	for _, stage := range stages {
		for leftFate, leftScript := range fates(left, "east/{02}") {
			for rightFate, rightScript := range fates(right, "east/{07}") {
				for _, late := range []string{left, right} {
					for _, crash := range []bool{false, true} {
						t.Run(fmt.Sprintf("%s,left_%s,right_%s,late_%s,crash_%t", stage.name, leftFate, rightFate, late[6:8], crash), func(t *testing.T) {
							t.Parallel()
							steps := []string{
								"cluster machines=9 ranges=1 log=40; name V replica east/{00} north; name S spare east/{00} north; put east/{05} 7",
								stage.script, "advance 2s", leftScript, rightScript, "advance 40s; heal; lose-snapshots all of=" + late + "; advance 3s",
							}
							if crash {
								steps = append(steps, "cut-power V; lift; advance 1s")
							}
							// A second split has three disks of its own, and its right half may displace its left.
							needed := stage.acknowledged && rightFate == "keeps"
							playOrder(t, strings.Join(steps, "; "), needed, right)
						})
					}
				}
			}
		}
	}
}

// playOrder checks what V then has of the right half, and that the cluster settles.
func playOrder(t *testing.T, steps string, needsReplica bool, right string) {
	s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
	defer s.close()
	v := attempt(func() {
		s.run("repeat 1: " + steps + "; copy V " + right)
		allowed := []string{"V has 7"}
		if !needsReplica {
			// The owners' watch judges whether it was right to have nothing.
			allowed = append(allowed, "V has 0", "V has a remnant", "V has nothing")
		}
		if len(s.said) != 2 || !slices.Contains(allowed, s.said[1]) {
			violated(s.operator.rangeOf(groupNamed(right)).ID, "got %q, want one of %q", s.said, allowed)
		}
		s.ease()
		s.settle()
	})
	if v != nil {
		t.Errorf("%s\n%s\nfails at %.3f: %s", s.tell(v.about), steps, s.now.Seconds(), v.what)
	}
}

func TestOwnersAreWatched(t *testing.T) {
	const g group = 0
	for want, breakRule := range map[string]func(*process){
		"without east/{00}": func(p *process) {
			w, desc := p.engine.NewWriter(), p.operator.rangeOf(g)
			w.Clear(desc.Space, desc.Span)
			must(w.Commit())
		},
		"which nothing there owns": func(p *process) {
			w := p.engine.NewWriter()
			w.DeleteReplica(p.operator.rangeOf(g).ID)
			must(w.Commit())
		},
		"deleted east/{00}": func(p *process) {
			w, desc := p.engine.NewWriter(), p.operator.rangeOf(g)
			w.Clear(desc.Space, desc.Span)
			w.DeleteReplica(desc.ID)
			must(w.Commit())
		},
		"dropped the log": func(p *process) {
			w := p.engine.NewWriter()
			w.SaveTombstone(p.operator.rangeOf(g).ID, 1)
			must(w.Commit())
		},
	} {
		s := &script{world: newWorld(1), names: make(map[string]*machine)}
		v := attempt(func() {
			s.run("cluster")
			p := s.leases.holder(g)
			s.owners.check(p, p.owned())
			breakRule(p)
			s.owners.check(p, p.owned())
			s.owners.judge(s.world)
		})
		s.close()
		if v == nil || !strings.Contains(v.what, want) {
			t.Errorf("got %v, want %q", v, want)
		}
	}
}
