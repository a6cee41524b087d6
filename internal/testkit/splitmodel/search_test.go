package splitmodel

import (
	"strings"
	"testing"
)

func TestTheRulesAreSafeAndEachIsNeeded(t *testing.T) {
	for _, c := range []struct {
		name    string
		without Rule
		want    string
	}{
		{"all the rules", 0, ""},
		{"without KeepOtherHalf", KeepOtherHalf, "keys are deleted without a removal"},
		{"without ApplyProvenSplit", ApplyProvenSplit, "an acknowledged write is gone from the disk"},
		{"without ResumeFromLog", ResumeFromLog, "the right half has a log and no replica"},
		{"without AwaitFate", AwaitFate, "an acknowledged write is gone from the disk"},
		{"without DisplaceParent", DisplaceParent, "the right half cannot get its replica"},
		{"without DropLeftoverLogs", DropLeftoverLogs, "a log or keys outlive the proof of their removal"},
	} {
		got := Search(AllRules &^ c.without)
		t.Logf("%s: %d states. %s", c.name, got.States, strings.Join(got.History, ", "))
		if got.Violation != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got.Violation, c.want)
		}
	}
}
