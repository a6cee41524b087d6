package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/cluster/formation"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/node/datadir"
)

// findCluster returns once the directory has a node ID that it may use, with its view
// of the cluster. A directory that has lost what its node acknowledged, as loss or a
// peer's proof says, asks for a new ID. Its files stay where they are until a working
// cluster has granted one, so nothing moves if most nodes do this at once.
func (p *process) findCluster(ctx context.Context, l *lobby, loss error) (*membership.View, error) {
	if err := p.dir.AdoptAdmission(); err != nil {
		return nil, err
	}
	id := p.dir.Identity()
	view := p.cachedView(id.Cluster)
	cfg := formation.Config{
		Self: &peerpb.Candidate{Directory: id.Directory, Addr: p.advertise, Region: id.Region, Zone: p.cfg.Zone, LatestVersion: uint32(version.Latest)},
		Join: slices.Clone(p.cfg.Join), Cluster: id.Cluster, Replaces: uint32(id.Replaces),
		Promise: p.savePlan, Dial: p.endpoint.Stranger, MayJoin: p.endpoint.CheckFinal, Afresh: p.endpoint.Afresh, Clock: p.cfg.Clock,
	}
	phase := "joining its cluster as a new node"
	var err error
	p.first = false
	switch {
	case id.Old != "":
		loss = errors.New(id.Old)
	case id.Node != 0 && loss == nil:
		l.open(formation.New(cfg))
		return p.resume(ctx, l.formation, view)
	case id.Cluster == "":
		phase = "waiting for 'leasekeeper init', or to find a running cluster through --join"
		if cfg.Promised, err = p.savedPlan(); err != nil {
			return nil, err
		}
	case !id.Copied:
		// These are the addresses that the directory itself learned, and no copy's.
		for _, peer := range addresses(view) {
			cfg.Join = append(cfg.Join, peer.Addr)
		}
	}
	if loss != nil {
		cfg.Self.Directory, cfg.Replaces, cfg.FormerDirectory = rand.Text(), uint32(id.Node), id.Directory
		phase = fmt.Sprintf("%s, since it can no longer be node %d (%v)", phase, id.Node, loss)
		p.log.Error("this directory can no longer be the node that it was, and will join as a new one", "node", id.Node, "why", loss)
	}
	// A promise is kept on the disk, so an earlier process may have founded the cluster under it.
	p.first = cfg.Promised == nil
	cfg.Held = func(why error) {
		p.enter(fmt.Sprintf("%s, and cannot join yet: %v", phase, why))
		p.log.Warn("cannot join a cluster yet", "error", why)
	}
	l.open(formation.New(cfg))
	p.enter(phase)
	p.log.Info(phase)
	p.setWaiting(true)
	outcome, err := l.formation.Wait(ctx)
	p.setWaiting(false)
	if err != nil {
		return nil, err
	}
	if loss != nil {
		p.log.Warn("setting old data aside", "node", id.Node, "old_files", p.dir.SetAsidePath())
		if err := p.dir.Retire(cfg.Self.Directory); err != nil {
			return nil, fmt.Errorf("setting old data aside: %w", err)
		}
	}
	node, active := ranges.NodeID(outcome.Joined.GetNode()), version.Cluster(outcome.Joined.GetClusterVersion())
	if outcome.Plan != nil {
		var plan *bootstrap.Plan
		if node, plan, err = p.found(outcome.Plan); err == nil {
			view, active = plan.View(), plan.Version()
		}
	} else {
		view, err = membership.DecodeView(outcome.Joined.View)
	}
	if err != nil {
		return nil, err
	}
	if err := p.dir.Write(datadir.AdmissionFile, view.Encode()); err != nil {
		return nil, err
	}
	p.blank.Store(false)
	if err := p.dir.Assign(outcome.Cluster, node); err != nil {
		return nil, err
	}
	// This follows Assign, or a crash could leave the directory free to take the version to another cluster.
	if err := p.advance(version.At(active)); err != nil {
		return nil, err
	}
	return view, p.dir.AdoptAdmission()
}

func (p *process) setWaiting(waiting bool) {
	p.files.Lock()
	defer p.files.Unlock()
	p.waiting = waiting
}

// resume returns the view with which the directory goes on as its node, unless that
// node is running from another directory.
func (p *process) resume(ctx context.Context, f *formation.Node, view *membership.View) (*membership.View, error) {
	id := p.dir.Identity()
	was, _ := view.Node(id.Node)
	// A directory is no copy of one with another name. The stored list decides which of those two keeps the ID.
	moved := was.Addr != p.advertise && !view.GivesToAnother(id.Node, id.Directory)
	if moved && f.Runs(ctx, id.Cluster, uint32(id.Node), was.Addr) {
		return nil, formation.CopyError(uint32(id.Node), was.Addr)
	}
	if !id.Copied && !p.cfg.Moved {
		return view, nil
	}
	// A copy finds its cluster through --join and its callers alone. Its cache would lead
	// a staging copy into the cluster that it was copied from.
	view, p.cfg.Moved = view.WithoutAddresses(), false
	return view, p.dir.Write(datadir.CacheFile, view.Encode())
}

// found creates the node's share of a new cluster.
func (p *process) found(promised *peerpb.Plan) (ranges.NodeID, *bootstrap.Plan, error) {
	p.enter("creating its first replicas")
	plan, err := bootstrap.Decode(promised.Layout)
	if err != nil {
		return 0, nil, err
	}
	self, planned := plan.NodeOf(p.dir.Identity().Directory)
	if !planned {
		return 0, nil, fmt.Errorf("the plan of cluster %s leaves this directory out", plan.Cluster())
	}
	engine, err := p.openEngine(nil)
	if err != nil {
		return 0, nil, err
	}
	return self.ID, plan, errors.Join(bootstrap.Install(engine, plan, self.ID), engine.Close())
}

func (p *process) savePlan(plan *peerpb.Plan) error {
	data, err := plan.MarshalVT()
	if err != nil {
		return err
	}
	return p.dir.Write(datadir.PlanFile, data)
}

// savedPlan returns nil if the directory has promised nothing.
func (p *process) savedPlan() (*peerpb.Plan, error) {
	data, err := p.dir.Read(datadir.PlanFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	plan := new(peerpb.Plan)
	return plan, plan.UnmarshalVT(data)
}

// cachedView returns the saved view. It is only a cache, so if it is lost the node
// starts from an empty one and learns the rest from its peers.
func (p *process) cachedView(cluster string) *membership.View {
	if cluster == "" {
		return &membership.View{}
	}
	data, err := p.dir.Read(datadir.CacheFile)
	if err == nil {
		var view *membership.View
		if view, err = membership.DecodeView(data); err == nil {
			return view
		}
	}
	p.log.Warn("cannot read the cached list of nodes, so will ask the --join nodes", "error", err)
	return &membership.View{Cluster: cluster}
}
