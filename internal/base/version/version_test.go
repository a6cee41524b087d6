package version

import (
	"errors"
	"strings"
	"testing"
)

func TestAGateOpensOnceAndStaysOpen(t *testing.T) {
	g := NewGate(Oldest)
	var early *TooEarlyError
	if err := g.Require(unset); g.Allows(unset) || !errors.As(err, &early) || !strings.Contains(err.Error(), "upgrade finalize") {
		t.Fatalf("at the oldest version, the gate must refuse and say what to do, but it said %v", err)
	}
	if !g.Raise(Latest) || g.Raise(Latest) {
		t.Error("only the first report of the latest version is news")
	}
	if g.Raise(Oldest) || !g.Allows(unset) || g.Require(unset) != nil {
		t.Error("a late report of the oldest version closed the gate")
	}
}

func TestEveryFeatureHasANameAndAVersionThatThisProgramReaches(t *testing.T) {
	for f := range Feature(len(features)) {
		if f.String() == "" || f.Least() <= Oldest || f.Least() > Latest {
			t.Errorf("feature %d is named %q and needs version %d", int(f), f, f.Least())
		}
	}
	if Latest.Release() != Release {
		t.Errorf("the latest version belongs to release %s, and this is %s", Latest.Release(), Release)
	}
}
