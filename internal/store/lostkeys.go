package store

// lossChanged follows a write that has changed which of the range's keys are lost.
//
// The replica's state is ahead of the engine. A read that saw the keys as no longer lost
// before the engine had them would find them absent, so reads wait for the engine.
func (r *localReplica) lossChanged() {
	t := r.tenure
	if t == nil {
		return
	}
	t.data = r.ticket
	r.publishGrant()
	r.store.applier.after(t.data, func() {
		if r.tenure == t {
			r.publishGrant()
		}
	})
}
