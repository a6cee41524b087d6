package lifecycle

import (
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

const (
	// trustName is the file that says whether the replicas may be of a second history. It is in
	// the log's directory, so that it stays with them when they are set aside.
	trustName = "trust"
	// These are its first line, and any other counts as trustOpen. The second is trust.heeded.
	trustOpen, trustSettled = "open\n", "settled\n"
	// settleAfter is ample for peers that are all running to meet, and so to refuse an old disk among them.
	settleAfter = 3 * peer.WitnessWait
	// retryEvery spaces the attempts to write a file.
	retryEvery = time.Second
)

// trust records whether a disk that had gone back in time can have counted in the node's ranges. It
// opens as soon as any disk is trusted, and outlasts the flag or the upgrade that opened it.
//
// It settles once no disk is trusted and all the node's peers run together. A disk that has lost an
// acknowledged write cannot be among them, since the others that had that write refuse it.
//
// A node may have been down for all the time that a disk was trusted. So every node passes on the
// latest start of such a disk that it knows of, and trust also opens when that is news. It stays
// open while that start is dated ahead of the clock, since another start would not be news then.
type trust struct {
	// These three are for any goroutine, and the loop owns the rest. latest is what
	// LatestTrust returns, and heeded is as much of it as open has taken into account.
	open           atomic.Bool
	latest, heeded atomic.Uint64
	// stored is what the file has, or zero if there is none.
	stored trustRecord
	saving bool
	saveAt clock.Mono
	// missedAt is when some peer was last silent, or some copy had no replica.
	missedAt clock.Mono
}

// trustRecord is the content of trustName.
type trustRecord struct {
	open   bool
	heeded uint64
}

func readTrust(files vfs.FS, logDir string) (_ trustRecord, recorded bool) {
	data, err := disk.ReadFile(files, files.PathJoin(logDir, trustName))
	if errors.Is(err, fs.ErrNotExist) {
		return trustRecord{}, false
	}
	record := trustRecord{open: !strings.HasPrefix(string(data), trustSettled)}
	_, second, _ := strings.Cut(string(data), "\n")
	if heeded, err := strconv.ParseUint(second, 10, 64); err == nil {
		record.heeded = heeded
	}
	return record, true
}

func (s *Service) writeTrust(record trustRecord) error {
	first := trustSettled
	if record.open {
		first = trustOpen
	}
	return disk.WriteFile(s.loop.FS, s.loop.FS.PathJoin(s.loop.LogDir, trustName), strconv.AppendUint([]byte(first), record.heeded, 10))
}

// MayFork reports whether any of the node's ranges can have two histories. It is safe from any goroutine.
func (s *Service) MayFork() bool {
	t := &s.trust
	// tendTrust sets open before heeded, so they are read in the other order.
	return t.heeded.Load() < t.latest.Load() || t.open.Load()
}

// LatestTrust identifies the last start of any node with its disk trusted, as far as this
// one knows. It is zero if there has been none. It is safe from any goroutine.
func (s *Service) LatestTrust() ranges.ProcessID { return ranges.ProcessID(s.trust.latest.Load()) }

// HearOfTrust takes another node's LatestTrust, which must come before anything else
// that it says. It is safe from any goroutine, and has taken effect when it returns.
func (s *Service) HearOfTrust(start ranges.ProcessID) {
	for known := s.LatestTrust(); known < start; known = s.LatestTrust() {
		s.trust.latest.CompareAndSwap(uint64(known), uint64(start))
	}
}

// StoredMayFork is MayFork for the replicas of a log that has been set aside. It waits for the disk.
func (s *Service) StoredMayFork(logDir string) bool {
	record, recorded := readTrust(s.loop.FS, logDir)
	// An earlier release may have set the files aside, with no record.
	return record.open || record.heeded < s.trust.latest.Load() || !recorded && s.MayFork()
}

// mayFork is MayFork for one copy.
func (s *Service) mayFork(st *replica.State) bool { return s.MayFork() || st.Roll.TrustsAny(st.Desc) }

func (s *Service) someDiskIsTrusted() bool {
	return s.loop.TrustDisk || !s.loop.Version.Allows(version.IncarnationProofs) ||
		slices.ContainsFunc(s.peers.Links, func(l *peer.Link) bool { return l.Claim.Trusted })
}

// hidesStarts reports whether a start that came now could be dated before the given one.
func hidesStarts(latest uint64, now clock.Wall) bool { return latest > uint64(max(now, 0)) }

// loadTrust also saves it, so that the file is there before the node acknowledges anything.
func (s *Service) loadTrust(found *Stored) {
	t := &s.trust
	stored, recorded := readTrust(s.loop.FS, s.loop.LogDir)
	// Release 0.3 kept lineages only while disks were trusted, and 0.2 named no incarnations.
	inherited := !recorded && (len(found.notes.Lineages) > 0 ||
		slices.ContainsFunc(found.states, func(st replica.State) bool { return st.Roll.TrustsAny(st.Desc) }))
	now := s.loop.Clock.Now()
	wanted := trustRecord{stored.open || inherited || s.someDiskIsTrusted() || hidesStarts(stored.heeded, now.Wall), stored.heeded}
	if s.loop.TrustDisk {
		wanted.heeded = max(wanted.heeded+1, uint64(s.loop.Process))
	}
	t.stored, t.missedAt = stored, now.Mono
	t.open.Store(wanted.open)
	t.heeded.Store(wanted.heeded)
	t.latest.Store(wanted.heeded)
	// tendTrust reports a failure, and tries again.
	if wanted != stored && s.writeTrust(wanted) == nil {
		t.stored = wanted
	}
}

func (s *Service) tendTrust() {
	t, now := &s.trust, s.loop.Now.Mono
	for _, l := range s.peers.Links {
		if l.Claim.Trusted {
			s.HearOfTrust(l.Latest.Process) // Release 0.3 says no more than this.
		}
	}
	latest := t.latest.Load()
	news := t.heeded.Load() < latest || hidesStarts(latest, s.loop.Now.Wall)
	if news || len(s.Leftovers.Remnants)+len(s.saver.queue) > 0 || slices.ContainsFunc(s.peers.Links, func(l *peer.Link) bool { return l.Shared > 0 && !heard(l) }) {
		t.missedAt = now
	}
	wanted := trustRecord{news || s.someDiskIsTrusted() || t.open.Load() && now.Sub(t.missedAt) < settleAfter, latest}
	t.open.Store(wanted.open)
	t.heeded.Store(latest)
	if wanted == t.stored || t.saving || now < t.saveAt {
		return
	}
	t.saving = true
	s.attempt(func() error { return s.writeTrust(wanted) }, func(err error) {
		if t.saving = false; err == nil {
			t.stored = wanted
			return
		}
		t.saveAt = s.loop.Now.Mono.Add(retryEvery)
		s.loop.Logger.Warn("cannot record whether disks are trusted, and will retry", "error", err)
	})
}

// attempt is Loop.Work for a job whose failure must not stop the node, which may be needed to make room.
func (s *Service) attempt(job func() error, then func(error)) {
	var err error
	s.loop.Work(loop.ChoreLane, func() error {
		err = job()
		return nil
	}, func() { then(err) })
}
