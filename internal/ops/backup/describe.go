package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// ErrRevocationsUnknown means that no backup was made, because it might have let a revoked certificate in again.
var ErrRevocationsUnknown = errors.New("no node can read the list of revoked certificates, because the placement range is down")

// anyDescription asks for what a node knows, even if it cannot reach the placement range.
func anyDescription() *api.DescribeRequest {
	return &api.DescribeRequest{AllowCached: true}
}

// describe binds c to the cluster that answers.
func (c *cluster) describe(ctx context.Context, req *api.DescribeRequest) (*api.DescribeResponse, error) {
	resp, err := call(ctx, c, c.anywhere, api.BackupClient.Describe, req)
	c.id = resp.GetClusterId()
	return resp, err
}

// freshen returns about, unless that is from a node's cache. The node may only be cut off, so it then
// asks every node, and prefers a fresh answer. The result has the revocations of all the answers.
func (c *cluster) freshen(ctx context.Context, about *api.DescribeResponse) *api.DescribeResponse {
	if c.learnAddrs(about.Members); !about.Cached {
		return about
	}
	ctx, enough := context.WithTimeout(rpc.ForCluster(ctx, c.id), c.opts.Timeout)
	defer enough()
	var mu sync.Mutex
	c.atEveryNode(func(node api.BackupClient) {
		other, err := node.Describe(ctx, anyDescription())
		if err != nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		revoked := joinRevoked(revokedFromProto(about.Revoked), revokedFromProto(other.Revoked))
		if c.learnAddrs(other.Members); !other.Cached {
			about = other
			enough()
		}
		about.Revoked = revokedToProto(revoked)
	})
	return about
}

// describeForBackup waits for a fresh answer if the cluster has certificates, since any cache may lack a revocation.
func (c *cluster) describeForBackup(ctx context.Context) (*api.DescribeResponse, error) {
	deadline := time.Now().Add(c.opts.Patience)
	about, err := call(ctx, c, c.anywhere, api.BackupClient.Describe, anyDescription())
	if err != nil {
		return nil, err
	}
	for {
		about = c.freshen(ctx, about)
		switch late := time.Now().After(deadline); {
		case !about.Cached || c.opts.Security == nil || late && c.opts.Partial:
			return about, nil
		case late:
			return nil, ErrRevocationsUnknown
		case !system.Pause(ctx, roundPause):
			return nil, ctx.Err()
		}
	}
}

// atEveryNode calls ask for all the known nodes at once, and waits for the calls.
func (c *cluster) atEveryNode(ask func(api.BackupClient)) {
	var asking sync.WaitGroup
	for _, addr := range slices.Compact(slices.Sorted(slices.Values(c.known()))) {
		if conn, err := c.conns.Conn(addr); err == nil {
			asking.Go(func() { ask(api.NewBackupClient(conn)) })
		}
	}
	asking.Wait()
}
