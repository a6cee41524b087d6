package node

import (
	"context"
	"errors"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

// contact is an address at which another member may be found.
type contact struct {
	addr string
	// node is who must be there, or zero for any member. The list of a cluster that was recovered
	// from copies has addresses that the original may have given to other nodes.
	node ranges.NodeID
}

// visit first asks who is at the address, so that the two can then check each other as members do. It keeps no connection.
func (m *member) visit(ctx context.Context, c contact, talk func(*peerpb.HelloResponse, peerpb.FormationClient) error) error {
	visit, err := m.transport.Visit(c.addr)
	if err != nil {
		return err
	}
	defer visit.Close()
	hello, err := peerpb.NewFormationClient(visit.AsStranger()).Hello(ctx, &peerpb.HelloRequest{})
	if err != nil {
		return err
	}
	peer := ranges.NodeID(hello.Node)
	if hello.Cluster != m.id.Cluster || peer == 0 || peer == m.id.Node || c.node != 0 && peer != c.node {
		return errors.New("it is not the member of this cluster that was expected")
	}
	return talk(hello, peerpb.NewFormationClient(visit.To(peer)))
}
