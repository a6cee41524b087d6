package version

import (
	"errors"
	"strings"
	"testing"
)

func TestAGateOpensOnceAndStaysOpen(t *testing.T) {
	g := NewGate(V2)
	var early *TooEarlyError
	if err := g.Require(RecoveryEpochs); g.Allows(RecoveryEpochs) || !errors.As(err, &early) || !strings.Contains(err.Error(), "upgrade finalize") {
		t.Fatalf("at version 2, the gate must refuse and say what to do, but it said %v", err)
	}
	if !g.Raise(V3) || g.Raise(V3) {
		t.Error("only the first report of version 3 is news")
	}
	if g.Raise(V2) || !g.Allows(RecoveryEpochs) || g.Require(RecoveryEpochs) != nil {
		t.Error("a late report of version 2 closed the gate")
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
