//go:build !race

package model

import "testing"

func TestFrozenHolderAnswersNoStaleRead(t *testing.T) {
	t.Parallel()
	wantSafe(t, new(Frozen))
}

// Run with -v to read the histories.
func TestEveryRuleOfStampsIsNeeded(t *testing.T) {
	var removed StampRule
	for name, rule := range map[string]StampRule{
		"judge by the stamp":                    JudgeByStamp,
		"a heartbeat after the sample":          HeartbeatAfterSample,
		"time a sample from asking":             TimeFromAsking,
		"stamp after the read began":            StampAfterRead,
		"samples expire":                        SamplesExpire,
		"judge each promise alone":              JudgeEachAlone,
		"a promise carries its length":          CarryLength,
		"nothing shortens a promise":            NeverShorten,
		"a restart waits out the longest":       RestartWaitsLongest,
		"no takeover for having waited one out": NeverOnExpiry,
	} {
		removed |= rule
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantUnsafe(t, &Frozen{Without: rule})
		})
	}
	if removed != allStampRules {
		t.Errorf("no case removes the rules %b", allStampRules&^removed)
	}
}

// This is the protocol's limit.
func TestHolderAndStamperMustNotBothFreeze(t *testing.T) {
	t.Parallel()
	wantUnsafe(t, &Frozen{StamperFreezes: true})
}
