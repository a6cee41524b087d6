package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/backup/unfinished"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

const (
	// loadBytes bounds a batch's keys and values. A range takes one batch for each
	// commit, so this sets its speed. The rest of a request is for their framing.
	loadBytes = batch.MaxRequestBytes - 8*batch.MaxImportKeys
	// A small range costs only the wait for its commit, so up to smallPerPlace of
	// them share the place, and the memory, of a large one.
	smallPerPlace = 16
)

// Outcome says what a restore did.
type Outcome struct {
	Cluster string
	// Repeated means that the cluster was already whole, and its keys were left alone.
	Repeated bool
	// Revoked is then how many certificates it had yet to revoke.
	Revoked int
	// Unfinished lists the shards that the cluster still waits for. The last of them opens it.
	Unfinished []uint32
}

// Restore fills a cluster that was created with v.Layout, and opens it to clients.
// With shards it loads v's share, and opens the cluster only if the others have finished.
// It goes on from wherever an earlier call stopped, and changes no other cluster.
func (v *Verified) Restore(ctx context.Context, opts Options, progress *Progress) (Outcome, error) {
	r := restorer{newCluster(opts), newMeter(opts.BytesPerSecond, progress), v.undecidedGroups()}
	defer r.conns.Close()
	about, err := r.describe(ctx, &api.DescribeRequest{})
	switch {
	case err != nil:
		return Outcome{}, err
	case about.RestoredFrom == v.ID:
	case about.Restoring:
		return Outcome{}, fmt.Errorf("cluster %s holds part of backup %s, and this is backup %s: finish that restore, or start the nodes on empty directories", r.id, about.RestoredFrom, v.ID)
	default:
		return Outcome{}, fmt.Errorf("cluster %s exists already, and was not changed. A restore makes a new cluster: start nodes on empty directories, and do not run init", r.id)
	}
	if err := v.checkNodes(about); err != nil {
		return Outcome{}, err
	}
	outcome := Outcome{Cluster: r.id, Repeated: !about.Restoring}
	if outcome.Repeated {
		outcome.Revoked, err = r.revokeRest(ctx, v.Revoked, about.Revoked)
		return outcome, err
	}
	r.opts.Parallel = opts.parallel(len(about.Members))
	if err = r.fill(ctx, v); err == nil {
		outcome.Unfinished, err = r.finish(ctx, v)
	}
	if err != nil {
		return Outcome{}, fmt.Errorf("%w\nThe cluster refuses clients until the restore is finished: repeat the command to go on from here", err)
	}
	return outcome, nil
}

type restorer struct {
	*cluster
	meter meter
	// undecided has keys that are not loaded, since they will be marked as lost.
	undecided *keys.Set
}

// revokeRest revokes those of the wanted certificates that are not among the done, and returns how many.
func (r restorer) revokeRest(ctx context.Context, wanted []Revoked, done []*api.RevokedKey) (int, error) {
	rest := slices.DeleteFunc(revokedToProto(wanted), func(k *api.RevokedKey) bool {
		return slices.ContainsFunc(done, func(other *api.RevokedKey) bool { return bytes.Equal(k.Key, other.Key) })
	})
	if len(rest) == 0 {
		return 0, nil
	}
	err := r.try(ctx, r.anywhere, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		ctx, cancel := context.WithTimeout(ctx, r.opts.Timeout)
		defer cancel()
		_, err := api.NewSecurityClient(conn).Revoke(ctx, &api.RevokedKeys{Keys: rest})
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("cluster %s was restored already, and lacks %d of the revocations: %w", r.id, len(rest), err)
	}
	return len(rest), nil
}

func (r restorer) fill(ctx context.Context, v *Verified) error {
	pieces := v.share
	places, err := r.places(ctx)
	if err != nil {
		return err
	}
	room := semaphore.NewWeighted(int64(r.opts.Parallel) * loadBytes)
	return spread(ctx, r.opts.Parallel*smallPerPlace, len(pieces), r.meter.progress, func(ctx context.Context, _, i int) error {
		p, share := pieces[i], min(pieces[i].Size, loadBytes)
		if v.changes != nil {
			share = min(share+v.changes.Size(i), loadBytes)
		}
		if err := room.Acquire(ctx, share); err != nil {
			return err
		}
		defer room.Release(share)
		after := sort.Search(len(places), func(j int) bool { return bytes.Compare(places[j].span.Start, p.Start) > 0 })
		if err := r.load(ctx, v, i, r.near(ctx, places[after-1], p.Start)); err != nil {
			return fmt.Errorf("restoring range %v: %w", p.span(), err)
		}
		return nil
	})
}

// finish opens the cluster to clients, or returns the shards that have yet to load their shares.
func (r restorer) finish(ctx context.Context, v *Verified) (awaited []uint32, err error) {
	// The cluster decides each transaction by asking all its parts. These lie in the gaps.
	if err := r.loadParts(ctx, v.Poll.Votes, r.anywhere); err != nil {
		return nil, err
	}
	// The gaps are marked after a shard's own keys have been loaded, and before the cluster can open.
	if err := r.markLost(ctx, v); err != nil {
		return nil, err
	}
	if v.shard.count() > 1 {
		req := &api.FinishShardRequest{Index: uint32(v.shard.Index), Count: uint32(v.shard.Count), Revoked: revokedToProto(v.Revoked)}
		resp, err := call(ctx, r.cluster, r.anywhere, api.BackupClient.FinishShard, req)
		if err != nil {
			return nil, fmt.Errorf("recording that shard %v has finished: %w", v.shard, err)
		}
		if len(resp.Unfinished) > 0 {
			return resp.Unfinished, nil
		}
	}
	if _, err := call(ctx, r.cluster, r.anywhere, api.BackupClient.FinishRestore, &api.FinishRestoreRequest{GapsMarked: true, Revoked: revokedToProto(v.Revoked)}); err != nil {
		return nil, fmt.Errorf("opening the cluster to clients: %w", err)
	}
	r.announce(ctx)
	return nil, nil
}

// load sends one batch at a time, so the keys that a range has are always the first
// of its piece.
func (r restorer) load(ctx context.Context, v *Verified, i int, nodes func(int) ([]string, error)) error {
	p := v.share[i]
	if p.Keys+p.Parts == 0 && (v.changes == nil || v.changes.Size(i) == 0) {
		return nil
	}
	loaded, err := call(ctx, r.cluster, nodes, api.BackupClient.LastLoaded, &api.LastLoadedRequest{Start: batch.ShortBound(p.Start), End: batch.ShortBound(p.End)})
	if err != nil {
		return err
	}
	var next loadBatch
	send := func() error {
		_, err := call(ctx, r.cluster, nodes, api.BackupClient.Load, &api.Import{Kvs: next.take(keys.Span{})})
		return err
	}
	var parts [][]byte
	err = v.read(ctx, i, v.seals[i].match, r.meter, func(kv *api.KeyValue) error {
		if len(kv.Key) == 0 {
			parts = append(parts, slices.Clone(kv.Value))
			return nil
		}
		if _, lost := r.undecided.Find(kv.Key); lost || bytes.Compare(kv.Key, loaded.Key) <= 0 {
			return nil
		}
		if !next.fits(kv, 0) {
			if err := send(); err != nil {
				return err
			}
		}
		next.add(kv)
		return nil
	})
	if err == nil && len(next.kvs) > 0 {
		err = send()
	}
	if err != nil {
		return err
	}
	return r.loadParts(ctx, parts, nodes)
}

// loadParts restores the records of transactions that were unfinished in the backup. The cluster
// finishes them once it is open. Until then, loading one again does no harm.
func (r restorer) loadParts(ctx context.Context, records [][]byte, nodes func(int) ([]string, error)) error {
	loading, ctx := errgroup.WithContext(ctx)
	loading.SetLimit(smallPerPlace)
	for _, data := range records {
		loading.Go(func() error {
			record, err := unfinished.Decode(data)
			if err != nil {
				return err
			}
			if _, lost := r.undecided.Find(record.Group); lost {
				// The group may be refilled, with this part's writes, before the cluster has finished the part.
				unfinished.KeepOnlyVote(record)
			}
			_, err = call(ctx, r.cluster, nodes, api.BackupClient.Load, &api.Import{Part: &api.PartRecord{Group: record.Group, Record: record.Encode()}})
			return err
		})
	}
	return loading.Wait()
}

// loadBatch gathers the keys of one import.
type loadBatch struct {
	kvs  []*api.KeyValue
	size int
}

// fits reports whether there is room for kv, in a request that has the given number of other bytes.
func (b *loadBatch) fits(kv *api.KeyValue, other int) bool {
	return b.size+kv.SizeVT()+other <= loadBytes && len(b.kvs) < batch.MaxImportKeys
}

// add copies kv.
func (b *loadBatch) add(kv *api.KeyValue) {
	b.kvs = append(b.kvs, &api.KeyValue{
		Key: slices.Clone(kv.Key), Value: slices.Clone(kv.Value), CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version,
	})
	b.size += kv.SizeVT()
}

// take removes the batch's first keys, as far as they are in span.
func (b *loadBatch) take(span keys.Span) (kvs []*api.KeyValue) {
	count := 0
	for ; count < len(b.kvs) && span.Contains(b.kvs[count].Key); count++ {
		b.size -= b.kvs[count].SizeVT()
	}
	kvs, b.kvs = b.kvs[:count], slices.Clone(b.kvs[count:])
	return kvs
}

// announce spares the nodes the second that they take to notice the end by themselves.
func (r restorer) announce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(rpc.ForCluster(ctx, r.id), time.Second)
	defer cancel()
	r.atEveryNode(func(node api.BackupClient) { _, _ = node.Describe(ctx, &api.DescribeRequest{}) })
}
