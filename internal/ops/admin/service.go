// Package admin answers operators' questions about the whole cluster, at any
// node, by asking every node about its own replicas. A node that gives no
// report is unknown: it never counts as empty, done or safe.
//
// A node registers a Service for its clients and a Local for other nodes.
package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

const (
	// reportTimeout is what a paused or cut-off node adds to an answer.
	reportTimeout = 2 * time.Second
	// changeTimeout is under a command's own limit, so that the cause gets back to it.
	changeTimeout = 5 * time.Second
	// maxAsking lets a silent third of 1,000 nodes time out together.
	maxAsking = 384
)

// Members is the node's *membership.Tracker.
type Members interface {
	View() *membership.View
	RefreshNodes(context.Context) error
	RefreshRules(context.Context) error
	Mark(ctx context.Context, id ranges.NodeID, edit func(*membership.Marks)) (membership.Node, error)
	SetPolicy(context.Context, placement.Policy) error
}

// Config is what a Service needs of its node.
type Config struct {
	Node ranges.NodeID
	// Local answers for this node, also when it is cut off from every other.
	Local   api.AdminLocalServer
	Members Members
	Version *version.Gate
	// Conn returns a link that only the given node will answer.
	Conn        func(ranges.NodeID) (grpc.ClientConnInterface, error)
	NextRangeID func(context.Context) (ranges.ID, error)
}

// Service is the Admin service of a node that belongs to a cluster.
type Service struct {
	api.UnimplementedAdminServer
	cfg Config
}

// New returns a service that keeps no state of its own.
func New(cfg Config) *Service { return &Service{cfg: cfg} }

// Init reports that the cluster exists already.
func (s *Service) Init(stream api.Admin_InitServer) error {
	return stream.SendAndClose(&api.InitResponse{Existed: true, ClusterId: s.cfg.Members.View().Cluster})
}

// Node returns the service of a node, which may be this one.
func (s *Service) Node(id ranges.NodeID) (api.AdminLocalServer, error) {
	if id == s.cfg.Node {
		return s.cfg.Local, nil
	}
	conn, err := s.cfg.Conn(id)
	return remote{client: api.NewAdminLocalClient(conn)}, err
}

// remote lets another node be asked in the same way as this one.
type remote struct {
	api.UnimplementedAdminLocalServer
	client api.AdminLocalClient
}

func (r remote) Pulse(ctx context.Context, req *api.PulseRequest) (*api.PulseResponse, error) {
	return r.client.Pulse(ctx, req)
}

func (r remote) Survey(ctx context.Context, req *api.SurveyRequest) (*api.SurveyResponse, error) {
	return r.client.Survey(ctx, req)
}

func (r remote) Replicas(ctx context.Context, req *api.ReplicasRequest) (*api.ReplicasResponse, error) {
	return r.client.Replicas(ctx, req)
}

func (r remote) SplitHeld(ctx context.Context, req *api.SplitHeldRequest) (*api.SplitResponse, error) {
	return r.client.SplitHeld(ctx, req)
}

func (r remote) TransferHeld(ctx context.Context, req *api.TransferHeldRequest) (*api.TransferResponse, error) {
	return r.client.TransferHeld(ctx, req)
}

// answer is one node's report, or else why there is none.
type answer[Resp any] struct {
	node    membership.Node
	report  *Resp
	silence string
}

// askAll puts one question to every node. The answers are in order of node ID.
func askAll[Req, Resp any](ctx context.Context, s *Service, method func(api.AdminLocalServer, context.Context, *Req) (*Resp, error), req *Req) []answer[Resp] {
	return askAllWithin(ctx, s, reportTimeout, method, req)
}

func askAllWithin[Req, Resp any](ctx context.Context, s *Service, timeout time.Duration, method func(api.AdminLocalServer, context.Context, *Req) (*Resp, error), req *Req) []answer[Resp] {
	nodes := s.cfg.Members.View().Nodes
	answers := make([]answer[Resp], len(nodes))
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i, node := range nodes {
		a := &answers[i]
		a.node = node
		if node.Gone() {
			a.silence = fmt.Sprintf("it lost its disk, and came back as node %d", node.ReplacedBy)
			continue
		}
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			to, err := s.Node(node.ID)
			if err == nil {
				a.report, err = method(to, ctx, req)
			}
			if err != nil {
				a.report, a.silence = nil, whySilent(err, timeout)
			}
			return nil
		})
	}
	_ = asking.Wait() // Failures are in the answers.
	return answers
}

func whySilent(err error, waited time.Duration) string {
	if status.Code(err) == codes.DeadlineExceeded || errors.Is(err, context.DeadlineExceeded) {
		return fmt.Sprintf("silent for %v", waited)
	}
	return status.Convert(err).Message()
}

// silentNodes leaves out nodes that are gone, since they serve nothing.
func silentNodes[Resp any](answers []answer[Resp]) (silent []*api.SilentNode) {
	for _, a := range answers {
		if a.report == nil && !a.node.Gone() {
			silent = append(silent, &api.SilentNode{NodeId: uint32(a.node.ID), Error: a.silence})
		}
	}
	return silent
}

// refusef is for a request that this node understood and the cluster cannot
// carry out. codes.Unavailable would send the caller to another node in vain.
func refusef(format string, args ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, args...)
}

func needsSystemRanges(doing string, err error) error {
	return refusef("%s needs the system ranges: %v\nIt is safe to repeat. 'leasekeeper status' shows what is down", doing, err)
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
