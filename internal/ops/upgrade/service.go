// Package upgrade finalizes a rolling upgrade, and reports how far one has come.
//
// Finalizing takes four steps. Each is safe to repeat, and a crash after any of them leaves
// a cluster that serves and that the same call can finish.
//
//  1. Check that every member runs this release. Nothing has changed if one does not.
//  2. Have every member raise its floor, which shuts the previous release out of its
//     directory and its port. The cluster still uses only the previous formats.
//  3. Store the new version, provided that the list of nodes is the one that was checked.
//     This is the moment at which the cluster has the new version.
//  4. Tell every member. One that misses this reads the version, or hears it from a peer.
package upgrade

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

const (
	// stepTimeout bounds one round of questions, or one use of the liveness range. A silent node that is
	// being decommissioned costs Finalize three rounds, which fit in a command's default of 10 s.
	stepTimeout = 2 * time.Second
	// maxAsking lets a silent third of 1,000 nodes time out together.
	maxAsking = 384
)

// Members is the node's *membership.Tracker.
type Members interface {
	View() *membership.View
	RefreshNodes(context.Context) error
	ClusterVersion(context.Context) (version.Cluster, error)
	StoreClusterVersion(context.Context, *membership.View, version.Cluster) (bool, error)
}

// Service is the Upgrade service of a node that belongs to a cluster. It keeps no state.
type Service struct {
	api.UnimplementedUpgradeServer
	members Members
	reach   func(ranges.NodeID) (Node, error)
}

// NewService returns a service that uses reach to call each node, its own included.
func NewService(members Members, reach func(ranges.NodeID) (Node, error)) *Service {
	return &Service{members: members, reach: reach}
}

// Status answers from the cached list of nodes if the liveness range is down.
func (s *Service) Status(ctx context.Context, _ *api.UpgradeStatusRequest) (*api.UpgradeReport, error) {
	view, stored, err := s.read(ctx)
	report := summarize(s.advanceAll(ctx, view, version.Stage{}), stored)
	if err != nil && report.Version < report.Target {
		report.Blockers = append(report.Blockers, fmt.Sprintf("the list of nodes cannot be read, so this report may be out of date (%v)", err))
	}
	return report, nil
}

// Finalize takes the steps in the package's comment.
func (s *Service) Finalize(ctx context.Context, _ *api.FinalizeRequest) (*api.UpgradeReport, error) {
	for {
		view, stored, err := s.read(ctx)
		if err != nil {
			return nil, unfinished(err)
		}
		for _, stage := range []version.Stage{{}, {Floor: version.Latest}} {
			if report := summarize(s.advanceAll(ctx, view, stage), stored); report.Version < report.Target && len(report.Blockers) > 0 {
				return report, nil
			}
		}
		switch unchanged, err := s.store(ctx, view); {
		case err != nil:
			return nil, unfinished(err)
		case unchanged:
			return summarize(s.advanceAll(ctx, view, version.At(version.Latest)), version.Latest), nil
		}
	}
}

// unfinished is not codes.Unavailable, which would send the caller to another node in vain.
func unfinished(err error) error {
	return status.Errorf(codes.FailedPrecondition, "finalizing needs the system ranges: %v\nIt is safe to repeat. 'leasekeeper status' shows what is down", err)
}

// read returns the list of nodes and the stored version. With an error they are the cached list and the oldest version.
func (s *Service) read(ctx context.Context) (*membership.View, version.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := s.members.RefreshNodes(ctx); err != nil {
		return s.members.View(), version.Oldest, err
	}
	stored, err := s.members.ClusterVersion(ctx)
	return s.members.View(), max(stored, version.Oldest), err
}

func (s *Service) store(ctx context.Context, view *membership.View) (unchanged bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return s.members.StoreClusterVersion(ctx, view, version.Latest)
}

// advanceAll takes every node to at least the given stage, and returns their answers in order of ID.
// A node that has been replaced is left out, since its address may now be its successor's.
func (s *Service) advanceAll(ctx context.Context, view *membership.View, to version.Stage) []answer {
	nodes := slices.DeleteFunc(slices.Clone(view.Nodes), membership.Node.Gone)
	answers := make([]answer, len(nodes))
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i, node := range nodes {
		asking.Go(func() error {
			var err error
			if answers[i], err = s.advance(ctx, node, to); err != nil {
				answers[i] = answer{node: node, silence: status.Convert(err).Message()}
			}
			return nil
		})
	}
	_ = asking.Wait() // Failures are in the answers.
	return answers
}

func (s *Service) advance(ctx context.Context, node membership.Node, to version.Stage) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	peer, err := s.reach(node.ID)
	if err != nil {
		return answer{}, err
	}
	pulse, err := peer.Pulse(ctx, &api.PulseRequest{})
	if err != nil {
		return answer{}, err
	}
	stage, err := peer.Advance(ctx, stageToProto(to))
	return answer{node: node, vitals: pulse.GetVitals(), stage: stage}, err
}
