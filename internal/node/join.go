package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tallybrook.example/leasekeeper/internal/bootstrap"
	"tallybrook.example/leasekeeper/internal/datadir"
	"tallybrook.example/leasekeeper/internal/membership"
	"tallybrook.example/leasekeeper/internal/node/formation"
	"tallybrook.example/leasekeeper/internal/peerpb"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// findCluster returns once the directory has a node ID, with its view of the cluster.
func (p *process) findCluster(ctx context.Context, l *lobby) (*membership.View, error) {
	id := p.dir.Identity()
	view := p.cachedView(id.Cluster)
	cfg := formation.Config{
		Self: &peerpb.Candidate{Directory: id.Directory, Addr: p.advertise, Region: id.Region},
		Join: slices.Clone(p.cfg.Join), Cluster: id.Cluster, Replaces: uint32(id.Replaces),
		Promise: p.savePlan, Dial: p.endpoint.Stranger, Clock: p.cfg.Clock, Logger: p.log,
	}
	for _, peer := range addresses(view) {
		cfg.Join = append(cfg.Join, peer.Addr)
	}
	var err error
	if id.Cluster == "" {
		if cfg.Promised, err = p.savedPlan(); err != nil {
			return nil, err
		}
	}
	l.formation = formation.New(cfg)
	close(l.opened)
	if id.Node != 0 {
		return view, nil
	}

	phase := "waiting for 'leasekeeper init', or to find a running cluster through --join"
	if id.Cluster != "" {
		phase = "joining its cluster as a new node"
	}
	p.enter(phase)
	p.log.Info(phase)
	outcome, err := l.formation.Wait(ctx)
	if err != nil {
		return nil, err
	}
	node := ranges.NodeID(outcome.Joined.GetNode())
	if outcome.Plan != nil {
		node, view, err = p.found(outcome.Plan)
	} else {
		view, err = membership.DecodeView(outcome.Joined.View)
	}
	if err != nil {
		return nil, err
	}
	if err := p.dir.Write(datadir.CacheFile, view.Encode()); err != nil {
		return nil, err
	}
	return view, p.dir.Assign(outcome.Cluster, node)
}

// found creates the node's share of a new cluster.
func (p *process) found(promised *peerpb.Plan) (ranges.NodeID, *membership.View, error) {
	p.enter("creating its first replicas")
	plan, err := bootstrap.Decode(promised.Layout)
	if err != nil {
		return 0, nil, err
	}
	self, planned := plan.NodeOf(p.dir.Identity().Directory)
	if !planned {
		return 0, nil, fmt.Errorf("the plan of cluster %s leaves this directory out", plan.Cluster())
	}
	engine, err := p.openEngine()
	if err != nil {
		return 0, nil, err
	}
	return self.ID, plan.View(), errors.Join(bootstrap.Install(engine, plan, self.ID), engine.Close())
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
