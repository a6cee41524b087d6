package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// revokedSaver keeps the backup's list of revoked certificates up to date, since the feed has only users' keys.
type revokedSaver struct {
	*follower
	// mu guards the rest, since a stop saves the list too.
	mu sync.Mutex
	// listed is the backup's last list, which was last read from there at readAt.
	listed []Revoked
	readAt time.Time
	// final means that the backup says that the cluster's upgrade is.
	final bool
}

func (r *revokedSaver) save(ctx context.Context) error { return r.update(ctx, inventoryEvery) }

// update reads the backup's list again unless it has within trustFor, since that file too can be lost.
func (r *revokedSaver) update(ctx context.Context, trustFor time.Duration) error {
	about, err := call(ctx, r.cluster, r.cluster.anywhere, api.BackupClient.Describe, anyDescription())
	if err != nil {
		return err
	}
	// This also learns of new nodes, since the command may outlive all that it was told of.
	about = r.cluster.freshen(ctx, about)
	r.mu.Lock()
	defer r.mu.Unlock()
	defer func() { r.revoked.Store(int64(len(r.listed))) }()
	if time.Since(r.readAt) >= trustFor {
		stored, final, err := r.lastRevoked(ctx)
		if err != nil {
			return err
		}
		r.listed, r.readAt, r.final = stored, time.Now(), final || r.Final
	}
	revoked := joinRevoked(r.listed, revokedFromProto(about.Revoked))
	if len(revoked) == len(r.listed) && (r.final || !about.Final) {
		return nil
	}
	events, err := r.readCatalog(ctx)
	if err == nil {
		err = putDocumentOf(ctx, r.events(), fmt.Sprintf(revokedFormat, lastOf(events.revoked)+1), revoked, about.Final)
	}
	if err == nil {
		r.listed, r.final = revoked, about.Final
	}
	return err
}

// saveLast is save for a stop, which may have interrupted a save whose list was stored all the same.
func (r *revokedSaver) saveLast(ctx context.Context) error {
	if err := r.update(ctx, 0); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return r.update(ctx, 0)
}

// lastRevoked returns the backup's last list, or none if that is damaged.
func (c *Continuous) lastRevoked(ctx context.Context) (_ []Revoked, final bool, _ error) {
	events, err := c.readCatalog(ctx)
	if err != nil || len(events.revoked) == 0 {
		return nil, false, err
	}
	listed, final, err := getDocumentOf[[]Revoked](ctx, c.events(), fmt.Sprintf(revokedFormat, lastOf(events.revoked)))
	if isLoss(err) {
		return nil, false, nil
	}
	return listed, final, err
}

// joinRevoked returns the certificates that are in either list.
func joinRevoked(a, b []Revoked) []Revoked {
	all := slices.SortedStableFunc(slices.Values(slices.Concat(a, b)), func(a, b Revoked) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(all, func(a, b Revoked) bool { return bytes.Equal(a.Key, b.Key) })
}
