package client_test

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

func TestAWriteCarriesTheHighestTimestampThatItsClientHasSeen(t *testing.T) {
	c, kv := start(t)
	holder := c.nodes[1]
	for _, timestamp := range []int64{900, 300} {
		holder.set(false, func(_ *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
			serve(func(resp *api.Response) {
				resp.Timestamp = timestamp
				done(resp)
			})
		})
		_, err := kv.Get(t.Context(), "k")
		wantError(t, err, client.ErrNotFound)
	}
	holder.requests()
	_, err := kv.Do(t.Context(), increment)
	wantError(t, err, nil)
	want(t, "the timestamp that the write follows", holder.requests()[0].After, 900)
}

// oneChange is a Feed service that gives each call one change.
type oneChange struct{ api.UnimplementedFeedServer }

const changedAt = 700

func (oneChange) Pull(stream api.Feed_PullServer) error {
	change := &api.PulledChange{Change: &api.Change{Timestamp: changedAt, CommitTime: changedAt}, Start: []byte("k"), End: []byte("l")}
	err := stream.Send(&api.PullResponse{Changes: []*api.PulledChange{change}})
	<-stream.Context().Done()
	return err
}

func TestAWriteFollowsWhatItsClientsFeedHasDelivered(t *testing.T) {
	c, kv := start(t)
	for event, err := range kv.Feed(t.Context(), client.Prefix("k"), client.FeedOptions{}) {
		if wantError(t, err, nil); event.Change != nil {
			break
		}
	}
	c.nodes[1].requests()
	_, err := kv.Do(t.Context(), increment)
	wantError(t, err, nil)
	want(t, "the timestamp that the write follows", c.nodes[1].requests()[0].After, changedAt)
}

func TestAnErrorKeepsItsTimestampAndPartThroughAnotherNode(t *testing.T) {
	c, _ := start(t)
	conn := must(rpc.Dial(c.nodes[2].addr, nil))
	defer conn.Close()
	put := &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte("k")}}}
	for i, code := range []api.Code{api.Code_CODE_OUT_OF_BOUNDS, api.Code_CODE_INVALID} {
		timestamp := int64(900 + i)
		c.nodes[1].set(false, func(_ *api.Request, done func(*api.Response), _ func(func(*api.Response))) {
			done(&api.Response{Error: &api.Error{Code: code, Part: 3}, Timestamp: timestamp})
		})
		resp := must(api.NewKVClient(conn).Do(t.Context(), &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{put}}}))
		want(t, "the timestamp", resp.Timestamp, timestamp)
		want(t, "the part", resp.Error.GetPart(), 3)
	}
}
