package lifecycle

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

const (
	// UntracedName is the directory, beside the log's, of what the node could not trace into the history that replaced it.
	UntracedName = "untraced"
	// The directory takes no more copies once they come to maxUntracedBytes. Each counts as at least
	// leastUntracedBytes, so that there are never more than MaxUntracedCopies to add up.
	maxUntracedBytes, leastUntracedBytes = 1 << 30, 1 << 20
	MaxUntracedCopies                    = maxUntracedBytes / leastUntracedBytes

	// TailsName is the file of writes from the ends of logs. At maxTailsBytes it replaces the one called olderTailsName.
	TailsName, olderTailsName = "writes.jsonl", "writes.old.jsonl"
	maxTailsBytes             = 64 << 20
)

// untraced saves what is about to be replaced or removed with no proof that its writes live on.
//
// That is nearly always a copy that is only behind, or a write that was never acknowledged, so it
// raises no alarm. But a second history can look just the same, so while any disk is trusted the
// node does not simply delete it. The system's own records do not count, as in Lacks. The loop owns it.
type untraced struct {
	// copies have been dealt with, and may go.
	copies []state.Remnant
	// turns has what starts the saving of each copy. The first is under way, and the others wait.
	turns []func()
	// writes wait for the worker, which is at work if saving is set.
	writes []loggedWrite
	saving bool
}

// A tracer reports whether the history that replaces a local state is known to have all of its writes.
type tracer func(held *replica.State) bool

// byOwnLog is the tracer of a removal that the replica has applied itself, and byNothing that of a bare descriptor.
func byOwnLog(*replica.State) bool  { return true }
func byNothing(*replica.State) bool { return false }

// guards reports whether desc's keys need a tracer's word before they go.
func (s *Service) guards(desc *ranges.Descriptor) bool {
	return !desc.System() && s.someDiskIsTrusted()
}

// mustSaveUntraced reports whether m must go through saveUntraced before it is replaced or removed.
func (s *Service) mustSaveUntraced(m *state.Remnant, traced tracer) bool {
	return s.guards(m.State.Desc) && !s.kept.has(m) && !anyCovers(s.untraced.copies, m) && !traced(&m.State)
}

// saveUntraced saves m, and then calls then on the loop. m may go if the error is nil.
//
// Once the directory is full, m becomes a kept copy, which asks for an operator. That is not done
// during an upgrade, when every copy of a node that is far behind can be untraced and its disk would fill.
func (s *Service) saveUntraced(m state.Remnant, then func(error)) {
	upgrading := !s.loop.Version.Allows(version.IncarnationProofs)
	save := func() error {
		switch room, err := s.untracedHasRoom(); {
		case err != nil:
			return err
		case upgrading && (!room || s.peers.Published.DiskFull.Load()):
			s.loop.Logger.Warn("there is no room to save a copy that cannot be compared with its range: if a disk was restored, acknowledged writes may be lost", "range", m.State.Desc.ID)
			return nil
		case !room:
			return s.KeepHistory(m.State, m.Span, ofAnUntracedHistory)
		}
		path, err := s.writeHistory(s.untracedDir(), s.loop.Engine, m.State, m.Span)
		if err == nil {
			s.loop.Logger.Warn(ofAnUntracedHistory, "range", m.State.Desc.ID, "file", path)
		}
		return err
	}
	s.holdStill(m, s.workInTurn, save, func(err error) {
		if u := &s.untraced; err == nil {
			u.copies = append(slices.DeleteFunc(u.copies, func(old state.Remnant) bool {
				return !s.stillHolds(old.State.Desc)
			}), m)
		}
		then(err)
	})
}

// workInTurn is Loop.Work for one copy at a time. A node that returns may have thousands to save. If they were
// written together, each would find room before the others had taken it, and they could fill the disk.
func (s *Service) workInTurn(lane loop.Lane, job func() error, finish func()) {
	u := &s.untraced
	u.turns = append(u.turns, func() {
		s.loop.Work(lane, job, func() {
			if u.turns = slices.Delete(u.turns, 0, 1); len(u.turns) > 0 {
				u.turns[0]()
			}
			finish()
		})
	})
	if len(u.turns) == 1 {
		u.turns[0]()
	}
}

// stillHolds reports whether a replica or a remnant has this very descriptor.
func (s *Service) stillHolds(desc *ranges.Descriptor) bool {
	r := s.replicas.Get(desc.ID)
	return r != nil && r.State.Desc == desc || slices.ContainsFunc(s.Leftovers.Remnants, func(m state.Remnant) bool { return m.State.Desc == desc })
}

func (s *Service) untracedDir() string {
	return s.loop.FS.PathJoin(s.loop.FS.PathDir(s.loop.LogDir), UntracedName)
}

// untracedHasRoom waits for the disk. An operator may delete files at any time.
func (s *Service) untracedHasRoom() (bool, error) {
	names, err := s.loop.FS.List(s.untracedDir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	var used int64
	for _, name := range names {
		if info, err := s.loop.FS.Stat(s.loop.FS.PathJoin(s.untracedDir(), name)); err == nil && strings.HasSuffix(name, historySuffix) {
			used += max(info.Size(), leastUntracedBytes)
		}
	}
	return used < maxUntracedBytes, nil
}

// loggedWrite is a line of the file of tails.
type loggedWrite struct {
	Range  ranges.ID       `json:"range"`
	Term   uint64          `json:"term"`
	Entry  uint64          `json:"entry"`
	Change json.RawMessage `json:"change"`

	effects state.Effects
}

// saveOverwrittenTail is saveTail for the log that an append is about to cut short.
func (s *Service) saveOverwrittenTail(r *replicas.Replica, m *consensus.Message) {
	// Only a leader of a later term overwrites entries, so an ordinary append costs no more than this.
	if m.Kind == consensus.Append && m.Term > r.State.Lease.Term {
		s.saveTail(r, func(last *replica.State) bool { return !r.Group.Contradicts(m, last.Applied.Index) })
	}
}

// saveTail starts to save the writes in the log that have not been applied, unless they live on. Any of
// them may have been acknowledged by a holder whose record of the commit is gone.
//
// Nothing waits for the file, since that would slow an ordinary failover. So a crash in the next moment loses them after all.
func (s *Service) saveTail(r *replicas.Replica, traced tracer) {
	if !s.guards(r.State.Desc) {
		return
	}
	o := r.Outlook()
	if o.Writes == 0 || o.State.Applied == r.SavedTail || traced(&o.State) {
		return
	}
	r.SavedTail = o.State.Applied
	r.Group.Unapplied(func(e consensus.Entry) bool {
		// Apply panics on an entry that cannot be decoded.
		if c, _ := replica.DecodeCommand(e.Data); c.Kind == replica.Write {
			w := loggedWrite{Range: r.State.Desc.ID, Term: e.Term, Entry: e.Index, effects: bytes.Clone(c.Data)}
			s.untraced.writes = append(s.untraced.writes, w)
		}
		return e.Index < o.State.Applied.Index
	})
	s.flushTails()
}

// flushTails gives the worker all the writes that wait, so that the tails of many ranges share one sync.
func (s *Service) flushTails() {
	u := &s.untraced
	if u.saving || len(u.writes) == 0 {
		return
	}
	writes := u.writes
	u.writes, u.saving = nil, true
	s.loop.Work(loop.ChoreLane, func() error {
		if err := s.appendTails(writes); err != nil {
			s.loop.Logger.Error("cannot save the writes that were cut off some logs: if a trusted disk was restored, they may have been acknowledged", "error", err)
		}
		return nil // A full disk must not stop the node.
	}, func() {
		u.saving = false
		s.flushTails()
	})
}

func (s *Service) appendTails(writes []loggedWrite) error {
	lines := bytes.NewBufferString("\n") // A crash may have left half a line.
	for _, w := range writes {
		change, err := w.effects.Change(feed.Filter{Parts: true})
		if err == nil && change != nil {
			if w.Change, err = protojson.Marshal(change); err == nil {
				err = json.NewEncoder(lines).Encode(w)
			}
		}
		if err != nil {
			return err
		}
	}
	files, dir := s.loop.FS, s.untracedDir()
	if err := disk.MakeDir(files, dir); err != nil {
		return err
	}
	path, end := files.PathJoin(dir, TailsName), int64(0)
	switch info, err := files.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case info.Size() < maxTailsBytes:
		end = info.Size()
	default:
		if err := files.Rename(path, files.PathJoin(dir, olderTailsName)); err != nil {
			return err
		}
	}
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(lines.Bytes(), end)
	return errors.Join(err, file.Sync(), file.Close(), disk.SyncDir(files, dir))
}
