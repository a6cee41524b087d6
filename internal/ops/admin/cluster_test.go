package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

var regions = []string{"east", "central", "west"}

// cluster is real services over gRPC, on stores whose reports a test edits.
// Range 1 is the system range, and range n+2 starts at key(n), but for the first.
// Node n is in regions[(n-1)%3]. Range n is on five nodes from n on, held by the first.
type cluster struct {
	*Service
	view   membership.View
	stores map[ranges.NodeID]*fakeStore
	// systemDown fails all that needs the system ranges.
	systemDown error
}

func key(n int) []byte { return fmt.Appendf(nil, "{%06d}", n) }

func newCluster(t testing.TB, nodes, userRanges int) *cluster {
	c := &cluster{stores: map[ranges.NodeID]*fakeStore{}}
	conns := map[ranges.NodeID]*grpc.ClientConn{}
	for i := range nodes {
		id := ranges.NodeID(i + 1)
		c.view.Nodes = append(c.view.Nodes, membership.Node{ID: id, Region: regions[i%3], Seat: uint32(i / 3), Version: 1})
		c.stores[id] = &fakeStore{}
		listener, server := bufconn.Listen(1<<16), rpc.NewServer(nil)
		api.RegisterAdminLocalServer(server, c.local(id))
		go func() { _ = server.Serve(listener) }()
		conns[id] = must(rpc.Dial("127.0.0.1:1", nil, grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return listener.Dial() })))
		t.Cleanup(func() { _ = conns[id].Close(); server.Stop() })
	}
	c.addRange(&ranges.Descriptor{ID: 1, Space: api.Space_SPACE_SYSTEM})
	for n := range userRanges {
		desc := &ranges.Descriptor{ID: ranges.ID(n + 2), Generation: 2}
		if n > 0 {
			desc.Span.Start = key(n)
		}
		if n < userRanges-1 {
			desc.Span.End = key(n + 1)
		}
		c.addRange(desc)
	}
	c.Service = New(Config{
		Node: 1, Local: c.local(1), Members: c,
		Conn:        func(id ranges.NodeID) (grpc.ClientConnInterface, error) { return conns[id], nil },
		NextRangeID: func(context.Context) (ranges.ID, error) { return 1000, c.systemDown },
	})
	return c
}

func (c *cluster) local(id ranges.NodeID) *Local {
	local := NewLocal(id, c.stores[id], c.View)
	local.OnConfirm = func() error {
		c.stores[id].confirmations++
		return nil
	}
	return local
}

func (c *cluster) addRange(desc *ranges.Descriptor) {
	var followers []stats.FollowerReport
	for i := range placement.Replicas {
		node := c.view.Nodes[(int(desc.ID)-1+i)%len(c.view.Nodes)]
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: node.ID, Region: node.Region})
		followers = append(followers, stats.FollowerReport{Replica: desc.Replicas[i], Healthy: true, CaughtUp: true})
	}
	holder := desc.Replicas[0].Node
	for _, member := range desc.Replicas {
		r := stats.Report{Desc: desc, Holder: holder, Leader: holder, Reason: keeper.Following}
		if member.Node == holder {
			r.Serving, r.Preferred, r.Reason, r.Followers = true, true, keeper.AtHome, followers[1:]
		}
		c.stores[member.Node].reports = append(c.stores[member.Node].reports, r)
	}
}

// report returns a node's report of a range, to edit.
func (c *cluster) report(node ranges.NodeID, id ranges.ID) *stats.Report {
	reports := c.stores[node].reports
	return &reports[slices.IndexFunc(reports, func(r stats.Report) bool { return r.Desc.ID == id })]
}

// stop silences nodes, and has the leaders notice. Nobody takes over their leases.
func (c *cluster) stop(nodes ...ranges.NodeID) {
	for id, s := range c.stores {
		s.stopped = s.stopped || slices.Contains(nodes, id)
		for _, r := range s.reports {
			for i, f := range r.Followers {
				if slices.Contains(nodes, f.Replica.Node) {
					r.Followers[i] = stats.FollowerReport{Replica: f.Replica}
				}
			}
		}
	}
}

// missSplits gives a follower a descriptor from before all later splits.
func (c *cluster) missSplits(node ranges.NodeID, id ranges.ID) {
	r := c.report(node, id)
	stale := *r.Desc
	stale.Generation, stale.Span = 1, keys.Span{Start: stale.Span.Start}
	r.Desc = &stale
	c.stores[node].reports = slices.DeleteFunc(c.stores[node].reports, func(r stats.Report) bool { return r.Desc.ID > id })
}

func (c *cluster) View() *membership.View                            { return &c.view }
func (c *cluster) RefreshNodes(context.Context) error                { return c.systemDown }
func (c *cluster) RefreshRules(context.Context) error                { return c.systemDown }
func (c *cluster) SetPolicy(context.Context, placement.Policy) error { return errors.ErrUnsupported }

func (c *cluster) Mark(_ context.Context, id ranges.NodeID, edit func(*membership.Marks)) (membership.Node, error) {
	edit(&c.view.Nodes[id-1].Marks)
	return c.view.Nodes[id-1], nil
}

type fakeStore struct {
	confirmations     int
	reports           []stats.Report
	stopped, draining bool
	// ailing has what else Status should say.
	ailing stats.Status
	// outcomes answers each Split or Transfer in turn.
	outcomes []error
	traffic  measure.Traffic
	// servesFrom is when a report of one range first shows its lease.
	servesFrom time.Time
	// afterPage, if set, is called once, when a page has been taken.
	afterPage func()
}

func (s *fakeStore) Status() stats.Status {
	status := s.ailing
	status.CaughtUp, status.Draining = true, s.draining
	return status
}

func (s *fakeStore) Leases() (held []stats.Held) {
	for _, r := range s.reports {
		if r.Serving && !s.stopped {
			held = append(held, stats.Held{Desc: r.Desc, Preferred: r.Preferred})
		}
	}
	return held
}

func (s *fakeStore) Traffic(ranges.ID) measure.Traffic { return s.traffic }

func (s *fakeStore) Lookup(space api.Space, key []byte, _ bool) (*ranges.Descriptor, ranges.NodeID) {
	for _, r := range s.reports {
		if r.Desc.Space == space && r.Desc.Span.Contains(key) {
			return r.Desc, r.Holder
		}
	}
	return nil, 0
}

func (s *fakeStore) Reports(done func([]stats.Report)) {
	if s.stopped {
		done(nil)
		return
	}
	done(append([]stats.Report{}, s.reports...))
}

func (s *fakeStore) ReportPage(p stats.Page, done func([]stats.Report)) {
	s.Reports(func(all []stats.Report) {
		all = slices.DeleteFunc(all, func(r stats.Report) bool {
			return r.Desc.Space != p.Space || string(r.Desc.Span.Start) < string(p.From) || !p.Keep(r.Desc)
		})
		if after := s.afterPage; after != nil {
			s.afterPage = nil
			after()
		}
		done(all[:min(len(all), p.Limit)])
	})
}

func (s *fakeStore) Report(id ranges.ID, done func(stats.Report, bool)) {
	if i := slices.IndexFunc(s.reports, func(r stats.Report) bool { return r.Desc.ID == id }); i >= 0 && !s.stopped {
		report := s.reports[i]
		report.Serving = report.Serving && time.Now().After(s.servesFrom)
		done(report, true)
		return
	}
	done(stats.Report{}, false)
}

func (s *fakeStore) Split(id ranges.ID, _ []byte, _ ranges.ID, done func(error)) {
	s.Transfer(id, 0, done)
}

func (s *fakeStore) Transfer(_ ranges.ID, _ ranges.NodeID, done func(error)) {
	outcome := s.outcomes[0]
	s.outcomes = s.outcomes[1:]
	done(outcome)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *fakeStore) Keep(_ ranges.ID, done func(error)) { done(nil) }
