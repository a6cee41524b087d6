// Package security serves the commands that span every node's guard: it revokes certificates,
// and gathers the audit log and the busiest callers.
package security

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/ops/audit"
	"tallybrook.example/leasekeeper/internal/ops/traffic"
)

const (
	// askWithin is how long a node has to answer from memory, and readWithin from its disk.
	askWithin, readWithin = 1500 * time.Millisecond, 5 * time.Second
	// A page of the audit log has from minPage to maxPage records, and fewer the more nodes must each send one.
	minPage, maxPage, recordsAtOnce = 200, 5000, 200_000
	// maxTop is how many callers and groups each node reports.
	defaultTop, maxTop = 10, 100
)

// Config connects a Service to its node.
type Config struct {
	Node  ranges.NodeID
	Local *Local
	// Nodes returns the cluster's nodes, as far as this one knows. It must not wait.
	Nodes func() []membership.Node
	Conn  func(ranges.NodeID) (grpc.ClientConnInterface, error)
	Do    system.Do
	Pace  system.Pace
	// OnCurrent is called again and again while the node is informed, and its disk has the list.
	OnCurrent func()
}

// Service implements api.SecurityServer.
type Service struct {
	api.UnimplementedSecurityServer
	cfg Config
}

// New returns a node's service. The node must run its Follow and CopyRecords.
func New(cfg Config) *Service { return &Service{cfg: cfg} }

// members returns the nodes that may be running.
func (s *Service) members() []membership.Node {
	nodes := slices.DeleteFunc(slices.Clone(s.cfg.Nodes()), func(n membership.Node) bool { return n.ID != s.cfg.Node && (n.Lost || n.Gone()) })
	if !slices.ContainsFunc(nodes, func(n membership.Node) bool { return n.ID == s.cfg.Node }) {
		nodes = append(nodes, membership.Node{ID: s.cfg.Node})
	}
	return nodes
}

// question is one call of SecurityLocal, as made to this node and to another.
type question[Req, Resp any] struct {
	self func(*Local, context.Context, Req) (Resp, error)
	peer func(api.SecurityLocalClient, context.Context, Req, ...grpc.CallOption) (Resp, error)
	wait time.Duration
}

var (
	shareRevoked = question[*api.RevokedKeys, *api.ShareRevokedResponse]{(*Local).ShareRevoked, api.SecurityLocalClient.ShareRevoked, askWithin}
	keepCopies   = question[*api.AuditPage, *api.KeepCopiesResponse]{(*Local).KeepCopies, api.SecurityLocalClient.KeepCopies, askWithin}
	readAudit    = question[*api.AuditRequest, *api.AuditPage]{(*Local).Audit, api.SecurityLocalClient.Audit, readWithin}
	readTop      = question[*api.TopRequest, *api.TopResponse]{(*Local).Top, api.SecurityLocalClient.Top, askWithin}
)

func (q question[Req, Resp]) ask(ctx context.Context, s *Service, node ranges.NodeID, req Req) (none Resp, _ error) {
	ctx, cancel := context.WithTimeout(ctx, q.wait)
	defer cancel()
	if node == s.cfg.Node {
		return q.self(s.cfg.Local, ctx, req)
	}
	conn, err := s.cfg.Conn(node)
	if err != nil {
		return none, err
	}
	return q.peer(api.NewSecurityLocalClient(conn), ctx, req)
}

// askAll asks the nodes at once, passes take their answers one at a time, and returns those that gave none.
func (q question[Req, Resp]) askAll(ctx context.Context, s *Service, nodes []membership.Node, req Req, take func(membership.Node, Resp)) (silent []*api.UnreachedNode) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			resp, err := q.ask(ctx, s, node.ID, req)
			mu.Lock()
			defer mu.Unlock()
			why := status.Convert(err).Message()
			if status.Code(err) == codes.Unimplemented {
				why = "it is starting"
			}
			if err == nil {
				take(node, resp)
			} else if !node.Decommissioning { // Such a node stays on the list after it has been switched off.
				silent = append(silent, &api.UnreachedNode{Id: uint32(node.ID), Addr: node.Addr, Error: why})
			}
		})
	}
	asking.Wait()
	slices.SortFunc(silent, func(a, b *api.UnreachedNode) int { return cmp.Compare(a.Id, b.Id) })
	return silent
}

// Audit merges a page of every node's log.
func (s *Service) Audit(ctx context.Context, req *api.AuditRequest) (*api.AuditPage, error) {
	nodes, page := s.members(), &api.AuditPage{}
	req.Limit = min(cmp.Or(req.Limit, maxPage), maxPage, uint32(max(recordsAtOnce/len(nodes), minPage)))
	page.Silent = readAudit.askAll(ctx, s, nodes, req, func(_ membership.Node, part *api.AuditPage) {
		page.Records, page.More = append(page.Records, part.Records...), page.More || part.More
		audit.Trim(page, int(req.Limit))
	})
	return page, nil
}

// Top adds up what each node has seen. A request counts on the node that its caller sent it to.
func (s *Service) Top(ctx context.Context, req *api.TopRequest) (*api.TopResponse, error) {
	callers, groups := traffic.Tally{}, traffic.Tally{}
	silent := readTop.askAll(ctx, s, s.members(), &api.TopRequest{Limit: maxTop}, func(_ membership.Node, part *api.TopResponse) {
		callers.Merge(part.Callers)
		groups.Merge(part.Groups)
	})
	limit := int(min(cmp.Or(req.Limit, defaultTop), maxTop))
	return &api.TopResponse{Callers: callers.Busiest(limit), Groups: groups.Busiest(limit), Silent: silent}, nil
}
