package client_test

import (
	"errors"
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// threeRanges has a and b in the range of node 1, m in that of node 2, and x in that of node 3.
func threeRanges(t *testing.T) (*cluster, *client.Client, []*client.Pair) {
	c, kv := start(t)
	c.split("k", 2)
	c.split("t", 3)
	c.publish()
	var pairs []*client.Pair
	for _, key := range []string{"a", "b", "m", "x"} {
		pairs = append(pairs, &client.Pair{Key: []byte(key), Value: []byte("v")})
	}
	return c, kv, pairs
}

// versions lists every key with the number of times that it has been written.
func versions(t *testing.T, kv *client.Client) (all string) {
	for _, found := range must(kv.Scan(t.Context(), client.Span{}, client.ScanOptions{})).KeyValues {
		all += fmt.Sprint(string(found.Key), found.Version)
	}
	return all
}

func alone(op client.Op) client.Batch { return client.Batch{Then: []client.Op{op}} }

func TestPutManyWritesEveryRangeUnlessAskedForTheFirst(t *testing.T) {
	_, kv, pairs := threeRanges(t)
	want(t, "in the first range", must(kv.Do(t.Context(), alone(client.PutManyInFirstRange(pairs)))).Ops[0].Number, 2)
	want(t, "the keys", versions(t, kv), "a1b1")
	want(t, "by Do", must(kv.Do(t.Context(), alone(client.PutMany(pairs)))).Ops[0].Number, 4)
	want(t, "the keys", versions(t, kv), "a2b2m1x1")
	started := make(chan error)
	kv.Start(t.Context(), alone(client.PutMany(pairs)), func(_ client.Result, err error) { started <- err })
	wantError(t, <-started, nil)
	want(t, "the keys", versions(t, kv), "a3b3m2x2")
}

func TestAPutManyThatIsPartlyDoneSaysSo(t *testing.T) {
	c, kv, pairs := threeRanges(t)
	_, err := kv.Do(t.Context(), alone(client.PutMany(append(pairs, pairs[0]))))
	wantError(t, err, client.ErrInvalid)
	want(t, "the keys after a bad request", versions(t, kv), "")

	c.nodes[3].set(false, refuse(api.Code_CODE_INVALID))
	_, err = kv.Do(t.Context(), alone(client.PutMany(pairs)))
	_, partial := errors.AsType[*client.PartialError](err)
	want(t, "a partial error", partial, true)
	want(t, "an error of no effect", errors.Is(err, client.ErrInvalid), false)
}

func TestANodeFinishesAPutManyOnceHoweverOftenItIsRepeated(t *testing.T) {
	c, kv, pairs := threeRanges(t)
	node := api.NewKVClient(must(c.conns.Conn(c.nodes[4].addr)))
	req := &api.Request{
		Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_PutMany{PutMany: &api.PutMany{Pairs: pairs}}}}},
		Id:    &api.RequestID{UnixMilli: c.nodes[4].Now().UnixMilli(), Nonce: []byte("sixteen bytes...")},
	}
	c.nodes[3].set(false, refuse(api.Code_CODE_INVALID))
	want(t, "with the last range failing", must(node.Do(t.Context(), req)).Error.GetCode(), api.Code_CODE_OUTCOME_UNKNOWN)
	c.nodes[3].set(false, nil)
	for range 2 {
		want(t, "the count", must(node.Do(t.Context(), req)).Result.Results[0].Number, 4)
		want(t, "the keys", versions(t, kv), "a1b1m1x1")
	}
}
