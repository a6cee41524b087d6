package lifecycle

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

const (
	// ConflictsName is the directory, beside the log's, of the files that may have writes which the cluster lacks.
	ConflictsName = "conflicts"
	// UntracedName is that of the files which are kept only for want of a proof, and raise no alarm.
	UntracedName = "untraced"

	historySuffix = ".history"
	// TailsSuffix ends the name of a file of writes from the ends of logs.
	TailsSuffix = ".jsonl"
	awaitsMark  = ".awaits"
)

// Shelf says where a file is saved. The zero Shelf is ConflictsName, for good.
type Shelf struct {
	// Quiet means UntracedName.
	Quiet bool
	// awaits lists the nodes, as "-1-2-3", that make the file quiet once they all run together. It is a part of its name.
	awaits string
}

// shelves tracks the saved files. Only an operator deletes them.
type shelves struct {
	// mu is held while files are named or listed.
	mu     sync.Mutex
	listed atomic.Pointer[listing]
	// copying is held while a copy is written.
	copying sync.Mutex
	// quietAt is when files may next be moved. The loop owns it.
	quietAt clock.Mono
}

type listing struct {
	conflicts, untraced int
	// awaiting has the names in ConflictsName that await nodes, by those nodes.
	awaiting map[string][]string
}

// shelfOfUntraced places what cannot be traced into the history that replaces it.
//
// That is nearly always a copy that is only behind, or a write that was never acknowledged. It is of a second
// history only if one of its voters has lost writes, and the others that had those refuse such a node for ever.
// So the alarm lasts until its voters run together.
func (s *Service) shelfOfUntraced(desc *ranges.Descriptor) Shelf {
	var voters []ranges.NodeID
	for _, member := range desc.Replicas {
		if member.Votes() {
			voters = append(voters, member.Node)
		}
	}
	if slices.ContainsFunc(voters, s.suspects) {
		return Shelf{} // The suspicion may not outlast this process.
	}
	slices.Sort(voters)
	awaits := listOf(voters)
	if _, met := s.awaitedRun(awaits); met {
		return Shelf{Quiet: true}
	}
	return Shelf{awaits: awaits}
}

// awaitedRun is runTogether for a Shelf's nodes. One that has been replaced may never run again, so the
// others speak for it if they are a majority. They then include a node of each history that it could have
// joined, and those two compare what they saw of it when they meet.
func (s *Service) awaitedRun(awaits string) (seem, met bool) {
	voters := awaited(awaits)
	if slices.ContainsFunc(voters, s.suspects) {
		return false, false
	}
	if left := slices.DeleteFunc(slices.Clone(voters), s.soundlyReplaced); 2*len(left) > len(voters) {
		return s.runTogether(left)
	}
	return s.runTogether(voters) // Nodes that are being decommissioned may still run.
}

func (s *Service) suspects(node ranges.NodeID) bool {
	return s.loop.Suspects != nil && s.loop.Suspects(node)
}

func (s *Service) soundlyReplaced(node ranges.NodeID) bool {
	return s.loop.Replaced != nil && s.loop.Replaced(node) && !slices.Contains(s.forks.oldDisks, node)
}

// callAwaited asks a Shelf's nodes for frames, since they may no longer share a range with this one.
func (s *Service) callAwaited(awaits string) {
	for _, node := range slices.DeleteFunc(awaited(awaits), s.soundlyReplaced) {
		if node != 0 && node != s.loop.Node && s.peers.HighWater(node) != ranges.Barred {
			s.peers.Call(node)
		}
	}
}

func listOf(nodes []ranges.NodeID) string {
	var list []byte
	for _, node := range nodes {
		list = fmt.Appendf(list, "-%d", node)
	}
	return string(list)
}

// awaited is the inverse of listOf. It gives zero, which is no node's ID, for what is not a number.
func awaited(awaits string) (nodes []ranges.NodeID) {
	for text := range strings.SplitSeq(strings.TrimPrefix(awaits, "-"), "-") {
		id, _ := strconv.ParseUint(text, 10, 32)
		nodes = append(nodes, ranges.NodeID(id))
	}
	return nodes
}

// countFiles counts those that are about to become quiet as quiet, so that a restart raises no passing alarm.
func (s *Service) countFiles() (conflicts, untraced int) {
	listed := s.shelves.listed.Load()
	if listed == nil {
		return 0, 0
	}
	passing := 0
	for awaits, some := range listed.awaiting {
		if seem, _ := s.awaitedRun(awaits); seem {
			passing += len(some)
		}
	}
	return listed.conflicts - passing, listed.untraced + passing
}

// quieten moves the files whose nodes all run to UntracedName.
func (s *Service) quieten() {
	listed := s.shelves.listed.Load()
	if listed == nil || s.loop.Now.Mono < s.shelves.quietAt {
		return
	}
	var names []string
	for awaits, some := range listed.awaiting {
		s.callAwaited(awaits)
		if _, met := s.awaitedRun(awaits); met {
			names = append(names, some...)
		}
	}
	if len(names) == 0 {
		return
	}
	slices.Sort(names)
	s.shelves.quietAt = clock.Never
	var moved bool
	s.loop.Work(loop.ChoreLane, func() error {
		moved = s.moveToUntraced(names...)
		return nil
	}, func() {
		if s.shelves.quietAt = 0; !moved {
			s.shelves.quietAt = s.loop.Now.Mono.Add(retryEvery)
		}
	})
}

// moveToUntraced takes the names of files that await nodes. It waits for the disk, and a failure only prolongs their alarm.
func (s *Service) moveToUntraced(names ...string) (moved bool) {
	var err error
	for _, name := range names {
		stem, _, _ := strings.Cut(name, awaitsMark)
		_, failure := s.shelve(s.loop.FS.PathJoin(s.dir(ConflictsName), name), s.dir(UntracedName), stem, path.Ext(name))
		err = errors.Join(err, failure)
	}
	_, failure := s.Conflicts()
	if err = errors.Join(err, failure); err != nil {
		s.loop.Logger.Warn("cannot move files that need no alarm to "+UntracedName, "error", err)
	}
	return err == nil
}

func (s *Service) dir(name string) string {
	return s.loop.FS.PathJoin(s.loop.FS.PathDir(s.loop.LogDir), name)
}

// writeFile durably saves a new file, which has its name only once it is whole. Only one of each suffix may be written at a time.
func (s *Service) writeFile(on Shelf, stem, suffix string, write func(io.Writer) error) (saved string, _ error) {
	files, dir := s.loop.FS, s.dir(ConflictsName)
	temporary := s.dir("saving" + suffix + ".tmp")
	switch {
	case on.Quiet:
		dir = s.dir(UntracedName)
	case on.awaits != "":
		suffix = awaitsMark + on.awaits + suffix
	}
	file, err := files.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		saved, err = s.shelve(temporary, dir, stem, suffix)
	}
	if err != nil {
		return "", errors.Join(err, files.Remove(temporary))
	}
	_, err = s.Conflicts()
	return saved, err
}

// shelve durably moves a file into dir. It never replaces one, since two histories can have the same entry's number and term.
func (s *Service) shelve(from, dir, stem, suffix string) (to string, _ error) {
	files := s.loop.FS
	s.shelves.mu.Lock()
	defer s.shelves.mu.Unlock()
	if err := disk.MakeDir(files, dir); err != nil {
		return "", err
	}
	for n, name := 2, stem; ; n, name = n+1, fmt.Sprintf("%s-%d", stem, n) {
		to = files.PathJoin(dir, name+suffix)
		if _, err := files.Stat(to); errors.Is(err, fs.ErrNotExist) {
			return to, errors.Join(files.Rename(from, to), disk.SyncDir(files, dir))
		} else if err != nil {
			return "", err
		}
	}
}

// Conflicts lists the files in ConflictsName, and brings the counts in Status up to date. It waits for the disk.
func (s *Service) Conflicts() (paths []string, _ error) {
	s.shelves.mu.Lock()
	defer s.shelves.mu.Unlock()
	names, err := s.savedIn(ConflictsName)
	quiet, quietErr := s.savedIn(UntracedName)
	if err := errors.Join(err, quietErr); err != nil {
		return nil, err
	}
	listed := &listing{conflicts: len(names), untraced: len(quiet), awaiting: map[string][]string{}}
	for _, name := range names {
		paths = append(paths, s.loop.FS.PathJoin(s.dir(ConflictsName), name))
		if _, awaits, found := strings.Cut(strings.TrimSuffix(name, path.Ext(name)), awaitsMark); found {
			listed.awaiting[awaits] = append(listed.awaiting[awaits], name)
		}
	}
	s.shelves.listed.Store(listed)
	return paths, nil
}

func (s *Service) savedIn(dir string) ([]string, error) {
	names, err := s.loop.FS.List(s.dir(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != historySuffix && path.Ext(name) != TailsSuffix }), nil
}
