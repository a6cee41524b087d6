package replicas

// lossChanged follows a write that has changed which of the range's keys are lost.
//
// The replica's state is ahead of the engine. A read that saw the keys as no longer lost
// before the engine had them would find them absent, so reads wait for the engine.
func (r *Leadership) lossChanged() {
	r.data = r.Cursor.Ticket
	r.PublishGrant()
	r.set.applier.After(r.data, func() {
		if r.leadership == r {
			r.PublishGrant()
		}
	})
}
