package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/api"
)

// revokedSaver keeps the backup's list of revoked certificates up to date, since the feed has only users' keys.
type revokedSaver struct {
	*follower
	// mu guards listed, since a stop saves the list too.
	mu     sync.Mutex
	listed []Revoked
}

func (r *revokedSaver) save(ctx context.Context) error {
	about, err := call(ctx, r.cluster, r.cluster.anywhere, api.BackupClient.Describe, anyDescription())
	if err != nil {
		return err
	}
	// This also learns of new nodes, since the command may outlive all that it was told of.
	about = r.cluster.freshen(ctx, about)
	r.mu.Lock()
	defer r.mu.Unlock()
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

// saveLast is save for a stop, which may have interrupted a save whose list was stored all the same.
func (r *revokedSaver) saveLast(ctx context.Context) error {
	if err := r.save(ctx); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return r.save(ctx)
}

// joinRevoked returns the certificates that are in either list.
func joinRevoked(a, b []Revoked) []Revoked {
	all := slices.SortedStableFunc(slices.Values(slices.Concat(a, b)), func(a, b Revoked) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(all, func(a, b Revoked) bool { return bytes.Equal(a.Key, b.Key) })
}
