package bootstrap

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// commitEvery ranges bounds one commit to about 1 MB.
const commitEvery = 4096

// Install writes the node's replicas into an empty engine, with the data of the
// system ranges among them, and returns once that is durable. It is not atomic:
// the caller records the node's identity afterwards, and after a crash starts
// again. It must never run on an engine that has taken part in the cluster.
func Install(engine *state.Engine, plan *Plan, node ranges.NodeID) error {
	if !slices.ContainsFunc(plan.nodes, func(n Node) bool { return n.ID == node }) {
		return fmt.Errorf("%w: node %d is not in the plan", ErrInvalid, node)
	}
	w, view := engine.NewWriter(), plan.View()
	origin := replica.Initial(nil, plan.source.Revision)
	origin.Roll.Strict = plan.version >= version.V3
	keeps := func(desc *ranges.Descriptor) bool {
		_, on := desc.On(node)
		return on
	}
	seed := func(key, value []byte) {
		if keeps(view.SystemRange(key, false)) {
			w.Put(api.Space_SPACE_SYSTEM, key, value, origin.Revision)
		}
	}
	if err := view.Seed(seed, ranges.ID(len(view.System)+plan.UserRanges())); err != nil {
		return err
	}
	membership.SeedClusterVersion(seed, plan.version)
	keepsDirectory := keeps(view.SystemRange(nil, true))
	for desc := range plan.Descriptors() {
		if keeps(desc) {
			w.SaveDescriptor(desc)
			origin.Desc, origin.Importing = desc, plan.rules.Restore.Unfinished && !desc.System()
			origin.Unmeasured = desc.System() // Their keys are seeded, and not written through the log.
			if !desc.System() {
				origin.Mark, origin.Lease.Sequence = plan.source.Began, lease.Sequence(plan.source.Term)
				// A later recovery leaps from the term.
				origin.Applied.Term = max(origin.Applied.Term, plan.source.Term)
			}
			w.SaveProgress(&origin)
		}
		if keepsDirectory && !desc.System() {
			directory.Seed(seed, desc)
		}
		if desc.ID%commitEvery == 0 {
			if err := w.Commit(); err != nil {
				return err
			}
		}
	}
	if err := w.Commit(); err != nil {
		return err
	}
	return engine.Flush()
}
