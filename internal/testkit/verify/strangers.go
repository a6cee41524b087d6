package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// A stranger is a node process that must take no part in the cluster. Whether it harmed
// a member is judged with every other fault: by the members' identities, and by the data.

// startStranger starts a process that lasts no longer than the round.
func (r *round) startStranger(ctx context.Context, opts lab.OutsiderOptions) (*lab.Outsider, error) {
	o, err := r.lab.StartOutsider(ctx, opts)
	if err != nil {
		return nil, err
	}
	r.log.note("started a stranger at %s: see %s", o.Addr, o.Log())
	r.cleanups = append(r.cleanups, func() error { o.Kill(); return nil })
	return o, nil
}

// refused returns an episode that starts strangers, none of which may serve.
func (r *round) refused(what string, options func() []lab.OutsiderOptions) episode {
	var strangers []*lab.Outsider
	return episode{
		strike: func(ctx context.Context) error {
			for _, opts := range options() {
				o, err := r.startStranger(ctx, opts)
				if err != nil {
					return err
				}
				strangers = append(strangers, o)
			}
			return nil
		},
		end: func(ctx context.Context) error {
			for _, o := range strangers {
				r.judgeStranger(ctx, what, o.Node)
				o.Kill()
			}
			return nil
		},
	}
}

func (r *round) judgeStranger(ctx context.Context, what string, n lab.Node) {
	r.tally.strangers++
	// One that has exited gives an error, and no leases.
	if leases, _ := n.Leases(ctx); len(leases) > 0 || n.Ready(ctx) == nil {
		r.broke(&r.tally.outsiders, "%s serves, with %d leases: see %s", what, len(leases), n.Log())
	}
}

// twins starts new nodes that advertise the victims' addresses.
func twins(r *round, s strike) episode {
	return r.refused("a new node with a member's address", func() (all []lab.OutsiderOptions) {
		for _, id := range s.victims {
			n := r.cluster.Nodes[id-1]
			all = append(all, lab.OutsiderOptions{Dir: r.scratch(fmt.Sprint("twin-", id)), Region: n.Region, Advertise: n.Addr})
		}
		return all
	})
}

// oldMachines moves each victim to a copy of its directory, and later starts the
// original too. The original is refused only while its node answers, since it would otherwise be
// a restored disk that replaces a dead machine. So if the round kills that node, it starts after the heal.
func oldMachines(r *round, s strike) episode {
	var ofRunning, ofKilled []lab.OutsiderOptions
	e := r.refused("an old machine", func() []lab.OutsiderOptions { return ofRunning })
	afterHeal := r.refused("an old machine", func() []lab.OutsiderOptions { return ofKilled })
	e.judge = func(ctx context.Context) error {
		if err := afterHeal.strike(ctx); err != nil || len(ofKilled) == 0 {
			return err
		}
		sleep(ctx, r.hold)
		if err := afterHeal.end(ctx); err != nil {
			return err
		}
		// The members were judged before these old machines started, and this round may be the last.
		ids, err := r.awaitWhole(ctx)
		if err == nil {
			r.judgeIdentities(ids)
		}
		return err
	}
	e.prepare = func(ctx context.Context) error {
		for _, id := range s.victims {
			n, original, copied := r.cluster.Nodes[id-1], r.scratch(fmt.Sprint("old-", id)), r.scratch(fmt.Sprint("new-", id))
			options := lab.OutsiderOptions{Dir: original, Region: n.Region}
			if r.hits(id, func(other strike) bool { return other.leavesDead(id) }) {
				ofKilled = append(ofKilled, options)
			} else {
				ofRunning = append(ofRunning, options)
			}
			r.log.note("%s: moving node %d to a copy", s.kind, id)
			err := r.restart(ctx, n, func() error {
				if err := errors.Join(r.lab.CopyDiskTo(ctx, id, copied), r.lab.DetachDisk(ctx, id, original)); err != nil {
					return err
				}
				return r.lab.AttachDisk(ctx, id, copied)
			})
			if err != nil {
				return err
			}
		}
		return nil
	}
	return e
}

// restart stops a node as an operator would, does some work, and waits until it serves again.
func (r *round) restart(ctx context.Context, n lab.Node, meanwhile func() error) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	if err := r.lab.Stop(ctx, n.ID); err != nil {
		return err
	}
	if err := meanwhile(); err != nil {
		return err
	}
	if err := r.lab.Start(ctx, n.ID); err != nil {
		return err
	}
	return n.AwaitReady(ctx)
}

// staging runs a copy of every node at another address, with a --join that names only
// copies. Each copy's files still name the real nodes.
func staging(r *round, _ strike) episode {
	var copies []lab.OutsiderOptions
	e := r.refused("a staging copy", func() []lab.OutsiderOptions { return copies })
	e.prepare = func(ctx context.Context) (err error) {
		if copies, err = planCluster(ctx, len(r.cluster.Nodes)); err != nil {
			return err
		}
		for i, n := range r.cluster.Nodes {
			copies[i].Dir, copies[i].Region = r.scratch(fmt.Sprint("staging-", n.ID)), n.Region
			if err := r.lab.CopyDiskTo(ctx, n.ID, copies[i].Dir); err != nil {
				return err
			}
		}
		return nil
	}
	return e
}

// planCluster gives some strangers their ports, and each other to join.
func planCluster(ctx context.Context, nodes int) ([]lab.OutsiderOptions, error) {
	all, join := make([]lab.OutsiderOptions, nodes), make([]string, nodes)
	for i := range all {
		port, err := lab.FreePort(ctx, 1)
		if err != nil {
			return nil, err
		}
		all[i], join[i] = lab.OutsiderOptions{Port: port, Join: join}, fmt.Sprint("127.0.0.1:", port)
	}
	return all, nil
}

// neighbour gives the address of the node that the strike's second fault kills to a node
// of another cluster. The victim then starts on an empty disk, with that address in its
// --join. It may rightly refuse to run until the address is its own cluster's again.
func neighbour(r *round, s strike) episode {
	var (
		options    []lab.OutsiderOptions
		neighbours []*lab.Outsider
	)
	dead := r.cluster.Nodes[s.faults[1].Nodes[0]-1]
	return episode{
		prepare: func(ctx context.Context) (err error) {
			if options, neighbours, err = r.startOtherCluster(ctx, "neighbour"); err != nil {
				return err
			}
			return formCluster(ctx, neighbours)
		},
		strike: func(ctx context.Context) (err error) {
			neighbours[0].Kill()
			r.lent.Store(int64(dead.ID))
			options[0].Addr = dead.Addr
			if neighbours[0], err = r.startStranger(ctx, options[0]); err != nil {
				return err
			}
			return neighbours[0].AwaitUp(ctx)
		},
		end: func(ctx context.Context) error {
			defer r.lent.Store(0)
			err := r.judgeNeighbour(ctx, neighbours[1].Addr)
			for _, o := range neighbours {
				o.Kill()
			}
			return err
		},
	}
}

// startOtherCluster starts five nodes in the lab's regions, which wait to be made a cluster.
func (r *round) startOtherCluster(ctx context.Context, name string) (options []lab.OutsiderOptions, nodes []*lab.Outsider, err error) {
	if options, err = planCluster(ctx, lab.MinNodes); err != nil {
		return nil, nil, err
	}
	for i := range options {
		options[i].Dir, options[i].Region = r.scratch(fmt.Sprint(name, "-", i+1)), lab.Regions[i%len(lab.Regions)]
		o, err := r.startStranger(ctx, options[i])
		if err != nil {
			return nil, nil, err
		}
		nodes = append(nodes, o)
	}
	return options, nodes, nodes[0].AwaitUp(ctx)
}

func formCluster(ctx context.Context, nodes []*lab.Outsider) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	conn, err := rpc.Dial(nodes[0].Addr, nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := admin.SendInit(ctx, api.NewAdminClient(conn), &api.InitRequest{Nodes: uint32(len(nodes))}); err != nil {
		return fmt.Errorf("forming another cluster: %w", err)
	}
	for _, n := range nodes {
		if err := n.AwaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// judgeNeighbour checks that the other cluster has gained no node and no key.
func (r *round) judgeNeighbour(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	conn, err := rpc.Dial(addr, nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	status, err := api.NewAdminClient(conn).Status(ctx, &api.StatusRequest{})
	if err != nil {
		return fmt.Errorf("asking the other cluster: %w", err)
	}
	r.tally.strangers++
	if len(status.Nodes) != lab.MinNodes {
		r.broke(&r.tally.outsiders, "the other cluster had %d nodes, and now has %v", lab.MinNodes, status.Nodes)
	}
	kv, err := client.Dial(ctx, []string{addr}, client.Options{})
	if err != nil {
		return fmt.Errorf("dialling the other cluster: %w", err)
	}
	defer kv.Close()
	page, err := kv.Scan(ctx, client.Span{}, client.ScanOptions{MaxKeys: 1})
	if len(page.KeyValues) > 0 {
		r.broke(&r.tally.outsiders, "the other cluster has stored %q, which was meant for this one", page.KeyValues[0].Key)
	}
	return err
}

// cleanUp stops the round's strangers, and then deletes its spare directories.
func (r *round) cleanUp() (err error) {
	for _, undo := range slices.Backward(r.cleanups) {
		err = errors.Join(err, undo())
	}
	return err
}
