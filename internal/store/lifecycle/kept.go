package lifecycle

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

const (
	// ConflictsName is the directory, beside the log's, of the copies that may have writes which the cluster lacks.
	ConflictsName = "conflicts"
	historySuffix = ".history"
)

// The reasons for saving a copy, as the log gives them.
const (
	OfAnotherHistory    = "a range has two histories: acknowledged writes may be in the file alone"
	OfAnOlderEpoch      = "a copy has writes or keys that its range was recovered without: acknowledged writes may be in the file alone"
	ofAnUnknownHistory  = "a copy has missed too many leases to be compared with its range: if a trusted disk was restored, acknowledged writes may be in the file alone"
	ofAnUntracedHistory = "a copy cannot be compared with the range that replaces it: if a trusted disk was restored, acknowledged writes may be in the file alone"
)

// keptCopies tracks the files in ConflictsName. Only an operator deletes them.
type keptCopies struct {
	// files counts them, for any goroutine.
	files atomic.Int64
	// naming is held while a file is given a name that no other has.
	naming sync.Mutex
	// saved has the remnants whose keys this process has saved. The loop owns it.
	saved []state.Remnant
}

// has reports whether m has been saved.
func (k *keptCopies) has(m *state.Remnant) bool { return stopped(m) || anyCovers(k.saved, m) }

// anyCovers reports whether m is among the copies, perhaps as it was before some of it was cut off.
func anyCovers(copies []state.Remnant, m *state.Remnant) bool {
	return slices.ContainsFunc(copies, func(saved state.Remnant) bool {
		return saved.State.Desc == m.State.Desc && saved.State.Head == m.State.Head && saved.Span.Covers(m.Span)
	})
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
	return lastWrite.GetIndex() != 0 && !current.Continues(epoch, lastWrite.GetTerm(), lastWrite.GetIndex())
}

// MayLack is Lacks, and is also true if the range has been rebuilt since the copy with no recovery
// epoch, as happens until an upgrade from 0.2 is final. Nothing records what such a recovery went on without.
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

// keepLaterWrites starts to save each remnant of desc's keys that has writes which desc's history
// may lack, and reports whether there is any. Those keys must not be touched until it reports false.
func (s *Service) keepLaterWrites(desc *ranges.Descriptor) (some bool) {
	if desc.RecoveryEpoch() == 0 {
		return false
	}
	for _, m := range s.Leftovers.Remnants {
		if RemnantOverlaps(&m, desc) && !s.kept.has(&m) && Lacks(desc, s.DescribeCopy(&m.State, m.Span)) {
			s.saveRemnant(m, OfAnOlderEpoch)
			some = true
		}
	}
	return some
}

// saveRemnant leaves a remnant that cannot be saved as it is, so a full disk delays what would replace it.
func (s *Service) saveRemnant(m state.Remnant, why string) {
	s.holdStill(m, s.loop.Work, func() error { return s.KeepHistory(m.State, m.Span, why) }, func(err error) {
		if err == nil {
			s.kept.saved = append(s.kept.saved, m)
		}
	})
}

// holdStill runs save through work while nothing may replace or remove m's keys, and gives then the outcome.
func (s *Service) holdStill(m state.Remnant, work func(loop.Lane, func() error, func()), save func() error, then func(error)) {
	busy := &ranges.Descriptor{Space: m.State.Desc.Space, Span: m.Span}
	if s.InstallingOver(busy) {
		then(fmt.Errorf("some of range %d's keys are being saved or replaced", m.State.Desc.ID))
		return
	}
	s.Installs = append(s.Installs, busy)
	s.applier.AfterAll(func() {
		var err error
		work(loop.ChoreLane, func() error {
			err = save()
			return nil
		}, func() {
			s.Installs = slices.DeleteFunc(s.Installs, func(d *ranges.Descriptor) bool { return d == busy })
			if err != nil {
				s.loop.Logger.Error("cannot save a copy that may have writes which the cluster lacks, so it stays in the way", "error", err)
			}
			then(err)
		})
	})
}

func (s *Service) conflictsDir() string {
	return s.loop.FS.PathJoin(s.loop.FS.PathDir(s.loop.LogDir), ConflictsName)
}

// KeepHistory durably saves the keys in span of a copy that nothing changes meanwhile. It runs off the loop.
func (s *Service) KeepHistory(st replica.State, span keys.Span, why string) error {
	return s.KeepHistoryFrom(s.loop.Engine, st, span, why)
}

// KeepHistoryFrom is KeepHistory for a copy in another engine.
func (s *Service) KeepHistoryFrom(engine *state.Engine, st replica.State, span keys.Span, why string) error {
	path, err := s.writeHistory(s.conflictsDir(), engine, st, span)
	if err != nil {
		return err
	}
	s.loop.Logger.Error(why, "range", st.Desc.ID, "file", path)
	_, err = s.Conflicts()
	return err
}

// writeHistory durably saves the keys in span as a new file in dir.
func (s *Service) writeHistory(dir string, engine *state.Engine, st replica.State, span keys.Span) (path string, _ error) {
	files := s.loop.FS
	file, path, err := s.createHistory(dir, &st)
	if err != nil {
		return "", err
	}
	st.Desc = new(*st.Desc)
	st.Desc.Span = span
	snap := engine.Snapshot(st, 0)
	defer snap.Close()
	damaged, err := snap.WriteReadable(file)
	if err := errors.Join(err, file.Sync(), file.Close(), disk.SyncDir(files, dir)); err != nil {
		return "", fmt.Errorf("keeping the history of range %d: %w", st.Desc.ID, errors.Join(err, files.Remove(path)))
	}
	if len(damaged) > 0 {
		s.loop.Logger.Error("a kept copy lacks the keys that were damaged in it", "file", path, "keys", damaged)
	}
	return path, nil
}

// createHistory never replaces a file, since two histories can have the same entry's number and term.
func (s *Service) createHistory(dir string, st *replica.State) (_ vfs.File, path string, _ error) {
	files := s.loop.FS
	s.kept.naming.Lock()
	defer s.kept.naming.Unlock()
	if err := disk.MakeDir(files, dir); err != nil {
		return nil, "", err
	}
	stem := fmt.Sprintf("range-%d-term-%d-entry-%d", st.Desc.ID, st.Applied.Term, st.Applied.Index)
	for n, name := 2, stem; ; n, name = n+1, fmt.Sprintf("%s-%d", stem, n) {
		path = files.PathJoin(dir, name+historySuffix)
		if _, err := files.Stat(path); errors.Is(err, fs.ErrNotExist) {
			file, err := files.Create(path, vfs.WriteCategoryUnspecified)
			return file, path, err
		} else if err != nil {
			return nil, "", err
		}
	}
}

// Conflicts lists the files of the copies that have been kept, and brings their count in Status
// up to date. It waits for the disk.
func (s *Service) Conflicts() (paths []string, _ error) {
	names, err := s.loop.FS.List(s.conflictsDir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, historySuffix) {
			paths = append(paths, s.loop.FS.PathJoin(s.conflictsDir(), name))
		}
	}
	s.kept.files.Store(int64(len(paths)))
	return paths, nil
}
