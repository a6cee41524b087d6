package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// watchedStore calls a function before each read.
type watchedStore struct {
	objects.Store
	before func()
}

func (s watchedStore) Folder(name string) objects.Store {
	return watchedStore{s.Store.Folder(name), s.before}
}

func (s watchedStore) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	s.before()
	return s.Store.Open(ctx, name, offset, length)
}

func (s watchedStore) List(ctx context.Context) ([]objects.Entry, error) {
	s.before()
	return s.Store.List(ctx)
}

func TestABackupThatIsPrunedAtAnyPointOfItsCheckIsSound(t *testing.T) {
	original := newSketch(t)
	for turn, struck := int64(1), true; struck; turn++ {
		dir := t.TempDir()
		original.check(os.CopyFS(dir, os.DirFS(original.store.Path(""))))
		s := sketch{&Continuous{original.identity, storeAt(t, dir)}, t}
		events, err := s.readCatalog(t.Context())
		s.check(err)
		f := s.follower()
		f.opts.Keep = time.Second
		var reads atomic.Int64
		watched := Continuous{s.identity, watchedStore{s.store, func() {
			if reads.Add(1) != turn {
				return
			}
			if err := f.prune(t.Context(), events, time.Unix(100, 0)); err != nil {
				t.Error(err)
			}
		}}}
		windows, err := watched.Check(t.Context(), Options{Parallel: 1}, new(Progress))
		if err != nil || lastOf(windows).To.Unix() != 87 {
			t.Fatalf("pruned before read %d, it has %v: %v", turn, windows, err)
		}
		struck = reads.Load() > turn
	}
}

func TestAnEarlierBaseStandsInForADamagedOne(t *testing.T) {
	s := newSketch(t)
	s.check(s.store.Folder(baseName(3)).Remove(t.Context(), dataName(0)))
	v, err := s.VerifyAt(t.Context(), time.Unix(500, 0), patient, new(Progress))
	s.check(err)
	if s.check(v.Close()); v.Instant.Unix() != 87 {
		t.Errorf("it restores %v", v.Instant)
	}
	s.check(s.log(0).Remove(t.Context(), backuplog.Name(4)))
	if _, err := s.VerifyAt(t.Context(), time.Unix(500, 0), patient, new(Progress)); !strings.Contains(fmt.Sprint(err), dataName(0)) {
		t.Errorf("when the earlier base does not reach that moment, it got %v", err)
	}
}

func TestACheckGivesTheTimesAfterALoss(t *testing.T) {
	s := newSketch(t)
	s.check(s.log(0).Remove(t.Context(), backuplog.Name(4)))
	windows, err := s.Check(t.Context(), patient, new(Progress))
	if !errors.Is(err, errMissing) || errors.Is(err, ErrUnusable) || len(windows) != 1 || windows[0].From.Unix() != 65 {
		t.Errorf("it has %v: %v", windows, err)
	}
}
