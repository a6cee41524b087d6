package lab

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
)

const (
	// DefaultPort is the first node's gRPC port.
	DefaultPort = 7001
	// portsPerNode are gRPC, HTTP and control.
	portsPerNode = 3
)

// appendNode gives the next node its number, ports and directory.
func (l *Lab) appendNode(c *Cluster, region string) Node {
	n := nodeAt(c.Port, len(c.Nodes))
	n.Region, n.Dir, n.certs = region, nodeDir(l.dir, n.ID), c.Certs
	if c.Zones > 0 {
		earlier := slices.DeleteFunc(slices.Clone(c.Nodes), func(other Node) bool { return other.Region != region })
		n.Zone = fmt.Sprintf("%s-%d", region, len(earlier)%c.Zones+1)
	}
	c.Nodes = append(c.Nodes, n)
	return n
}

func nodeAt(firstPort, index int) Node {
	addr := func(offset int) string { return "127.0.0.1:" + strconv.Itoa(firstPort+index*portsPerNode+offset) }
	return Node{ID: NodeID(index + 1), Addr: addr(0), HTTP: addr(1), Control: addr(2)}
}

func (n Node) addrs() []string { return []string{n.Addr, n.HTTP, n.Control} }

func checkPortRange(first, nodes int) error {
	if first < 1 || first > math.MaxUint16 || nodes > (math.MaxUint16-first+1)/portsPerNode {
		return fmt.Errorf("%d nodes need %d ports each, which do not fit from port %d to %d", nodes, portsPerNode, first, math.MaxUint16)
	}
	return nil
}

func checkPorts(nodes []Node) error {
	for _, n := range nodes {
		for _, addr := range n.addrs() {
			listener, err := net.Listen("tcp", addr)
			if err != nil {
				return fmt.Errorf("node %d cannot have its port: %w: free it, or make a lab with another --port", n.ID, err)
			}
			if err := listener.Close(); err != nil {
				return err
			}
		}
	}
	return nil
}

// FreePort returns a first port from which the given number of nodes find all their
// ports free. Count the nodes that will be added later too. A node gives up its ports
// whenever it is stopped, so they are reserved until ctx ends: no other call, in this
// process or another, returns any of them.
func FreePort(ctx context.Context, nodes int) (int, error) {
	// Below the ports that the kernel gives to outgoing connections, which could
	// take a dead node's. They start at 32,768 by default, and on some hosts at 16,384.
	const low, span, tries = 10_000, 6000, 1000
	for range tries {
		first := low + rand.IntN(span)
		block := make([]Node, nodes)
		for i := range block {
			block[i] = nodeAt(first, i)
		}
		release, err := reserve(block)
		if err == nil && checkPorts(block) == nil {
			// AfterFunc would drop release if ctx can never end, and the garbage
			// collector would then close the sockets.
			go func() {
				<-ctx.Done()
				release()
			}()
			return first, nil
		}
		release()
	}
	return 0, errors.New("found no block of free ports on loopback")
}

// reserve binds the UDP ports of the same numbers. That is a lock which all
// processes see, and it leaves the TCP ports free.
func reserve(nodes []Node) (release func(), err error) {
	var held []net.PacketConn
	release = func() {
		for _, conn := range held {
			conn.Close()
		}
	}
	for _, n := range nodes {
		for _, addr := range n.addrs() {
			conn, err := net.ListenPacket("udp", addr)
			if err != nil {
				return release, err
			}
			held = append(held, conn)
		}
	}
	return release, nil
}
