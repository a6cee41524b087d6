package residency

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

func TestKeysCountAsOutsideUntilErasedAndAgainOnceTheyMayHaveReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table atomic.Pointer[placement.Table]
		var held, saved atomic.Pointer[keys.Set]
		var failing atomic.Bool
		var passes atomic.Int32
		e := New(Config{
			Region: "us", Policies: table.Load, Logger: slog.New(slog.DiscardHandler),
			Held: func(context.Context) (*keys.Set, error) { return held.Load(), nil },
			Save: func(erased *keys.Set) error { saved.Store(erased); return nil },
			Steps: []Step{{Files: "the log", Erase: func(context.Context, *keys.Set) error {
				if failing.Load() {
					return errors.New("no room")
				}
				passes.Add(1)
				return nil
			}}},
		})
		go e.Run(t.Context())
		eu, _ := placement.NewTable([]placement.Policy{{Prefix: []byte("eu/"), Regions: []string{"eu"}, Only: true}})
		const all, first, rest = `[["eu/", "eu0")]`, `[["eu/", "eu/5")]`, `[["eu/5", "eu0")]`
		replica := keys.NewSet(keys.Span{Start: []byte("a"), End: []byte("eu/5")})
		for _, step := range []struct {
			name                  string
			do                    func()
			outside, saved, doing string
			passes                int32
		}{
			{"no policy", func() {}, "[]", "[]", "", 0},
			{"a replica has yet to leave", func() { held.Store(replica); table.Store(eu) }, first, rest, "have left", 1},
			{"the disk fails", func() { failing.Store(true); held.Store(nil) }, first, rest, "no room", 1},
			{"it works again", func() { failing.Store(false) }, "[]", all, "", 2},
			{"a replica arrives", func() { held.Store(replica) }, first, rest, "have left", 2},
			{"it leaves", func() { held.Store(nil) }, "[]", all, "", 3},
			{"the policy is unset", func() { table.Store(nil) }, "[]", "[]", "", 3},
			{"it is set again", func() { failing.Store(true); table.Store(eu) }, all, "[]", "no room", 3},
		} {
			step.do()
			time.Sleep(2 * slowestRetry)
			outside, doing := e.Outside()
			if fmt.Sprint(outside.Spans()) != step.outside || fmt.Sprint(saved.Load().Spans()) != step.saved || !strings.Contains(doing, step.doing) || passes.Load() != step.passes {
				t.Fatalf("%s: after %d passes %v is outside, %v is saved as erased, and %s", step.name, passes.Load(), outside.Spans(), saved.Load().Spans(), doing)
			}
		}
	})
}
