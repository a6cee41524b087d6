package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/testkit/feedcheck"
)

func (n *testNode) dialClient() *client.Client {
	kv := value(client.Dial(n.t.Context(), []string{n.cfg.Addr}, client.Options{Timeout: time.Minute}))
	n.t.Cleanup(func() { kv.Close() })
	return kv
}

// gateway follows feeds as a program in another language would.
func (n *testNode) gateway() client.FollowFunc {
	conn := n.conn()
	return func(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := api.NewFeedClient(conn).Follow(ctx, req)
		for err == nil {
			var resp *api.FeedResponse
			if resp, err = stream.Recv(); err == nil {
				err = deliver(resp)
			}
		}
		return err
	}
}

// follower reads its feed only when it is told to.
type follower struct {
	feedcheck.Judge
	t    *testing.T
	next func() (client.FeedEvent, error, bool)
}

// start begins or resumes the feed of the keys under f/.
func (f *follower) start(from client.Feeder, opts client.FeedOptions) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Minute)
	opts.Cursor, opts.MaxLag = f.Resume(), time.Second
	next, stop := iter.Pull2(from.Feed(ctx, client.Prefix("f/"), opts))
	f.t.Cleanup(func() { cancel(); stop() })
	f.next = next
}

// readThrough returns the error that ends the feed, or nil once a mark has passed the given time.
func (f *follower) readThrough(timestamp int64) error {
	for f.Last().GetTime() < timestamp {
		switch event, err, _ := f.next(); {
		case err != nil:
			return err
		case event.Mark != nil:
			must(f.t, f.Mark(event.Mark))
		default:
			must(f.t, f.Change(event.Change))
		}
	}
	return nil
}

// writeEveryKind makes more changes than any buffer holds, and returns a timestamp that follows them.
func writeEveryKind(t *testing.T, kv *client.Client, round int) int64 {
	do := func(ops ...client.Op) int64 { return value(kv.Do(t.Context(), client.Batch{Then: ops})).Timestamp }
	for i := range 3 {
		var puts []client.Op
		for j := range 100 {
			puts = append(puts, client.Put(fmt.Sprintf("f/{many}/%d%02d", i, j), nil))
		}
		do(puts...)
	}
	for i := range 6 {
		do(client.Put(fmt.Sprintf("f/large/%d/%d", round, i), make([]byte, 1<<20)))
	}
	part := func(key string) client.Part {
		return client.Part{Batch: client.Batch{Then: []client.Op{client.Put(key, fmt.Append(nil, round))}}}
	}
	value(kv.Transact(t.Context(), part("f/a"), part("f/z"), part("outside")))
	do(client.Delete("f/large/0/0"))
	return do(client.DeleteRange(client.Span{Start: "f/{many}/010", End: "f/{many}/290"}))
}

func storedInShard(t *testing.T, kv *client.Client, opts client.FeedOptions) (stored []*api.KeyValue) {
	for found, err := range kv.All(t.Context(), client.Prefix("f/"), client.ScanOptions{}) {
		if must(t, err); int(feed.ShardOf(found.Key, uint32(opts.Shards))) == opts.Shard {
			stored = append(stored, found)
		}
	}
	return stored
}

func TestFeedsThatAreNotReadHoldNothingUpAndResumeAfterARestart(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	kv := nodes[0].dialClient()
	feeders := []client.Feeder{kv, nodes[1].gateway(), kv, nodes[2].gateway()}
	options := []client.FeedOptions{{}, {}, {Shard: 0, Shards: 2}, {Shard: 1, Shards: 2}}
	followers := make([]follower, len(feeders))
	catchUp := func(timestamp int64) {
		for i := range followers {
			must(t, followers[i].readThrough(timestamp))
			must(t, followers[i].Compare(storedInShard(t, kv, options[i])))
		}
	}
	for i := range followers {
		followers[i].t = t
		followers[i].start(feeders[i], options[i])
	}
	catchUp(1)
	catchUp(writeEveryKind(t, kv, 0))
	old := followers[0].Last().Cursor

	last := writeEveryKind(t, kv, 1)
	stopAll(nodes)
	startAll(nodes)
	for _, n := range nodes {
		n.awaitPage("/readyz", "200 OK")
	}
	feeders[1], feeders[3] = nodes[3].gateway(), nodes[4].gateway()
	for i := range followers {
		followers[i].start(feeders[i], options[i])
	}
	catchUp(last)

	stopAll(nodes)
	for _, n := range nodes {
		must(t, os.RemoveAll(filepath.Join(n.cfg.Dir, "history")))
	}
	startAll(nodes)
	for _, err := range kv.Feed(t.Context(), client.Prefix("f/"), client.FeedOptions{Cursor: old}) {
		if !errors.Is(err, client.ErrCompacted) {
			t.Fatalf("with no history left, the feed gave %v", err)
		}
	}
}

func TestBadFeedsAndTimestampsAreRefused(t *testing.T) {
	t.Parallel()
	n := newCluster(t)[0]
	kv := n.dialClient()
	for _, from := range []client.Feeder{kv, n.gateway()} {
		for opts, want := range map[client.FeedOptions]error{
			{Cursor: feed.Cursor{Cluster: feed.TagOf("other"), Time: 1}.String()}: client.ErrOtherCluster,
			{Cursor: "yesterday"}: client.ErrInvalid,
			{Shard: 2, Shards: 2}: client.ErrInvalid,
			{Shard: -1}:           client.ErrInvalid,
		} {
			for _, err := range from.Feed(t.Context(), client.Span{}, opts) {
				if !errors.Is(err, want) {
					t.Fatalf("%+v gave %v", opts, err)
				}
			}
		}
	}

	// Rights are checked only for the feed's span.
	stream := value(api.NewFeedClient(n.conn()).Pull(t.Context()))
	err := stream.Send(&api.PullRequest{
		Feed: &api.FeedRequest{Start: []byte("a"), End: []byte("b")}, Subscriptions: []*api.Subscription{{Start: []byte("a")}}, Credit: 1,
	})
	if err == nil || errors.Is(err, io.EOF) {
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("a subscription outside the span gave %v", err)
	}

	put := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Key: []byte("future")}}}}}
	soon := time.Now().Add(9 * time.Second).UnixMicro()
	if resp := value(api.NewKVClient(n.conn()).Do(t.Context(), &api.Request{Batch: put, After: soon})); resp.Timestamp <= soon {
		t.Errorf("a write after %d gave %v", soon, resp)
	}
	if read := value(kv.Do(t.Context(), client.Batch{Then: []client.Op{client.Get("future")}})); read.Timestamp <= soon {
		t.Errorf("a read of that write has the timestamp %d", read.Timestamp)
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if resp, _ := api.NewKVClient(n.conn()).Do(brief, &api.Request{Batch: put, After: math.MaxInt64}); resp.GetResult() != nil {
		t.Errorf("a write after the end of time gave %v", resp)
	}

	for event, err := range kv.Feed(t.Context(), client.Span{}, client.FeedOptions{}) {
		if event.Mark != nil {
			kv.Close()
		} else if !errors.Is(err, client.ErrClosed) {
			t.Fatalf("the feed of a closed client gave %v, %v", event, err)
		}
	}
}
