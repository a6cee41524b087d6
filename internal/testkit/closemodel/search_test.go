package closemodel

import (
	"strings"
	"testing"
)

func TestTheRulesAreSafeAndEachIsNeeded(t *testing.T) {
	if got := Search(AllRules); got.Violation != "" || got.Closed == 0 {
		t.Errorf("with all the rules: %+v", got)
	} else {
		t.Logf("all the rules: %d states", got.States)
	}
	for name, without := range map[string]Rule{
		"ShareDay": ShareDay, "LatestDay": LatestDay, "RefuseClosed": RefuseClosed, "SkipClosed": SkipClosed,
		"AwaitMark": AwaitMark, "LogTerms": LogTerms, "InheritTerms": InheritTerms, "NeverReopen": NeverReopen,
	} {
		got := Search(AllRules &^ without)
		if t.Logf("without %s, %s: %s", name, got.Violation, strings.Join(got.History, ", ")); got.Violation == "" {
			t.Errorf("nothing goes wrong without %s", name)
		}
	}
}
