package rpc

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
)

// clusterKey is the metadata in which a KV call names the cluster that it is for.
const clusterKey = "leasekeeper-cluster"

// ForCluster makes the nodes of every other cluster refuse a KV call.
func ForCluster(ctx context.Context, cluster string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, clusterKey, cluster)
}

// CheckCluster refuses an incoming call that names a cluster other than own.
func CheckCluster(ctx context.Context, own string) error {
	for _, meant := range metadata.ValueFromIncomingContext(ctx, clusterKey) {
		if meant != "" && meant != own {
			return refuse(codes.FailedPrecondition, api.Code_CODE_UNAVAILABLE, "the node at this address is in cluster %q, not %q", own, meant)
		}
	}
	return nil
}

// AtLimit refuses a call because the node has limit of something already.
func AtLimit(limit int, things string) error {
	return refuse(codes.ResourceExhausted, api.Code_CODE_OVERLOADED, "the node is at its limit of %d %s: share one client in each process, or retry later", limit, things)
}

func refuse(grpcCode codes.Code, code api.Code, format string, args ...any) error {
	plain := status.Newf(grpcCode, format, args...)
	detailed, err := plain.WithDetails(&api.Error{Code: code, Message: plain.Message()})
	if err != nil {
		return plain.Err()
	}
	return detailed.Err()
}

// Refusal returns the reason if a call ended with err before the node had read
// any of its requests, so that none of them happened. Otherwise it returns nil.
func Refusal(err error) *api.Error {
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*api.Error); ok {
			return refusal
		}
	}
	return nil
}
