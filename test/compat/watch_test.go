package compat

import (
	"bufio"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tallybrook.example/leasekeeper/test/compat/cluster"
)

// eventsUntil describes a watch's events up to a put of "end", with revisions counted from base.
func eventsUntil(t *testing.T, watch clientv3.WatchChan, base int64) (events []string) {
	for resp := range watch {
		must(0, resp.Err())(t)
		for _, e := range resp.Events {
			events = append(events, fmt.Sprintf("%v %s=%s v%d created %d modified %d",
				e.Type, e.Kv.Key, e.Kv.Value, e.Kv.Version, max(e.Kv.CreateRevision-base, 0), e.Kv.ModRevision-base))
			if string(e.Kv.Value) == "end" {
				return events
			}
		}
	}
	t.Fatalf("the watch ended after %q", events)
	return nil
}

func watchedStory(t *testing.T, c *cluster.Cluster) (stories [][]string) {
	const group = "watched/{1}/"
	kv, ctx, prefix := connect(t, c), bounded(t), clientv3.WithPrefix()
	base := must(kv.Put(ctx, group+"a", "before"))(t).Header.Revision
	watches := []clientv3.WatchChan{
		kv.Watch(ctx, group, prefix),
		kv.Watch(ctx, group+"a"),
		kv.Watch(ctx, group, prefix, clientv3.WithFilterDelete()),
		kv.Watch(ctx, group, prefix, clientv3.WithRev(base+3)),
	}
	must(kv.Put(ctx, group+"a", "1"))(t)
	must(kv.Txn(ctx).Then(clientv3.OpDelete(group+"a"), clientv3.OpPut(group+"b", "2"), clientv3.OpPut(group+"c", "3")).Commit())(t)
	must(kv.Put(ctx, "watched/{2}/other", "x"))(t)
	must(kv.Delete(ctx, group+"missing"))(t)
	must(kv.Delete(ctx, group, prefix))(t)
	must(kv.Put(ctx, group+"a", "end"))(t)
	for _, from := range []int64{base, base + 3, base + 5} {
		watches = append(watches, kv.Watch(ctx, group, prefix, clientv3.WithRev(from)))
	}
	for _, watch := range watches {
		stories = append(stories, eventsUntil(t, watch, base))
	}
	return stories
}

func TestWatchesInOneGroupGiveEtcdsEvents(t *testing.T) {
	if got, want := watchedStory(t, ours), watchedStory(t, etcd); !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("we gave\n%q\nand etcd gave\n%q", got, want)
	}
}

func TestAWatchAcrossGroupsHasEveryEventButCannotResume(t *testing.T) {
	kv, ctx, prefix := connect(t, ours), bounded(t), clientv3.WithPrefix()
	watch := kv.Watch(ctx, "groups/", prefix)
	must(kv.Put(ctx, "groups/a", "1"))(t)
	last := must(kv.Put(ctx, "groups/b", "end"))(t).Header.Revision
	if events := eventsUntil(t, watch, 0); len(events) != 2 {
		t.Errorf("got %q", events)
	}
	if resp := <-kv.Watch(ctx, "groups/", prefix, clientv3.WithRev(last)); !strings.Contains(fmt.Sprint(resp.Err()), "several key groups") {
		t.Errorf("resuming gave %v", resp.Err())
	}
}

func TestAWatchReportsProgressAndAdmitsWhatItCannotList(t *testing.T) {
	const group = "listed/{1}/"
	kv, ctx := connect(t, ours), bounded(t)
	watch := kv.Watch(ctx, group+"1")
	var revision int64
	for i := range 3 {
		var puts []clientv3.Op
		for j := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("%s%d%02d", group, i, j), ""))
		}
		revision = must(kv.Txn(ctx).Then(puts...).Commit())(t).Header.Revision
	}
	must(0, kv.RequestProgress(ctx))(t)
	if resp := <-watch; !resp.IsProgressNotify() || resp.Header.Revision != revision {
		t.Errorf("at revision %d, a request for progress gave %+v", revision, resp)
	}
	must(kv.Delete(ctx, group, clientv3.WithPrefix()))(t)
	if resp := <-watch; !errors.Is(resp.Err(), rpctypes.ErrCompacted) || resp.CompactRevision != revision+2 {
		t.Errorf("a delete of 300 keys gave %+v", resp)
	}
}

func TestEtcdctlWatchesFromARevision(t *testing.T) {
	const key = "ctlwatch/{1}/a"
	kv, ctx := connect(t, ours), bounded(t)
	from := must(kv.Put(ctx, key, "one"))(t).Header.Revision
	cmd := exec.CommandContext(ctx, "etcdctl", "watch", key, "--rev", fmt.Sprint(from), "--endpoints", strings.Join(ours.Addrs, ","))
	lines := bufio.NewScanner(must(cmd.StdoutPipe())(t))
	must(0, cmd.Start())(t)
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	expect := func(want ...string) {
		for _, line := range want {
			if !lines.Scan() || lines.Text() != line {
				t.Fatalf("etcdctl printed %q, want %q", lines.Text(), line)
			}
		}
	}
	expect("PUT", key, "one")
	must(kv.Delete(ctx, key))(t)
	expect("DELETE", key, "")
}

func TestATxnThatChangesOneGroupHasThatGroupsRevision(t *testing.T) {
	const busy, idle = "header/{1}/a", "west/{00099999}/a"
	kv, ctx := connect(t, ours), bounded(t)
	for quiet := must(kv.Get(ctx, idle))(t).Header.Revision; must(kv.Put(ctx, busy, ""))(t).Header.Revision <= quiet; {
		t.Log("the busy group is not yet ahead")
	}
	header := must(kv.Txn(ctx).Then(clientv3.OpGet(idle), clientv3.OpPut(busy, "new")).Commit())(t).Header.Revision
	if stored := must(kv.Get(ctx, busy))(t).Kvs[0].ModRevision; header != stored {
		t.Errorf("the header has revision %d, and the key %d", header, stored)
	}
}
