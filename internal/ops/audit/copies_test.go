package audit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRecordsThatOverflowTheQueueAreStillCopied(t *testing.T) {
	log := New(Config{FS: vfs.NewMem(), Dir: "/audit", Node: deleted.Node})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { log.Run(ctx) })
	defer running.Wait()
	defer cancel()
	const burst = maxUncopied + 100
	if err := log.Commit(ctx, slices.Repeat([]Record{deleted}, burst)...); err != nil {
		t.Fatal(err)
	}
	if got, err := log.Uncopied(ctx); err != nil || len(got) != burst {
		t.Errorf("%d of %d records are to be copied: %v", len(got), burst, err)
	}

	if err := errors.Join(log.Commit(ctx, deleted), log.Copied()); err != nil {
		t.Fatal(err)
	}
	restarted := New(log.cfg)
	restarted.ResumeCopying()
	if got, err := restarted.Uncopied(ctx); err != nil || len(got) != 1 {
		t.Errorf("after a restart with one record left to copy, %d are to be copied: %v", len(got), err)
	}
}
