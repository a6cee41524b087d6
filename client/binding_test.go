package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func TestAnAddressThatPassesToAnotherClusterIsNotWrittenTo(t *testing.T) {
	ours, theirs := newCluster(), newCluster()
	defer ours.close()
	defer theirs.close()
	// Of our addresses, only the one that is given to Dial is still ours.
	seed := ours.nodes[3].addr
	ours.moveReplicas("", 1, 2, 4)
	ours.publish()
	// That node would otherwise pass the write on, to our own holder.
	ours.nodes[3].set(false, refuse(api.Code_CODE_UNAVAILABLE))
	usurp := grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != seed {
			addr = theirs.nodes[1].addr
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	kv := must(client.Dial(t.Context(), []string{seed}, client.Options{DialOptions: []grpc.DialOption{usurp}, Timeout: time.Second}))
	defer kv.Close()

	if err := kv.Put(t.Context(), "key", []byte("value")); err == nil {
		t.Error("the write was acknowledged")
	}
	other := theirs.dial()
	defer other.Close()
	if _, err := other.Get(t.Context(), "key"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("reading the other cluster gave %v, want no such key", err)
	}
}
