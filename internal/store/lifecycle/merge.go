package lifecycle

import (
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// A merge is the only entry by which a replica gains keys, and the node may have another owner of those.
// So it is checked as a snapshot is, before it enters the log: a replica never acknowledges a merge that it
// could not apply. Until it has applied, it claims those keys against snapshots.

// errOvertaken means that this node has some of a sealed range's keys as they were after its merge.
var errOvertaken = errors.New("the range has been merged already")

// Merge has the range before a sealed one take in its contents, if this node serves that range.
// Unless it fails, it reports the descriptor that results, which proves the merge.
func (s *Service) Merge(contents state.Contents, done func(*ranges.Descriptor, error)) {
	fail := func(err error) { done(nil, err) }
	header, err := contents.Check()
	if err != nil {
		fail(fmt.Errorf("the contents of a sealed range: %w", err))
		return
	}
	right := header.State.Desc
	s.loop.Post(func() {
		e, found := s.replicas.Index.Current.Find(api.Space_SPACE_USER, right.Span.Start, true)
		if !found {
			fail(fmt.Errorf("the range before range %d: %w", right.ID, replicas.ErrNotHolder))
			return
		}
		s.replicas.AsHolder(e.Desc.ID, fail, func(r *replicas.Replica) error {
			if _, err := r.State.Desc.Merge(right); err != nil {
				return err
			} else if s.Fences.Known.Supersedes(right) {
				return fmt.Errorf("%w: range %d has gone on in a later recovery epoch", ranges.ErrBadChange, right.ID)
			} else if err := s.prepareMerge(r, &header); err != nil || !r.Serving() {
				return errors.Join(replicas.ErrBusy, err)
			}
			return r.Leadership().ProposeMerge(&header.State, contents, func(err error) { done(r.State.Desc, err) })
		})
	}, func() { fail(loop.ErrStopped) })
}

// PutsOff reports whether r must ignore m, because that has a merge which r could not apply as things stand.
// It stands the replica down if it never could.
func (s *Service) PutsOff(r *replicas.Replica, m *consensus.Message) bool {
	merges := m.Merges(r.State.Applied.Index)
	if m.Kind == consensus.Relay {
		// A relay has no commit index, and a log that has a write after a merge must know that the merge has committed.
		return len(merges) > 0 || slices.Contains(s.merging, r)
	}
	for _, data := range merges {
		c, err := replica.DecodeCommand(data)
		header, malformed := state.Contents(c.Data).Header()
		if err != nil || malformed != nil {
			s.loop.Counters.BadFrames++
			return true
		}
		if err = s.prepareMerge(r, &header); errors.Is(err, errOvertaken) && !r.Closed && m.Term >= r.Group.Standing().Term {
			s.standAside(r)
		}
		if err != nil || r.Closed {
			return true
		}
	}
	return false
}

// prepareMerge says why r could not take in a sealed range now. If it returns nil, the keys are claimed for as long as the log has the merge.
func (s *Service) prepareMerge(r *replicas.Replica, right *state.Header) error {
	sealed := right.State.Desc
	// One that has been superseded shows no other copy to be old. The replica that merges it is fenced.
	if !s.Fences.Known.Supersedes(sealed) {
		if err := s.admit(sealed, right.Births); err != nil {
			return err
		}
	}
	if !s.applySplits(sealed, right.Births) || s.keepLaterWrites(sealed) {
		return fmt.Errorf("some of range %d's keys have yet to be split off or saved", sealed.ID)
	}
	if err := s.checkWay(r, sealed); err != nil {
		return err
	}
	// After a crash the merge is applied again, and these must still know which of their splits come first.
	for _, e := range s.replicas.Overlapping(sealed) {
		e.Replica.Group.SaveCommit()
	}
	s.noteMerging(r)
	return nil
}

// checkWay says why the present owners of a sealed range's keys must keep them.
func (s *Service) checkWay(r *replicas.Replica, sealed *ranges.Descriptor) error {
	newer := slices.ContainsFunc(s.replicas.Overlapping(sealed), func(e replicas.Entry) bool { return e.Replica != r && e.Desc.Generation > sealed.Generation })
	switch {
	case newer || s.hasNewerRemnant(sealed):
		return errOvertaken
	case s.InstallingOver(sealed) || s.awaitsOverride(sealed):
		return fmt.Errorf("some of range %d's keys are being saved or replaced, or have another history", sealed.ID)
	}
	return nil
}

func (s *Service) noteMerging(r *replicas.Replica) {
	if !slices.Contains(s.merging, r) {
		s.merging = append(s.merging, r)
	}
}

// forgetMerges drops the replicas whose merges have applied, or have been overwritten.
func (s *Service) forgetMerges() {
	s.merging = slices.DeleteFunc(s.merging, func(r *replicas.Replica) bool { return r.Closed || len(r.LoggedMerges()) == 0 })
}

// claimant is a replica of another range, whose log has a merge of some of a snapshot's keys.
type claimant struct {
	*replicas.Replica
	sealed *ranges.Descriptor
}

func (s *Service) claimants(desc *ranges.Descriptor) (found []claimant) {
	for _, r := range s.merging {
		if r.Closed || r.State.Desc.ID == desc.ID {
			continue
		}
		for _, sealed := range r.LoggedMerges() {
			if replicas.Overlap(sealed, desc) {
				found = append(found, claimant{r, sealed})
			}
		}
	}
	return found
}

// standAside leaves a replica absent, with its log and votes, until its range sends a snapshot.
func (s *Service) standAside(r *replicas.Replica) {
	if r.Leadership() != nil {
		r.Resign() // Its node stays healthy, so its followers would go on waiting for it.
	}
	s.retire(r)
}

// ClearWay retires the replicas whose keys a committed merge gives to r. If it must not, it stands r down, and reports false.
func (s *Service) ClearWay(r *replicas.Replica, merged *ranges.Descriptor, c *replica.Command) bool {
	sealed, births := c.Sealed.Desc, birthsIn(c)
	// After a crash these start from further back, and may have to split off keys that are no part of the merge.
	for busy := true; busy; {
		busy = false
		for _, e := range s.replicas.Overlapping(sealed) {
			if e.Replica != r && !e.Replica.Closed {
				commitSplits(e.Replica, func(id ranges.ID) bool { return id == sealed.ID || slices.Contains(births, id) })
				busy = e.Replica.Group.ApplyCommitted() || busy
			}
		}
	}
	if s.checkWay(r, sealed) != nil {
		s.standAside(r)
		return false
	}
	for _, e := range s.replicas.Overlapping(sealed) {
		s.dissolve(e.Replica, merged)
	}
	return true
}

func birthsIn(merge *replica.Command) state.Births {
	header, err := state.Contents(merge.Data).Header()
	if err != nil {
		panic(fmt.Sprintf("the merge of range %d was logged without being checked: %v", merge.Sealed.Desc.ID, err))
	}
	return header.Births
}

// ApplyMerge follows the entry that has given r the keys of a sealed range.
func (s *Service) ApplyMerge(r *replicas.Replica, c *replica.Command) {
	merged, sealed, contents := r.State.Desc, c.Sealed.Desc, state.Contents(c.Data)
	births := r.Births.Join(birthsIn(c))
	r.Births = births
	r.Enqueue(apply.Task{Run: func(w *state.Writer) {
		w.Absorb(contents)
		w.SaveDescriptor(merged)
		w.SaveBirths(merged.ID, births)
	}})
	r.DescriptorChanged()
	s.takeRemnants(merged, func(*state.Remnant) bool { return true })
	// Only a snapshot takes keys off the engine's list of losses.
	if unreadable, lostIDs := s.loop.Engine.LossesIn(sealed.Space, sealed.Span); len(unreadable) > 0 || lostIDs {
		r.Upkeep.MarkDamaged()
	}
	s.NoteEpoch(r)
}

// dissolve retires a replica whose range proof shows to have been merged away. One
// that is sealed knows of all that range's splits, so it passes the proof on.
func (s *Service) dissolve(r *replicas.Replica, proof *ranges.Descriptor) {
	for _, member := range r.State.Desc.Replicas {
		if member.ID != r.Self && r.State.Desc.Sealed {
			s.sendProof(r, member, proof)
		}
	}
	s.retire(r)
}

// absorbed returns the replicas that proof shows to have been merged away.
func (s *Service) absorbed(proof *ranges.Descriptor) replicas.Entries {
	return slices.DeleteFunc(s.replicas.Overlapping(proof), func(e replicas.Entry) bool { return !proof.Absorbs(e.Desc) })
}
