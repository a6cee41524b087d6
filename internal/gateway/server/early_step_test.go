package server

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// A node of release 0.2 would pass on a step that a client had added to a put as an unknown field.
func TestAPeersStepIsRefusedUntilTheUpgradeIsFinal(t *testing.T) {
	step := &api.Op{Op: &api.Op_Step{Step: &api.Step{Verb: api.Verb_VERB_INQUIRE, Group: []byte("k{1}")}}}
	for active, want := range map[version.Cluster]api.Code{version.V2: api.Code_CODE_UNAVAILABLE, version.V3: api.Code_CODE_UNSPECIFIED} {
		s := &Server{cfg: Config{System: true, Version: version.NewGate(active)}}
		if got, _ := s.forbid(auth.Unknown, &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{step}}}); got.GetError().GetCode() != want {
			t.Errorf("at version %d the step got %v", active, got)
		}
	}
}
