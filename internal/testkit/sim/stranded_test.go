package sim

import (
	"strings"
	"testing"
)

// E has the only sound copy that is up to date, and also a write that never committed. The damaged N is elected on
// an operator's word without that write, so E cannot follow it. W and M are further behind than N's log reaches.
func TestAConfirmedRangeIsRepairedFromACopyWithALaterWrite(t *testing.T) {
	t.Parallel()
	const story = `cluster machines=5 log=40
name H holder east/{00}
name E replica east/{00} east
name N replica east/{00} north
name M replica east/{00} north
name W replica east/{00} west
kill W,M
traffic 300
advance 8s
traffic 0
advance 6s
cut H -> N
put east/{01} 1 at=H wait=no
advance 100ms
kill H
kill E
damage N east/{01}
advance 100ms
start W,M
reboot N,W,M
lift
advance 3s
confirm N,W,M
advance 5s
start E
advance 10s`
	s := &script{world: newWorld(*firstSeed), names: make(map[string]*machine)}
	defer s.close()
	if v := attempt(func() {
		for line := range strings.Lines(story) {
			s.run(line)
		}
	}); v != nil || len(s.said) > 0 {
		t.Fatal(v, s.said)
	}
	if s.leases.holder(groupNamed("east/{01}")) == nil {
		t.Error("the range has no holder, 10 s after a sound copy returned")
	}
}
