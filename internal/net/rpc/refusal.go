package rpc

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
)

// clusterKey is the metadata in which a KV call names the cluster that it is for, and
// the answer to a health check the one that it is from.
const clusterKey = "leasekeeper-cluster"

// ForCluster makes the nodes of every other cluster refuse a KV call.
func ForCluster(ctx context.Context, cluster string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, clusterKey, cluster)
}

// MeantClusters returns what the caller of an incoming call gave to ForCluster.
func MeantClusters(ctx context.Context) []string {
	return metadata.ValueFromIncomingContext(ctx, clusterKey)
}

// CheckCluster refuses an incoming call that names a cluster other than own.
func CheckCluster(ctx context.Context, own string) error {
	for _, meant := range MeantClusters(ctx) {
		if meant != "" && meant != own {
			return refuse(codes.FailedPrecondition, api.Code_CODE_UNAVAILABLE, "the node at this address is in cluster %q, not %q", own, meant)
		}
	}
	return nil
}

// NameCluster puts the node's cluster in the header of the answer to an incoming call.
func NameCluster(ctx context.Context, own string) error {
	return grpc.SetHeader(ctx, metadata.Pairs(clusterKey, own))
}

// NamedCluster returns the cluster that an answer's header names, or nothing.
func NamedCluster(header metadata.MD) string { return strings.Join(header.Get(clusterKey), "") }

// addressesKey is the metadata in which a health check asks for the addresses of a cluster's nodes, and gets them.
const addressesKey = "leasekeeper-addresses-bin"

// addressPageBytes keeps a page, in base64, to half of the 8 kB that gRPC and many proxies allow for all headers.
const addressPageBytes = 3000

// AskAddresses makes a health check ask for a page of the addresses that the cluster's nodes have, or last had.
// They come in sorted order, from the first that is above after.
func AskAddresses(ctx context.Context, after string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, addressesKey, ">"+after)
}

// NameAddresses puts that page in the header of the answer to an incoming call, if it has asked. It takes one field, since proxies allow few.
func NameAddresses(ctx context.Context, addrs func() []string) error {
	asked := metadata.ValueFromIncomingContext(ctx, addressesKey)
	if len(asked) == 0 {
		return nil
	}
	_, after, _ := strings.Cut(asked[0], ">")
	var page strings.Builder
	for _, addr := range slices.Sorted(slices.Values(addrs())) {
		if addr > after && page.Len() < addressPageBytes {
			page.WriteString(addr + " ")
		}
	}
	return grpc.SetHeader(ctx, metadata.Pairs(addressesKey, page.String()))
}

// NamedAddresses returns those in an answer's header. A node of release 0.3 names none.
func NamedAddresses(header metadata.MD) []string {
	return strings.Fields(strings.Join(header.Get(addressesKey), " "))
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
