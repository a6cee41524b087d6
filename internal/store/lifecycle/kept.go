package lifecycle

import (
	"fmt"
	"io"
	"math"
	"slices"
	"syscall"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// Reason says why a copy is saved, as the log gives it.
type Reason string

// These are all the reasons.
const (
	OfAnotherHistory Reason = "a range has two histories: acknowledged writes may be in the file alone"
	OfAnOlderEpoch   Reason = "a copy has writes or keys that its range was recovered without: acknowledged writes may be in the file alone"
)

// Keep is a copy that is to be saved.
type Keep struct {
	state.Remnant
	Why Reason
}

// Lacks reports whether current's history may lack acknowledged writes of a copy from another
// recovery epoch. That is a higher one if two recoveries gave up each other's nodes, and the copy's node was barred first.
// The system's own records do not count: the nodes' reports and the directory are
// written again, and a recovery takes the rest from the latest cache.
func Lacks(current *ranges.Descriptor, held *api.RangeCopy) bool {
	epoch := ranges.FromProto(held.GetRange()).RecoveryEpoch()
	if current.System() || current.RecoveryEpoch() == epoch {
		return false
	}
	if hasAnyOf(held, current.DroppedSince(epoch)) {
		return true
	}
	lastWrite := held.GetHead()
	if lastWrite.GetIndex() == 0 && held.GetRevision() > 1 && !held.GetImporting() {
		lastWrite = held.GetLast() // Format 1 did not record its last write.
	}
	// Positions on the two sides of a merge cannot be compared.
	return lastWrite.GetIndex() != 0 && (current.Merged != held.GetRange().GetMerged() || !current.Continues(epoch, lastWrite.GetTerm(), lastWrite.GetIndex()))
}

// MayLack is Lacks, and is also true if the range has been rebuilt since the copy with no recovery
// epoch, as at cluster version 2. Nothing records what such a recovery went on without.
func MayLack(current *ranges.Descriptor, held *api.RangeCopy) bool {
	was := ranges.FromProto(held.GetRange())
	switch {
	case Lacks(current, held):
		return true
	case current.System() || was.RecoveryEpoch() != 0:
		return false
	case current.RecoveryEpoch() == 0:
		return current.Overrides(was)
	}
	// A later epoch has replaced the generation. But a recovery raises the term by at least as much, which elections never do.
	first := current.Recoveries[len(current.Recoveries)-1]
	return first.Term >= held.GetLast().GetTerm()+ranges.GenerationLeap/2
}

// hasAnyOf reports whether some part of the spans is in the copy, and is not known to be damaged there.
func hasAnyOf(held *api.RangeCopy, spans []keys.Span) bool {
	sound := []keys.Span{{Start: held.GetSpan().GetStart(), End: held.GetSpan().GetEnd()}}
	for _, d := range held.GetDamaged() {
		_, sound = keys.CutEach(sound, keys.Span{Start: d.GetStart(), End: d.GetEnd()})
	}
	return slices.ContainsFunc(spans, func(span keys.Span) bool { return slices.ContainsFunc(sound, span.Overlaps) })
}

// keepLaterWrites starts to save each remnant of desc's keys that has writes which desc's epoch lacks, and
// reports whether there is any. discard would save them too, but their alarm must not wait until something replaces them.
func (s *Service) keepLaterWrites(desc *ranges.Descriptor) (some bool) {
	for _, m := range s.Leftovers.Remnants {
		if RemnantOverlaps(&m, desc) && s.epochLacks(desc, &m) && !s.saver.has(&m) {
			s.saveCopy(m, func(error) {})
			some = true
		}
	}
	return some
}

func (s *Service) epochLacks(desc *ranges.Descriptor, m *state.Remnant) bool {
	return desc.RecoveryEpoch() != 0 && Lacks(desc, s.DescribeCopy(&m.State, m.Span))
}

// KeepHistory durably saves a copy in engine that nothing changes meanwhile. It runs off the loop.
func (s *Service) KeepHistory(engine *state.Engine, k Keep) error {
	s.shelf.copying.Lock()
	defer s.shelf.copying.Unlock()
	st := k.State
	var damaged []keys.Span
	stem := fmt.Sprintf("range-%d-term-%d-entry-%d", st.Desc.ID, st.Applied.Term, st.Applied.Index)
	path, err := s.writeFile(stem, func(file io.Writer) (err error) {
		// A vain attempt would take the disk down to its reserve each time. Size is from before
		// compression, so a dry run decides. It may also be too low.
		if room := s.roomForCopies(engine); st.Size > room {
			if _, err := writeKeys(engine, k.Remnant, &boundedWriter{io.Discard, room}); err != nil {
				return err
			}
		}
		damaged, err = writeKeys(engine, k.Remnant, &boundedWriter{file, s.roomForCopies(engine)})
		return err
	})
	if err != nil {
		return fmt.Errorf("keeping the history of range %d: %w", st.Desc.ID, err)
	}
	s.loop.Logger.Error(string(k.Why), "range", st.Desc.ID, "file", path)
	if len(damaged) > 0 {
		s.loop.Logger.Error("a kept copy lacks the keys that were damaged in it", "file", path, "keys", damaged)
	}
	return nil
}

// writeKeys writes what engine now has of m's keys, under m's state.
func writeKeys(engine *state.Engine, m state.Remnant, to io.Writer) (damaged []keys.Span, _ error) {
	m.State.Desc = new(*m.State.Desc)
	m.State.Desc.Span = m.Span
	snap := engine.Snapshot(m.State, 0)
	defer snap.Close()
	return snap.WriteReadable(to)
}

var errNoRoom = fmt.Errorf("the copy would take the disk's reserve: %w", syscall.ENOSPC)

// roomForCopies leaves the disk's reserve. A copy of files that were set aside may take
// half of that, since those files can be deleted once it has been saved.
func (s *Service) roomForCopies(from *state.Engine) int64 {
	usage, err := s.loop.FS.GetDiskUsage(s.loop.LogDir)
	if err != nil {
		return math.MaxInt64
	}
	reserve := disk.Reserve(usage.TotalBytes)
	if from != s.loop.Engine {
		reserve /= 2
	}
	return int64(usage.AvailBytes) - int64(reserve)
}

type boundedWriter struct {
	to   io.Writer
	left int64
}

func (w *boundedWriter) Write(data []byte) (int, error) {
	if w.left -= int64(len(data)); w.left < 0 {
		return 0, errNoRoom
	}
	return w.to.Write(data)
}
