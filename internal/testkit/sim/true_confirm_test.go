package sim

import (
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/store/lifecycle"
)

// E has logged a write that was never acknowledged, and its peers hear it too late for the election that a truthful confirm allows.
func TestATruthfulConfirmReportsNoSecondHistory(t *testing.T) {
	t.Parallel()
	const story = `cluster machines=5
name H holder east/{00}
name E replica east/{00} east
name N replica east/{00} north
name M replica east/{00} north
name W replica east/{00} west
cut H -> N,M,W
put east/{00} 1 at=H wait=no
advance 100ms
kill H
reboot E,N,M,W
lift
cut E -> N,M,W
advance 3s
confirm E,N,M,W
advance 50ms
lift
advance 5s`
	s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
	defer s.close()
	if v := attempt(func() {
		for line := range strings.Lines(story) {
			s.run(line)
		}
	}); v != nil || len(s.said) > 0 {
		t.Fatal(v, s.said)
	}
	logs := s.tell(0)
	if !strings.Contains(logs, string(lifecycle.OfAnOlderEpoch)) {
		t.Error("no replica had a write that the new epoch lacks, so the story shows nothing")
	}
	if strings.Contains(logs, string(lifecycle.OfAnotherHistory)) {
		t.Error("a node reported two histories, though no disk was restored")
	}
	if s.leases.holder(groupNamed("east/{00}")) == nil {
		t.Error("the range has no holder")
	}
}
