package hooks

import (
	"context"
	"net"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// ConnectFrom returns a client.Options.Connect that puts a client in one of a lab's regions.
// Connecting takes a round trip, and so does every answer. Faults do not reach these connections.
func ConnectFrom(c *lab.Cluster, region string) func(ctx context.Context, addr string) (net.Conn, error) {
	roundTrips := map[string]time.Duration{}
	for _, n := range c.Nodes {
		roundTrips[n.Addr] = 2 * c.RTT.OneWay(region, n.Region)
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		roundTrip := roundTrips[addr]
		select {
		case <-time.After(roundTrip):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil || roundTrip == 0 {
			return conn, err
		}
		return distant{conn, newFlight(conn.Read, func() time.Duration { return roundTrip })}, nil
	}
}

// distant takes the whole round trip on its way in, since a node does not know where a client is.
type distant struct {
	net.Conn
	in *flight
}

func (d distant) Read(p []byte) (int, error) { return d.in.read(p) }

func (d distant) Close() error {
	d.in.close()
	return d.Conn.Close()
}
