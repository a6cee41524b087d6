package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// follower is shard 0, once it has saved all of the sketch.
func (s sketch) follower() *follower {
	f := &follower{Continuous: s.guarded(), opts: FollowOptions{Options: patient, Logger: slog.New(slog.DiscardHandler)}, cluster: newCluster(patient)}
	last, err := s.lastHeader(s.t.Context(), 0)
	s.check(err)
	f.saved.Store(last)
	return f
}

func (s sketch) files() (names []string) {
	s.check(fs.WalkDir(os.DirFS(s.store.Path("")), ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	return names
}

func TestAFollowerNoticesTheLossOfEachFileThatThePresentNeeds(t *testing.T) {
	s := newSketch(t)
	var failStop, needBase []string
	for _, name := range s.files() {
		f, aside := s.follower(), filepath.Join(t.TempDir(), "aside")
		s.check(os.Rename(s.store.Path(name), aside))
		if _, err := f.savedThrough(t.Context()); err != nil {
			failStop = append(failStop, name)
		}
		if s.check((&inventory{follower: f}).take(t.Context())); f.spoiled.Load() != 0 {
			needBase = append(needBase, name)
		}
		s.check(os.Rename(aside, s.store.Path(name)))
	}
	const base = "[base-000003/data-00 base-000003/manifest "
	log := func(shard int) string {
		return fmt.Sprintf("log-%d/000000000006 log-%[1]d/000000000007 log-%[1]d/000000000008 log-%[1]d/000000000009", shard)
	}
	if got := fmt.Sprint(failStop); got != base+"continuous "+log(0)+"]" {
		t.Errorf("a stop fails without %s", got)
	}
	// The loss of another shard's last segment shows once that shard has saved the next.
	if got := fmt.Sprint(append(needBase, "log-1/000000000009")); got != base+log(0)+" "+log(1)+"]" {
		t.Errorf("a base falls due without %s", got)
	}
}

func TestNothingIsSavedWhereTheBackupIsNot(t *testing.T) {
	s := newSketch(t)
	f := s.follower()
	w := &logWriter{follower: f, last: *f.saved.Load()}
	s.check(os.RemoveAll(s.store.Path("")))
	err := w.save(t.Context(), pending{})
	if _, gone := os.Stat(s.store.Path("")); !errors.Is(err, errBackupGone) || gone == nil {
		t.Errorf("in a bare mount point it got %v, and the directory gives %v", err, gone)
	}
	s.check(putDocument(t.Context(), s.store, identityName, identity{ID: "another", Shards: 2}))
	if err := w.save(t.Context(), pending{}); !errors.Is(err, errBackupReplaced) {
		t.Errorf("in another backup it got %v", err)
	}
}

func TestALogNeverGoesOnBelowAnAnchor(t *testing.T) {
	for left, want := range map[int64]int64{0: 6, 5: 6, 6: 6, 8: 8} {
		s := newSketch(t)
		running := s.follower()
		for number := left + 1; number <= 9; number++ {
			s.check(s.log(0).Remove(t.Context(), backuplog.Name(number)))
		}
		for f, want := range map[*follower]int64{running: 9, s.follower(): want} {
			if last, err := f.resumeFrom(t.Context()); err != nil || last.Number != want {
				t.Errorf("with %d segments left it goes on from %+v, want %d: %v", left, last, want, err)
			}
		}
	}
}

func TestALogGoesOnWithAGapAfterADamagedSegment(t *testing.T) {
	s := newSketch(t)
	f := s.follower()
	f.saved.Store(new(backuplog.Header))
	s.check(os.Truncate(s.log(0).Path(backuplog.Name(9)), 0))
	if last, err := f.resumeFrom(t.Context()); err != nil || last.Number != 9 || last.Cursor != "" {
		t.Errorf("it goes on from %+v: %v", last, err)
	}
}

func TestAnUploadThatArrivesLateIsNoRival(t *testing.T) {
	s := newSketch(t)
	f := s.follower()
	w := &logWriter{follower: f, last: *f.saved.Load()}
	s.save(0, 10)
	if err := w.save(t.Context(), pending{}); !errors.Is(err, fs.ErrExist) {
		t.Errorf("when its first name was taken, it got %v", err)
	}
	w.last.Number = 10
	s.check(w.save(t.Context(), pending{}))
	s.save(0, 12)
	if err := w.save(t.Context(), pending{}); !errors.Is(err, errRivalFollower) {
		t.Errorf("when a later name was taken, it got %v", err)
	}
}

func TestPruningKeepsTheLastBaseThatCanBeRestored(t *testing.T) {
	for name, spoil := range map[string]func(sketch) error{
		"the log never passed the next": func(s sketch) error { return s.events().Put(t.Context(), fmt.Sprintf(restartFormat, 1, 7), nil) },
		"the next is damaged":           func(s sketch) error { return os.Truncate(s.store.Folder(baseName(3)).Path(dataName(0)), 10) },
		"the next has lost a file":      func(s sketch) error { return s.store.Folder(baseName(3)).Remove(t.Context(), dataName(0)) },
	} {
		s := newSketch(t)
		s.check(spoil(s))
		events, err := s.readCatalog(t.Context())
		s.check(err)
		f := s.follower()
		f.opts.Keep = time.Second
		s.check(f.prune(t.Context(), events, time.Unix(100, 0)))
		if left := s.files(); !slices.Contains(left, "base-000001/manifest") || !slices.Contains(left, "log-0/000000000001") {
			t.Errorf("when %s, it left %v", name, left)
		}
	}
}

func TestAShardJoinsABaseWhoseNumberIsGivenOutAgain(t *testing.T) {
	s := newSketch(t)
	var log strings.Builder
	h := &baseHelper{follower: s.follower(), running: new(sync.WaitGroup), joined: 7}
	h.opts.Logger, h.opts.Shard = slog.New(slog.NewTextHandler(&log, nil)), Shard{1, 2}
	expectJoins := func(when string, want int) {
		t.Helper()
		s.check(h.tend(t.Context()))
		h.running.Wait()
		if got := strings.Count(log.String(), "taking a base"); got != want {
			t.Errorf("%s, it has joined %d times, want %d", when, got, want)
		}
	}
	expectJoins("after the loss of later bases", 1)
	expectJoins("with nothing new", 1)
	finished := fmt.Sprintf(finishedFormat, 4)
	s.check(s.events().Put(t.Context(), finished, nil))
	expectJoins("once the base has finished", 1)
	s.check(s.events().Remove(t.Context(), finished))
	expectJoins("once it has begun again", 2)
}

func TestNoManifestStaysWithoutItsFiles(t *testing.T) {
	store := storeAt(t, t.TempDir())
	err := (&Manifest{Pieces: []Piece{{}}}).save(t.Context(), store)
	if left, _ := listNames(t.Context(), store); !errors.Is(err, errMissing) || len(left) > 0 {
		t.Errorf("it left %v: %v", left, err)
	}
}

// longLog lists the segments from 1 to last, but for one, in pages as a bucket does.
type longLog struct {
	objects.Store
	last, lost int64
	requests   atomic.Int64
}

func (l *longLog) Folder(string) objects.Store { return l }
func (l *longLog) Path(name string) string     { return name }

func (l *longLog) NamesAfter(_ context.Context, name string) (names []string, more bool, _ error) {
	l.requests.Add(1)
	number := segmentNumbers([]string{name})[0] + 1
	for ; number <= l.last && len(names) < 10; number++ {
		if number != l.lost {
			names = append(names, backuplog.Name(number))
		}
	}
	return names, number <= l.last, nil
}

func TestTheEndOfALongLogIsFoundWithoutListingIt(t *testing.T) {
	for last := int64(0); last < 400_000; last += 1 + last/50 {
		log := &longLog{last: last, lost: last / 2}
		if got, err := (&Continuous{store: log}).lastSegment(t.Context(), 0); got != last || err != nil || log.requests.Load() > 32 {
			t.Errorf("%d requests gave %d, want %d: %v", log.requests.Load(), got, last, err)
		}
	}
}

func TestALostSegmentIsFoundOnAnyPage(t *testing.T) {
	for lost := range int64(420) {
		err := (&Continuous{store: &longLog{last: 410, lost: lost}}).checkSegmentsExist(t.Context(), 0, 5, 400)
		if errors.Is(err, errMissing) != (lost >= 5 && lost <= 400) {
			t.Errorf("without segment %d, got %v", lost, err)
		}
	}
}
