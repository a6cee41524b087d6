package formation

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

// Probe asks who is at addr now. It calls as a stranger, and so changes nothing there.
func (n *Node) Probe(ctx context.Context, addr string) (*peerpb.HelloResponse, error) {
	return n.probe(ctx, addr, helloTimeout, &peerpb.HelloRequest{})
}

func (n *Node) probe(ctx context.Context, addr string, timeout time.Duration, req *peerpb.HelloRequest) (*peerpb.HelloResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return peerpb.NewFormationClient(n.cfg.Afresh(addr)).Hello(ctx, req)
}

// Runs reports whether a process other than this one answers at addr as that node.
func (n *Node) Runs(ctx context.Context, cluster string, node uint32, addr string) bool {
	if addr == "" {
		return false
	}
	resp, err := n.Probe(ctx, addr)
	return err == nil && resp.Cluster == cluster && resp.Node == node && resp.Instance != n.instance
}

// CheckOwnAddress fails if the node's advertised address reaches another process. No
// answer is no fault, since some networks do not lead a machine back to itself.
func (n *Node) CheckOwnAddress(ctx context.Context) error {
	if resp, err := n.Probe(ctx, n.cfg.Self.Addr); err == nil && resp.Instance != n.instance {
		return takenError(n.cfg.Self.Addr, resp)
	}
	return nil
}

// Screen returns the gRPC status that refuses an applicant, or nil. An applicant is
// about to succeed whichever node had its address, and the node that it names, whose
// address is formerAddr. So a member looks for itself that neither is running.
// AlreadyExists is final, and any other refusal is worth another try.
func (n *Node) Screen(ctx context.Context, req *peerpb.JoinRequest, formerAddr string) error {
	addr := req.Self.GetAddr()
	resp, err := n.Probe(ctx, addr)
	if err != nil {
		return status.Errorf(codes.Unavailable, "the cluster cannot reach this node at its advertised address %s: %s", addr, status.Convert(err).Message())
	}
	if resp.Self.GetDirectory() != req.Self.GetDirectory() {
		return status.Error(codes.AlreadyExists, takenError(addr, resp).Error())
	}
	if self := n.self(); req.Replaces != 0 && (req.Replaces == self.Node || n.Runs(ctx, self.Cluster, req.Replaces, formerAddr)) {
		return status.Error(codes.AlreadyExists, CopyError(req.Replaces, formerAddr).Error())
	}
	return nil
}

func (n *Node) self() Member {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.member
}

func takenError(addr string, resp *peerpb.HelloResponse) error {
	holder := "another running node"
	if resp.Node != 0 {
		holder = fmt.Sprintf("node %d of cluster %s, which is running", resp.Node, resp.Cluster)
	}
	return fmt.Errorf("its advertised address %s already belongs to %s: give --advertise an address that reaches this process", addr, holder)
}

// CopyError is the refusal of a directory whose node is running from another.
func CopyError(node uint32, addr string) error {
	return fmt.Errorf("node %d is already running at %s, so this directory is an old copy of it. Its data was not changed: "+
		"start on an empty directory to add a node, or restore a backup to make a second cluster", node, addr)
}
