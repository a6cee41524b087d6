package repair

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// sealSlack is for what a range's contents can gain without a write: a longer header on another node.
const sealSlack = 64 << 10

// Seal stops a range that this node serves, for good, if it is still at the given generation. The caller must then
// have the range before it merge its Contents. If the store stops, done may not be called.
//
// One replica's keys will replace all the others, so every one must first show that it has the same. One that is away
// could be of another history, which nothing would show after the merge. And a seal cannot be undone, so the contents are measured first.
func (s *Service) Seal(id ranges.ID, generation uint64, done func(error)) {
	s.replicas.AsHolder(id, done, func(r *replicas.Replica) error {
		if _, err := r.State.Sealable(); err != nil {
			return err
		} else if r.State.Size > state.MaxContents && !r.State.Unmeasured {
			return state.ErrTooLarge
		}
		for _, member := range r.State.Desc.Replicas {
			if member.ID != r.Self && !s.peers.Reaches(member.Node) {
				return fmt.Errorf("%w: range %d cannot be merged while its replica on node %d is away", replicas.ErrBusy, id, member.Node)
			}
		}
		Of(r).compare(comparison{done: func(c *comparison, err error) {
			if err == nil && len(c.result.Differed)+len(c.result.Unchecked) > 0 {
				err = fmt.Errorf("%w: not all replicas of range %d are known to agree", replicas.ErrBusy, id)
			}
			if err != nil {
				done(err)
			} else {
				Of(r).measureAndSeal(generation, done)
			}
		}}, r.State.Desc.Replicas)
		return nil
	})
}

func (r *Upkeep) measureAndSeal(generation uint64, done func(error)) {
	const limit = state.MaxContents - sealSlack
	written := r.Written
	r.readContents(limit, func(contents state.Contents, err error) {
		if err != nil {
			done(err)
			return
		}
		r.service.replicas.AsHolder(r.State.Desc.ID, done, func(holder *replicas.Replica) error {
			if holder != r.Replica || r.State.Desc.Generation != generation {
				return replicas.ErrBusy
			}
			return holder.Leadership().ProposeSeal(limit-len(contents)-int(r.Written-written), done)
		})
	})
}

// Contents returns all that a sealed replica has. If the store stops, done may not be called.
func (s *Service) Contents(id ranges.ID, done func(state.Contents, error)) {
	s.loop.Post(func() {
		if r := s.replicas.Get(id); r != nil && r.State.Desc.Sealed && !r.Damaged() {
			Of(r).readContents(state.MaxContents, done)
		} else {
			done(nil, fmt.Errorf("%w: node %d has no sound replica of range %d that is sealed", ranges.ErrBadChange, s.loop.Node, id))
		}
	}, func() { done(nil, loop.ErrStopped) })
}

func (r *Upkeep) readContents(limit int, done func(state.Contents, error)) {
	var pin *Pin
	var contents state.Contents
	end := func(err error) {
		pin.release()
		done(contents, err)
	}
	pin = r.PinAt(r.State.Applied.Index, func(err error) {
		if err != nil {
			end(err)
			return
		}
		pin.read(func(snap *state.Snapshot) (err error) {
			contents, err = snap.Contents(limit)
			return err
		}, end)
	})
}
