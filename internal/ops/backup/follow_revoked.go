package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
)

// revokedSaver keeps the backup's list of revoked certificates up to date, since the feed has only users' keys.
type revokedSaver struct {
	*follower
	listed []Revoked
}

func (r *revokedSaver) save(ctx context.Context) error {
	about, err := call(ctx, r.cluster, r.cluster.anywhere, api.BackupClient.Describe, &api.DescribeRequest{AllowCached: true})
	if err != nil {
		return err
	}
	// The command may outlive every node that it was told of.
	r.cluster.learnAddrs(about.Members)
	revoked := joinRevoked(r.listed, revokedFromProto(about.Revoked))
	if len(revoked) == len(r.listed) {
		return nil
	}
	events, err := r.readCatalog(ctx)
	if err == nil {
		err = putDocument(ctx, r.events(), fmt.Sprintf(revokedFormat, lastOf(events.revoked)+1), revoked)
	}
	if err == nil {
		r.listed = revoked
	}
	return err
}

// joinRevoked returns the certificates that are in either list.
func joinRevoked(a, b []Revoked) []Revoked {
	all := slices.SortedStableFunc(slices.Values(slices.Concat(a, b)), func(a, b Revoked) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(all, func(a, b Revoked) bool { return bytes.Equal(a.Key, b.Key) })
}
