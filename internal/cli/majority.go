package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"google.golang.org/grpc"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/internal/net/rpc"
)

var errNoMajority = errors.New("nothing there says which cluster is meant: correct --addr, or name only nodes that are running")

// checkMajority fails unless most of the addresses are in the cluster of the members, which have
// answered at some of them. So the cluster that a command acts on never depends on which one is down.
func checkMajority(ctx context.Context, addrs []string, members []probed) error {
	isMost := func(others []string) bool { return 2*len(others) < len(addrs) }
	var answered, listed []string
	for _, m := range members {
		answered, listed = append(answered, m.addr), append(listed, m.listed...)
	}
	others := slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool {
		return slices.Contains(answered, addr) || slices.Contains(listed, addr)
	})
	if isMost(others) {
		return nil
	}
	listed = append(listed, laterAddresses(ctx, members[0])...)
	if others = slices.DeleteFunc(others, func(addr string) bool { return slices.Contains(listed, addr) }); isMost(others) {
		return nil
	}
	slices.Sort(listed)
	known := resolve(ctx, slices.Compact(listed))
	others = slices.DeleteFunc(others, func(addr string) bool {
		return slices.ContainsFunc(resolve(ctx, []string{addr}), func(at string) bool { return slices.Contains(known, at) })
	})
	if isMost(others) {
		return nil
	}
	return fmt.Errorf("%s is in cluster %s, which has no node at %s, and %w",
		members[0].addr, members[0].cluster, strings.Join(others, " or "), errNoMajority)
}

// laterAddresses returns those that follow a member's first page, as far as it answers.
func laterAddresses(ctx context.Context, member probed) (later []string) {
	for page, after := member.listed, ""; len(page) > 0 && slices.Max(page) > after; later = append(later, page...) {
		after = slices.Max(page)
		var header metadata.MD
		// A call that fails has no header.
		_, _ = health.NewHealthClient(member.conn).Check(rpc.AskAddresses(ctx, after), &health.HealthCheckRequest{}, grpc.Header(&header))
		page = rpc.NamedAddresses(header)
	}
	return later
}

// resolve returns every IP address and port that the addresses stand for, as far as that is known soon.
func resolve(ctx context.Context, addrs []string) (resolved []string) {
	ctx, cancel := context.WithTimeout(ctx, betterNodeWait)
	defer cancel()
	for _, addr := range addrs {
		host, port, _ := net.SplitHostPort(addr) // One that cannot be resolved matches nothing.
		ips, _ := net.DefaultResolver.LookupHost(ctx, cmp.Or(host, "localhost"))
		for _, ip := range ips {
			resolved = append(resolved, net.JoinHostPort(ip, port))
		}
	}
	return resolved
}
