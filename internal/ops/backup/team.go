package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// The commands that share a backup may have no way to reach each other. They talk through objects
// in teamFolder, which is removed when they end.
const (
	teamFolder   = "shards"
	planName     = "plan"
	memberFormat = "member-%d-of-%d"
	// lookEvery is how often each command lists the folder.
	lookEvery = 250 * time.Millisecond
	// heartbeatEvery is how often it shows that it is still running.
	heartbeatEvery = 2 * time.Second
	// deadAfter is the least silence for which a shard is taken to have been killed.
	deadAfter = 5 * heartbeatEvery
)

func memberName(s Shard) string        { return fmt.Sprintf(memberFormat, s.Index, s.Count) }
func reportName(index int) string      { return fmt.Sprintf("report-%d", index) }
func heartbeatPrefix(index int) string { return fmt.Sprintf("heartbeat-%d-", index) }

var errLeft = errors.New("it has stopped, and its own output says why")

// team is one command's view of the others.
type team struct {
	store, folder objects.Store
	shard         Shard
	opts          Options
	// ctx ends, with the reason, once a shard that this one depends on is gone.
	ctx     context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	// listed has the names in the folder's last listing.
	listed atomic.Pointer[[]string]
	// others are the shards that this one depends on. They belong to watch while that runs.
	others []*teammate
	// claimed means that this is shard 0, and that any data files in the store are the team's.
	claimed bool
}

// joinTeam claims the shard. The caller must call leave.
func joinTeam(ctx context.Context, store objects.Store, opts Options) (*team, error) {
	t := &team{store: store, folder: store.Folder(teamFolder), shard: opts.Shard, opts: opts}
	if err := t.folder.Put(ctx, memberName(t.shard), nil); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s already has a shard %v, which is running or was killed: give each command its own --shard, and a new or empty directory", store.Path(""), t.shard)
	} else if err != nil {
		return nil, err
	}
	t.listed.Store(new([]string))
	t.ctx, t.stop = context.WithCancelCause(ctx)
	t.running.Go(func() { t.stop(t.watch()) })
	t.running.Go(func() { t.stop(t.sendHeartbeats()) })
	return t, nil
}

// sendHeartbeats changes the name of an empty object, so that no clocks need agree.
func (t *team) sendHeartbeats() error {
	prefix := heartbeatPrefix(t.shard.Index)
	for n := 1; system.Pause(t.ctx, heartbeatEvery); n++ {
		if err := errors.Join(t.folder.Put(t.ctx, fmt.Sprint(prefix, n), nil), t.folder.Remove(t.ctx, fmt.Sprint(prefix, n-1))); err != nil {
			return err
		}
	}
	return nil
}

func (t *team) watch() error {
	// Shard 0 depends on all the others, and they depend only on it.
	for index := range t.shard.Count {
		if (index == 0) != (t.shard.Index == 0) {
			t.others = append(t.others, &teammate{Shard: Shard{index, t.shard.Count}, heardAt: time.Now()})
		}
	}
	for pause := time.Duration(0); system.Pause(t.ctx, pause); pause = lookEvery {
		names, err := listNames(t.ctx, t.folder)
		if err != nil {
			return err
		}
		for _, name := range names {
			var other Shard
			if _, err := fmt.Sscanf(name, memberFormat, &other.Index, &other.Count); err == nil && other.Count != t.shard.Count {
				return fmt.Errorf("this is shard %v, and another command is shard %v: give them all the same number of shards", t.shard, other)
			}
		}
		for _, other := range t.others {
			if err := other.judge(names, time.Now(), max(t.opts.Patience, deadAfter)); err != nil {
				return fmt.Errorf("shard %v: %w", other.Shard, err)
			}
		}
		t.listed.Store(&names)
	}
	return nil
}

func listNames(ctx context.Context, folder objects.Store) (names []string, err error) {
	entries, err := folder.List(ctx)
	for _, e := range entries {
		names = append(names, e.Name)
	}
	return names, err
}

// teammate is what is known of another shard.
type teammate struct {
	Shard
	joined    bool
	heartbeat string
	heardAt   time.Time
}

// judge takes a listing of the folder, and returns an error if the shard is gone with its work undone.
func (m *teammate) judge(names []string, now time.Time, maxWait time.Duration) error {
	present := slices.Contains(names, memberName(m.Shard))
	if present && !m.joined {
		m.joined, m.heardAt = true, now
	}
	prefix := heartbeatPrefix(m.Index)
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) }); i >= 0 && names[i] != m.heartbeat {
		m.heartbeat, m.heardAt = names[i], now
	}
	switch {
	case slices.Contains(names, reportName(m.Index)):
		return nil
	case m.joined && !present:
		return errLeft
	case now.Sub(m.heardAt) <= maxWait:
		return nil
	case m.joined:
		return fmt.Errorf("it has shown no sign of life for %v", maxWait)
	}
	return fmt.Errorf("it did not start within %v: run all the shards at the same time", maxWait)
}

// await returns once the folder has the named object.
func (t *team) await(name string) error {
	for !slices.Contains(*t.listed.Load(), name) {
		if !system.Pause(t.ctx, lookEvery/5) {
			return context.Cause(t.ctx)
		}
	}
	return nil
}

func awaitDocument[T any](t *team, name string) (none T, _ error) {
	if err := t.await(name); err != nil {
		return none, err
	}
	return getDocument[T](t.ctx, t.folder, name)
}

// leave removes the shard's objects, which tells the others that it has ended. The last to leave removes
// the folder. Nothing reads that afterwards, so a failure here only leaves a few small objects behind.
func (t *team) leave(ctx context.Context, outcome error) {
	t.stop(nil)
	t.running.Wait()
	if errors.Is(outcome, errShareKept) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), t.opts.Timeout)
	defer cancel()
	if t.shard.Index == 0 && outcome != nil {
		t.clearUpAfterOthers(ctx)
	}
	t.removeMember(ctx, t.shard)
	_ = t.store.Remove(ctx, teamFolder+"/")
}

// clearUpAfterOthers is for a shard 0 that has failed, so that there will be no manifest. It removes the files of shards
// that were killed or have reported. One that reports later finds the plan gone, and removes its own.
func (t *team) clearUpAfterOthers(ctx context.Context) {
	_ = t.folder.Remove(ctx, planName)
	names, _ := listNames(ctx, t.folder)
	for _, other := range t.others {
		if other.joined && (time.Since(other.heardAt) > deadAfter || slices.Contains(names, reportName(other.Index))) {
			_ = removeEach(ctx, t.store, func(e objects.Entry) bool { return t.claimed && other.wrote(e.Name) })
			t.removeMember(ctx, other.Shard)
		}
	}
}

func (t *team) removeMember(ctx context.Context, s Shard) {
	_ = removeEach(ctx, t.folder, func(e objects.Entry) bool {
		return strings.HasPrefix(e.Name, heartbeatPrefix(s.Index)) || e.Name == reportName(s.Index) || e.Name == planName && s.Index == 0
	})
	_ = t.folder.Remove(ctx, memberName(s))
}
