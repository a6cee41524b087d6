package store

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

func TestNoCommandOfVersion3IsLoggedWhileThePreviousReleaseMayBeAMember(t *testing.T) {
	_, holder := newClusterAt(t, version.V2, replica.State{Applied: replica.Origin}, func(*node) {}, voters(3)...)
	refused := func(c replica.Command) (panicked bool) {
		defer func() { panicked = recover() != nil }()
		holder.Replicas.Get(theRange).Encode(&c)
		return false
	}
	later := []replica.Command{{Kind: replica.Prove}, {Kind: replica.NewEpoch}, {Kind: replica.Write, Loss: new(replica.LossChange)}}
	for _, c := range later {
		if !refused(c) {
			t.Errorf("a command of kind %d got through at version 2", c.Kind)
		}
	}
	if refused(replica.Command{Kind: replica.Outbid}) {
		t.Error("a command of version 2 was refused")
	}
	holder.loop.Version.Advance(version.Stage{Floor: version.V3})
	for _, c := range later {
		if refused(c) {
			t.Errorf("a command of kind %d was refused after the floor had risen", c.Kind)
		}
	}
}
