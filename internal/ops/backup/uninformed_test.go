package backup

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestANodeThatMayHaveMissedARevocationIsPassedOver(t *testing.T) {
	c := newCluster(Options{Addrs: []string{"127.0.0.1:1", "127.0.0.1:2"}, Patience: time.Minute})
	defer c.conns.Close()
	answers := []error{status.Error(codes.Unauthenticated, "uninformed"), nil}
	err := c.try(t.Context(), c.anywhere, func(context.Context, grpc.ClientConnInterface) (err error) {
		err, answers = answers[0], answers[1:]
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
