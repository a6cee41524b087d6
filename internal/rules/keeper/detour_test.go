package keeper

import (
	"testing"
	"time"
)

// courted has replica 1, at home, campaign for so long in the hearing of replica 5.
func (s *scene) courted(length time.Duration) {
	s.Detour.Note(5, 1, now.Add(-length))
	s.Detour.Note(5, 1, now)
}

func TestAHolderThatCannotReachHomeGoesByWayOfASponsor(t *testing.T) {
	checkDecisions(t, 3, 3, []decisionCase{
		{"the cut may be a hiccup", func(s *scene) { s.quiet(time.Hour, 1, 2); s.courted(settle - 1) }, Wait, NoFitTarget, 0},
		{"it has lasted", func(s *scene) { s.quiet(time.Hour, 1, 2); s.courted(settle) }, Move, GoingHome, 5},
		{"the sponsor lags", func(s *scene) { s.quiet(time.Hour, 1, 2); s.courted(settle); s.lagging = append(s.lagging, 5) }, Wait, NoFitTarget, 0},
		{"the cut has healed", func(s *scene) { s.quiet(time.Hour, 2); s.courted(settle) }, Move, GoingHome, 1},
	})
}

func TestASponsorKeepsTheLeaseWhileItsSuitorCatchesUp(t *testing.T) {
	checkDecisions(t, 5, 5, []decisionCase{
		{"it is catching up", func(s *scene) { s.courted(settle); s.lagging = append(s.lagging, 1, 2) }, Wait, TargetLagging, 0},
		{"it has failed", func(s *scene) { s.courted(settle); s.quiet(time.Hour, 1); s.lagging = append(s.lagging, 2, 4) }, Move, GoingHome, 3},
	})
}
