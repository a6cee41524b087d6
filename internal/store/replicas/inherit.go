package replicas

import (
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// inheritance is what a new leader's log will make of the range, once the entries from earlier
// terms have applied. They commit with the leader's first entry, or nothing of its own does. So
// it need not wait a round trip for that entry before it acquires the lease and evaluates writes.
//
// Safety does not rest on the forecast. An acquisition names the exact lease that it replaces,
// and a write the entry that it was evaluated over, so a wrong one is only refused.
type inheritance struct {
	state replica.State
	// effects are those of the writes that have yet to apply, in order.
	effects []state.Effects
}

// inherit reports false unless the unapplied entries are all plain writes, renewals and releases. Any other
// could change the holder that the voters were asked about, the voters themselves, or the keys.
func (r *Leadership) inherit() (in inheritance, plain bool) {
	in.state, plain = r.State, !r.State.Format1
	term := r.Group.Standing().Term
	r.Group.Unapplied(func(e consensus.Entry) bool {
		if e.Term == term {
			return false
		}
		c, err := replica.DecodeCommand(e.Data)
		if plain = plain && err == nil && c.Epoch == 0 && (c.Kind == replica.Nothing || c.Kind == replica.Renew || c.Kind == replica.Prove || c.Kind == replica.Release || c.Kind == replica.Write); plain {
			if in.state.Apply(e.Position, &c).Refused == nil && c.Kind == replica.Write {
				in.effects = append(in.effects, c.Data)
			}
		}
		return plain
	})
	return in, plain || r.State.Applied.Term == term
}
