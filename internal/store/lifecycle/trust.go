package lifecycle

import (
	"errors"
	"io/fs"
	"slices"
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
	// These are its contents, and any other counts as trustOpen. The list of cleared peers follows that.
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
type trust struct {
	// open is for any goroutine. The loop owns the rest.
	open atomic.Bool
	// stored is what the file has, or "" if there is none.
	stored string
	saving bool
	saveAt clock.Mono
	// missedAt is when some peer was last silent, or some copy had no replica.
	missedAt clock.Mono
	// cleared has the peers that no range here has needed for its majority, since all last ran together. Each
	// history of a fork needs the restored disk, so that is none of these, unless several were restored.
	cleared []ranges.NodeID
	lookAt  clock.Mono
}

// MayFork reports whether any of the node's ranges can have two histories. It is safe from any goroutine.
func (s *Service) MayFork() bool { return s.trust.open.Load() }

// StoredMayFork is MayFork for the replicas of a log that is not open. recorded is false if it has no trustName.
func StoredMayFork(files vfs.FS, logDir string) (may, recorded bool) {
	data, err := disk.ReadFile(files, files.PathJoin(logDir, trustName))
	recorded = !errors.Is(err, fs.ErrNotExist)
	return recorded && string(data) != trustSettled, recorded
}

// mayFork is MayFork for one copy.
func (s *Service) mayFork(st *replica.State) bool { return s.MayFork() || st.Roll.TrustsAny(st.Desc) }

func (s *Service) someDiskIsTrusted() bool {
	return s.loop.TrustDisk || !s.loop.Version.Allows(version.IncarnationProofs) ||
		slices.ContainsFunc(s.peers.Links, func(l *peer.Link) bool { return l.Claim.Trusted })
}

func (s *Service) trustPath() string { return s.loop.FS.PathJoin(s.loop.LogDir, trustName) }

// loadTrust also saves it, so that the file is there before the node acknowledges anything.
func (s *Service) loadTrust(found *Stored) {
	t := &s.trust
	may, recorded := StoredMayFork(s.loop.FS, s.loop.LogDir)
	switch {
	case may:
		data, _ := disk.ReadFile(s.loop.FS, s.trustPath()) // With no list, no peer is cleared.
		t.stored = trustOpen
		if list, found := strings.CutPrefix(string(data), trustOpen); found && list != "" {
			t.stored, t.cleared = string(data), awaited(list)
		}
	case recorded:
		t.stored = trustSettled
	default:
		// Release 0.3 kept lineages only while disks were trusted, and 0.2 named no incarnations.
		may = len(found.notes.Lineages) > 0 ||
			slices.ContainsFunc(found.states, func(st replica.State) bool { return st.Roll.TrustsAny(st.Desc) })
	}
	t.missedAt = s.loop.Clock.Now().Mono
	t.open.Store(may || s.someDiskIsTrusted())
	// tendTrust reports a failure, and tries again.
	if s.MayFork() && !strings.HasPrefix(t.stored, trustOpen) && disk.WriteFile(s.loop.FS, s.trustPath(), []byte(trustOpen)) == nil {
		t.stored = trustOpen
	}
}

func (s *Service) tendTrust() {
	t, now := &s.trust, s.loop.Now.Mono
	if len(s.Leftovers.Remnants)+len(s.saver.queue) > 0 || slices.ContainsFunc(s.peers.Links, func(l *peer.Link) bool { return l.Shared > 0 && !heard(l) }) {
		t.missedAt = now
	}
	t.open.Store(s.someDiskIsTrusted() || s.MayFork() && now.Sub(t.missedAt) < settleAfter)
	wanted := trustSettled
	if s.MayFork() {
		wanted = trustOpen + listOf(t.cleared)
	} else {
		t.cleared = nil
	}
	if wanted == t.stored || wanted == trustSettled && t.stored == "" || t.saving || now < t.saveAt {
		return
	}
	t.saving = true
	s.attempt(func() error { return disk.WriteFile(s.loop.FS, s.trustPath(), []byte(wanted)) }, func(err error) {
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
