package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// plantedBytes is above the size of a table's block, so a planted value has one to itself.
const plantedBytes = 64 << 10

// planted is a value of which one victim's copy is damaged.
type planted struct {
	key   string
	value []byte
}

// badTables flips a bit in the tables of every victim, which may be every node. Each bit
// is in another block, so every key keeps four good copies, even where one range is hit
// on all five of its nodes.
func badTables(r *round, s strike) episode {
	var (
		kv     *client.Client
		values []planted
	)
	return episode{
		prepare: func(ctx context.Context) (err error) {
			if kv, err = r.dial(ctx); err != nil {
				return err
			}
			r.cleanups = append(r.cleanups, kv.Close)
			if values, err = r.plant(ctx, kv, s.victims); err != nil {
				return err
			}
			// Once a node has served its value it has applied it, and a clean stop puts it in a table.
			for i, id := range s.victims {
				if err := r.readFrom(ctx, kv, id, values[i]); err != nil {
					return err
				}
				if err := r.restart(ctx, r.cluster.Nodes[id-1], func() error { return r.flip(ctx, id, values[i]) }); err != nil {
					return err
				}
			}
			return nil
		},
		// Reads meet the damage where a victim holds the lease, and the scrub finds the rest.
		strike: func(ctx context.Context) error {
			if !r.quiet {
				r.background.Go(func() {
					for _, p := range values {
						found, err := kv.Get(ctx, p.key)
						_ = r.judgePlanted(p, found, err) // Under faults a read may fail.
					}
				})
			}
			return nil
		},
		judge: func(ctx context.Context) error {
			if err := r.scrub(ctx); err != nil {
				return err
			}
			for i, p := range values {
				if err := r.readFrom(ctx, kv, s.victims[i], p); err != nil {
					r.broke(&r.tally.repaired, "after the repair, node %d cannot serve %s: %v", s.victims[i], p.key, err)
				}
				// Or a long run would fill the disks.
				if _, err := kv.DeleteRange(ctx, client.Prefix(p.key[:len(p.key)-1])); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

// plant stores a value for each victim, in the first of the round's groups whose range has
// a replica there. A value on either side keeps other keys out of its block.
func (r *round) plant(ctx context.Context, kv *client.Client, victims []lab.NodeID) (values []planted, err error) {
	for _, id := range victims {
		g := r.groups[max(0, slices.IndexFunc(r.groups, func(g *group) bool { return r.keeps(ctx, id, g.name) }))]
		for _, part := range "abc" {
			p := planted{fmt.Sprintf("%s-planted-%d-%c", g.name, id, part), make([]byte, plantedBytes)}
			for i := range p.value {
				p.value[i] = byte(r.rand.Uint32())
			}
			if err := kv.Put(ctx, p.key, p.value); err != nil {
				return nil, err
			}
			if part == 'b' {
				values = append(values, p)
			}
		}
	}
	return values, nil
}

// keeps reports whether a node has a replica of a key's range, or cannot say.
func (r *round) keeps(ctx context.Context, id lab.NodeID, key string) bool {
	node := r.ids[r.cluster.Nodes[id-1].Addr]
	located, err := locate(ctx, r.conns[id-1], key)
	return err != nil || slices.ContainsFunc(located.Replicas, func(member *api.Replica) bool { return member.NodeId == node })
}

func (r *round) flip(ctx context.Context, id lab.NodeID, p planted) error {
	const needleBytes = 32
	damage, err := r.lab.FlipBit(ctx, id, p.value[plantedBytes/2:][:needleBytes])
	if errors.Is(err, lab.ErrNotStored) {
		r.log.note("node %d has no copy of %s to damage", id, p.key)
		return nil
	}
	r.tally.flips++
	r.log.note("flipped a bit of %s, in byte %d of %s", p.key, damage.Offset, damage.Path)
	return err
}

// readFrom gives a victim the lease, and judges its copy of a value. After a repair, the
// store's own word for that is then not the only evidence.
func (r *round) readFrom(ctx context.Context, kv *client.Client, id lab.NodeID, p planted) (err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	node, conn := r.ids[r.cluster.Nodes[id-1].Addr], r.conns[id-1]
	for ok := true; ok; ok = sleep(ctx, pollEvery) {
		var result client.Result
		if result, err = kv.Do(ctx, client.Batch{Then: []client.Op{client.Get(p.key)}}); err != nil {
			continue
		}
		if len(result.Ops[0].Kvs) == 0 {
			return r.judgePlanted(p, nil, client.ErrNotFound)
		}
		if result.Node == node || !r.keeps(ctx, id, p.key) {
			return r.judgePlanted(p, result.Ops[0].Kvs[0], nil)
		}
		_, err = api.NewAdminClient(conn).Transfer(ctx, &api.TransferRequest{Range: &api.RangeRef{Key: []byte(p.key)}, To: node})
	}
	return cmp.Or(err, ctx.Err())
}

// judgePlanted records a wrong value, and returns an error if none could be read.
func (r *round) judgePlanted(p planted, found *client.KeyValue, err error) (unread error) {
	switch {
	case errors.Is(err, client.ErrNotFound) || err == nil && !bytes.Equal(found.Value, p.value):
		r.broke(&r.tally.repaired, "%s was served wrong or missing", p.key)
	case err != nil:
		return fmt.Errorf("reading %s: %w", p.key, err)
	}
	return nil
}

// wrongByte follows the inversion of a byte anywhere in a node's log or state. The scrub
// must find what no read has met, or damage would add up, round by round, to a majority.
func wrongByte(r *round, _ strike) episode {
	return episode{judge: func(ctx context.Context) error {
		r.tally.flips++
		return r.scrub(ctx)
	}}
}

// scrub has every block read and every range compared, and waits for the repairs.
func (r *round) scrub(ctx context.Context) error {
	if err := r.command(ctx, r.cluster.Addrs(), "scrub"); err != nil {
		r.broke(&r.tally.repaired, "%v", err)
	}
	_, err := r.awaitWhole(ctx)
	return err
}
