package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

const (
	// conflictsName is the directory, beside the log's, of the histories that lost a conflict.
	conflictsName = "conflicts"
	historySuffix = ".history"
	// disowned is the generation of the remnant of a replica that has given way. Its keys must
	// not pass for later than the winner's, whatever changes it had seen.
	disowned = 0
)

// forks deals with a range that has two histories. That takes a voter whose disk went back
// in time with no trace in its files, and which then formed a majority with replicas that
// had missed the same writes.
//
// The history that elects a leader goes on. A replica with the other saves all its keys to a
// file, empties its log, and is absent until that leader sends it a snapshot.
type forks struct {
	doubted map[ranges.ID]doubt
	// leaving has the replicas that are about to give way.
	leaving []*localReplica
	// kept counts the files, for any goroutine.
	kept atomic.Int64
	// oldDisks has the peers that have been doubted, here or by the sender of a removal notice.
	oldDisks []ranges.NodeID
	// misled means that some peer has been doubted, or has shown another history's descriptor.
	misled atomic.Bool
}

func (f *forks) noteOldDisk(peer ranges.NodeID) {
	if !slices.Contains(f.oldDisks, peer) {
		f.oldDisks = append(f.oldDisks, peer)
	}
}

// namesOldDisk reports whether the range may have gone on with a disk that had lost writes.
func (f *forks) namesOldDisk(desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(desc.Replicas, func(r ranges.Replica) bool { return slices.Contains(f.oldDisks, r.Node) })
}

// doubt is cast on a replica when one of its range's voters turns out to have run on an old disk.
type doubt struct {
	// Position is where the log then ended. Any write up to there may have been acknowledged,
	// though its commit is not known here, so none may be overwritten without being kept.
	replica.Position
	voter ranges.NodeID
}

// Doubt says that a peer has taken part under its ID after losing what it acknowledged.
func (s *Store) Doubt(peer ranges.NodeID) { s.inbox.post(func() { s.doubt(peer) }, nil) }

func (s *Store) doubt(peer ranges.NodeID) {
	s.forks.misled.Store(true)
	s.forks.noteOldDisk(peer)
	if s.forks.doubted == nil {
		s.forks.doubted = map[ranges.ID]doubt{}
	}
	for _, e := range s.index.current {
		if member, shared := e.desc.On(peer); shared && member.Votes() {
			s.forks.doubted[e.desc.ID] = doubt{e.replica.outlook().state.Applied, peer}
		}
	}
}

// passDoubt follows a split. After a crash the half may have a log already, with writes of its own.
func (r *localReplica) passDoubt(half *localReplica) {
	doubted := r.store.forks.doubted
	if d := doubted[r.state.Desc.ID]; r.state.Applied.Index <= d.Index {
		doubted[half.state.Desc.ID] = doubt{half.outlook().state.Applied, d.voter}
	}
}

// doubted reports whether the range may have another history. Once it has removed the old
// disk, a majority without that has agreed on this one.
func (r *localReplica) doubted() bool {
	_, member := r.state.Desc.On(r.store.forks.doubted[r.state.Desc.ID].voter)
	return member
}

// forked reports whether m shows, or an earlier message has, that the replica must give way.
func (r *localReplica) forked(m *consensus.Message) bool {
	f, held := &r.store.forks, r.state.Lease
	// Only a term's leader acquires in it, so this is a second leader of that term.
	rival := (m.Kind == consensus.Append || m.Kind == consensus.Ping) && m.Term == held.Term && m.From != held.Holder.Replica &&
		m.Term >= r.group.Standing().Term
	if rival || r.group.Contradicts(m, f.doubted[r.state.Desc.ID].Index) || r.bringsForeignEntries(m) {
		r.giveWay(m.Term)
	}
	return slices.Contains(f.leaving, r)
}

func (r *localReplica) signature() replica.Signature {
	return replica.SignatureOf(lease.Holder{Replica: r.self, Process: r.store.cfg.Process})
}

// bringsForeignEntries reports whether m would extend the log with entries that another holder
// proposed in the term of its last lease, or with the acquisition that followed them. They must never
// get into it: they would be applied over this history's keys, which are about to be kept, or
// overwrite acknowledged writes whose commit is not known here.
func (r *localReplica) bringsForeignEntries(m *consensus.Message) (foreign bool) {
	var held *lease.Lease
	r.group.Inherited(m, func(term uint64, data []byte) bool {
		if held == nil {
			held = new(r.outlook().final.Lease)
		}
		if term < held.Term {
			return true
		}
		c, _ := replica.DecodeCommand(data)
		if term == held.Term {
			foreign = c.Signature != 0 && c.Signature != replica.SignatureOf(held.Holder)
			return !foreign
		}
		foreign = c.Kind == replica.Acquire && !c.Format1 && rivals(c.Seen, *held)
		return c.Kind != replica.Acquire
	})
	return foreign
}

// rivals reports whether two leases are of different histories. Those often use the same
// term, and their logs then seem to agree. But one term never has two holders.
func rivals(a, b lease.Lease) bool { return a.Term == b.Term && a.Holder != b.Holder }

// checkSuccession looks at the lease that a new holder saw.
func (r *localReplica) checkSuccession(seen, held lease.Lease) {
	if rivals(seen, held) {
		r.giveWay(r.group.Standing().Term)
	}
}

// checkForks says why a snapshot must wait, if it may be of another history than the local
// replicas of its keys. It has those that have lost give way.
func (in *incoming) checkForks() (err error) {
	s, desc, at := in.store, in.State.Desc, in.State.Applied
	undone := in.undoneSplits()
	for _, e := range s.index.current.overlapping(desc) {
		r, applied, doubt := e.replica, e.replica.state.Applied, s.forks.doubted[e.desc.ID]
		var loses bool
		switch {
		case e.desc.ID == desc.ID:
			// A snapshot does not show whether it follows from a doubted log.
			loses = r.self == in.To && (applied.Index <= doubt.Index && at.Term > doubt.Term || rivals(in.State.Lease, r.state.Lease))
		case in.isTwinOf(r):
			if loses = in.outranks(r); !loses {
				return fmt.Errorf("range %d has the same first key as range %d, and is of the history that goes on", e.desc.ID, desc.ID)
			}
		case desc.Span.Covers(e.desc.Span):
			loses = slices.Contains(undone, r)
		case in.mayBeUndoneBy(r):
			return fmt.Errorf("range %d has gone on here without the split that made range %d", e.desc.ID, desc.ID)
		}
		if loses {
			err = in.oust(r)
		}
	}
	return err
}

// isTwinOf reports whether another range was split off at the same key, which no one history does twice.
func (in *incoming) isTwinOf(r *localReplica) bool {
	return in.State.Born.Term != 0 && r.state.Born.Term != 0 && bytes.Equal(in.State.Desc.Span.Start, r.state.Desc.Span.Start)
}

// outranks chooses between twins, which share no election. One that has a leader goes on. Otherwise
// every node chooses alike, and as checkOwners would.
func (in *incoming) outranks(twin *localReplica) bool {
	if _, led := twin.leaderElsewhere(); led || twin.group.Leading() && twin.hearsMajority() {
		return false
	}
	ours, theirs := twin.state.Desc, in.State.Desc
	return cmp.Or(cmp.Compare(theirs.Generation, ours.Generation), cmp.Compare(theirs.ID, ours.ID)) > 0
}

// mayBeUndoneBy reports whether parent, which has the snapshot's keys and more, may have gone on without
// the split. It would pass for one that is merely behind. The parent's election settles which history wins.
func (in *incoming) mayBeUndoneBy(parent *localReplica) bool {
	ours, theirs, born := parent.state.Desc.Generation, in.State.Desc.Generation, in.State.Born
	if ours > theirs {
		return false // checkOwners refuses it.
	}
	// A split raises the generation, so a true ancestor's is lower. Terms rise with each split, so a parent that
	// is before it shows nothing. If it gave way on a doubt alone, the other history's parent might have too.
	if born.Term != 0 && (ours == theirs || !parent.state.Applied.Before(born) || parent.doubted() || in.Doubted) {
		return true
	}
	// Only its followers can tell a leader whether it is behind.
	return ours < theirs && parent.group.Leading() && parent.hearsMajority()
}

// keepDoubted is the last check of a snapshot, which does not show whether it follows from the
// replicas that it would replace. They give way if either side knows that it may not, or if their bounds show it.
// Each split raises the terms, so no position tells another history's parent from one that is behind.
func (in *incoming) keepDoubted() (err error) {
	desc := in.State.Desc
	for _, e := range in.store.index.current.overlapping(desc) {
		// A doubted replica has judged its own snapshot in checkForks. It must outlast a recovery's, which is never accepted.
		r := e.replica
		another := in.accepted && (e.desc.ID != desc.ID || r.self != in.To)
		// Ranges never merge, so in one history a later range has no keys that an earlier one lacks.
		merges := in.accepted && !e.desc.Span.Covers(desc.Span)
		apart := in.accepted && ranges.Diverged(desc, e.desc)
		if merges || apart || r.doubted() && another || !r.doubted() && in.Doubted {
			err = in.oust(r)
		}
	}
	return err
}

// keepRemoved reports whether proof shows a replica to have been removed, and is or may be of another history. That
// replica must not be deleted, since no append or snapshot would ever show the conflict. It gives way, unless its own
// history may be the one to go on. led is false if the proof's is known to have no leader.
func (s *Store) keepRemoved(proof *ranges.Descriptor, led bool) (some bool) {
	for _, e := range s.index.current.overlapping(proof) {
		// Ranges never merge, so one that a later range covers was split off in another history.
		meant := e.desc.ID == proof.ID || proof.Generation > e.desc.Generation && proof.Span.Covers(e.desc.Span)
		r, diverged := e.replica, ranges.Diverged(proof, e.desc)
		if !meant || !proof.Removed(r.self) || !diverged && !r.doubted() && !s.forks.namesOldDisk(e.desc) {
			continue
		}
		if some = true; diverged && (!led || proof.Generation <= r.outlook().final.Desc.Generation) {
			s.forks.misled.Store(true) // A bid settles it.
		} else {
			r.giveWay(0)
		}
	}
	return some
}

// oust has r give way, and returns why the snapshot must wait.
func (in *incoming) oust(r *localReplica) error {
	r.giveWay(in.State.Applied.Term)
	return fmt.Errorf("range %d has another history here, which must be kept first", r.state.Desc.ID)
}

// undoneSplits returns the ranges inside the snapshot's span that were split off in a history that
// lost, if its range has given way here. Ranges never merge, so a snapshot that is not from
// before such a split, and yet has its keys, is of the other history. So is one with a rival lease.
func (in *incoming) undoneSplits() (halves []*localReplica) {
	s, desc, at := in.store, in.State.Desc, in.State.Applied
	lost := slices.IndexFunc(s.leftovers.remnants, func(m state.Remnant) bool {
		return m.State.Desc.ID == desc.ID && m.State.Desc.Generation == disowned
	})
	if lost < 0 {
		return nil
	}
	inside := s.index.current.overlapping(desc)
	pastSplit := slices.ContainsFunc(inside, func(e entry) bool {
		born := e.replica.state.Born
		return desc.Span.Covers(e.desc.Span) && born.Term != 0 && !at.Before(born)
	})
	parent := &s.leftovers.remnants[lost].State
	pastParent := rivals(in.State.Lease, parent.Lease) || !at.Before(parent.Applied)
	for _, e := range inside {
		// A half with keys that the parent kept to its end has come since, perhaps from the snapshot's own future.
		if pastSplit || pastParent && !overlap(e.desc, parent.Desc) {
			halves = append(halves, e.replica)
		}
	}
	return halves
}

// giveWay starts in a later turn, since the caller may be in the middle of applying entries.
func (r *localReplica) giveWay(term uint64) {
	s := r.store
	if slices.Contains(s.forks.leaving, r) {
		return
	}
	s.forks.leaving = append(s.forks.leaving, r)
	s.inbox.post(func() {
		s.forks.leaving = slices.DeleteFunc(s.forks.leaving, func(other *localReplica) bool { return other == r })
		if r.closed {
			return
		}
		if r.applyLog(); r.closed {
			return
		}
		desc := r.state.Desc
		r.enqueue(task{})
		s.close(r)
		s.snapshots.installs = append(s.snapshots.installs, desc)
		s.applier.afterAll(func() {
			// It is pinned by the worker, which is the one that is sure to close it.
			s.work(ChoreLane, func() error { return s.keepHistory(r.state) }, func() { r.disown(term) })
		})
	}, nil)
}

// disown empties the log before the replica goes from the engine. A crash in between
// leaves its old keys, whose conflict is found again.
func (r *localReplica) disown(term uint64) {
	s, desc := r.store, r.state.Desc
	r.group.Disown(term)
	s.host.WhenSynced(func() {
		left := r.state
		left.Desc = new(*desc)
		left.Desc.Generation = disowned
		s.keepRemnant(left)
		s.edit(desc, func(w *state.Writer) { w.DeleteReplica(desc.ID) })
		s.leftovers.logs[r.group.Key()] = 0
		s.snapshots.installs = slices.DeleteFunc(s.snapshots.installs, func(d *ranges.Descriptor) bool { return d == desc })
		delete(s.forks.doubted, desc.ID)
	})
}

func (s *Store) conflictsDir() string {
	return s.cfg.FS.PathJoin(s.cfg.FS.PathDir(s.cfg.LogDir), conflictsName)
}

// keepHistory durably saves the keys of a replica that applies nothing meanwhile. It runs off the loop.
func (s *Store) keepHistory(st replica.State) error {
	files, dir := s.cfg.FS, s.conflictsDir()
	path := files.PathJoin(dir, fmt.Sprintf("range-%d-term-%d-entry-%d%s", st.Desc.ID, st.Applied.Term, st.Applied.Index, historySuffix))
	if err := disk.MakeDir(files, dir); err != nil {
		return err
	}
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	snap := s.cfg.Engine.Snapshot(st, 0)
	defer snap.Close()
	// Of a replica that is damaged as well, the file has the keys before the damage.
	if _, err = snap.WriteTo(file); state.IsDamage(err) {
		err = nil
	}
	if err := errors.Join(err, file.Sync(), file.Close(), disk.SyncDir(files, dir)); err != nil {
		return fmt.Errorf("keeping the history of range %d: %w", st.Desc.ID, err)
	}
	s.cfg.Logger.Error("a range has two histories, and this node's has lost: acknowledged writes may be in the file alone",
		"range", st.Desc.ID, "file", path)
	_, err = s.Conflicts()
	return err
}

// Conflicts lists the files that hold histories which lost a conflict, and brings their
// count in Status up to date. It waits for the disk. Only an operator deletes them.
func (s *Store) Conflicts() (paths []string, _ error) {
	names, err := s.cfg.FS.List(s.conflictsDir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, historySuffix) {
			paths = append(paths, s.cfg.FS.PathJoin(s.conflictsDir(), name))
		}
	}
	s.forks.kept.Store(int64(len(paths)))
	return paths, nil
}
