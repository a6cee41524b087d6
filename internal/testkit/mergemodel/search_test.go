package mergemodel

import (
	"strings"
	"testing"
)

func TestTheRulesAreSafeAndEachIsNeeded(t *testing.T) {
	const passed, stuck = "a feed's mark passes a write", "a node cannot apply a merge that it has acknowledged"
	for _, c := range []struct {
		name    string
		without Rule
		want    string
	}{
		{"all the rules", 0, ""},
		{"without StopAtProposal", StopAtProposal, "a read misses an acknowledged write"},
		{"without Reopen", Reopen, passed},
		{"without FreezeTime", FreezeTime, passed},
		{"without NoMark", NoMark, "a backup lacks a write from before its instant"},
		{"without NoOverride", NoOverride, "a range that has lost nothing is fenced"},
		{"without CheckEnd", CheckEnd, "an acknowledged write is lost"},
		{"without LaterTime", LaterTime, passed},
		{"without LaterLease", LaterLease, "a key's lease sequence falls"},
		{"without LaterCut", LaterCut, "a backup has a write from after its instant"},
		{"without Vet", Vet, stuck},
		{"without Claim", Claim, stuck},
		{"without OrderByMerge", OrderByMerge, "a recovery prefers an older copy"},
	} {
		got := Search(AllRules &^ c.without)
		t.Logf("%s: %d states. %s", c.name, got.States, strings.Join(got.History, ", "))
		if got.Violation != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got.Violation, c.want)
		}
	}
}
