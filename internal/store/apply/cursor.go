package apply

// Cursor is one replica's place in the applier's work.
type Cursor struct {
	applier *Applier
	// Ticket is that of the replica's latest task.
	Ticket Ticket
	// DeferredQueue has the writes that are put off, and is nil while the replica leads.
	DeferredQueue *DeferredQueue
	// Saved is the last entry that the applier has been told of.
	Saved uint64
	// savedIn is the applier's latest commit to save the replica's progress.
	savedIn uint64
}

// NewCursor returns the cursor of a replica whose entries the engine has, through the given one.
func (a *Applier) NewCursor(saved uint64) Cursor { return Cursor{applier: a, Saved: saved} }

// Submit has the applier do t and save t's state as the replica's progress, in one commit.
// The deferred queue must have been emptied, unless t comes before it.
func (c *Cursor) Submit(t *Task) {
	t.cursor, c.Saved = c, t.State.Applied.Index
	c.Ticket = c.applier.add(*t)
}
