package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// maxCalling lets a silent third of 1,000 nodes time out together.
const maxCalling = 384

// reconnectWithin outlasts a connection's pause between two attempts.
const reconnectWithin = 2 * time.Second

// Options says how to reach a cluster, and what the operator has given up on.
type Options struct {
	// Addrs are where to start. The other nodes are found from their answers.
	Addrs []string
	Dial  func(addr string) (api.RecoveryClient, error)
	// Timeout bounds each call that copies no data.
	Timeout time.Duration
	// Lost are the nodes that will never return.
	Lost []ranges.NodeID
	// CreateEmpty lets users' keys that have no copy at all become an empty range.
	CreateEmpty bool
	// AbandonOldFiles gives up the files of nodes that have waited for a new ID, and no longer answer.
	AbandonOldFiles bool
	// Announce, if set, is shown the plan before each round of Run. A rebuilt range no longer shows what it may
	// have lost, so a run that follows an interrupted one cannot say.
	Announce func(*Plan)
}

// Host is a process that answered, with or without a node ID.
type Host struct {
	Addr string
	*api.ListCopiesResponse
}

// Node is zero while the host waits for an ID.
func (h *Host) Node() ranges.NodeID { return ranges.NodeID(h.GetNodeId()) }

// Census is what all the hosts of one cluster reported.
type Census struct {
	// View has the latest that any host knows of each node.
	View *membership.View
	// Hosts is in order of node ID.
	Hosts []*Host
	// Silences says why nothing of this cluster answered at an address.
	Silences map[string]string
	// Occupied has the addresses at which a process accepted a connection, and did not list its copies.
	Occupied []string
	// answered has the address of every host, under each of its names.
	answered []string
	// Taken is by this machine's clock, and follows the last answer.
	Taken time.Time
}

// host returns the one that runs as the given node, or nil.
func (c *Census) host(id ranges.NodeID) *Host {
	i, found := slices.BinarySearchFunc(c.Hosts, id, func(h *Host, id ranges.NodeID) int { return cmp.Compare(h.Node(), id) })
	if !found || id == 0 {
		return nil
	}
	return c.Hosts[i]
}

// barred reports whether a recovery has given the node up, so that it can never return as itself.
func (c *Census) barred(id ranges.NodeID) bool {
	return slices.ContainsFunc(c.Hosts, func(h *Host) bool { return slices.Contains(h.GetBarred(), uint32(id)) })
}

// members returns the hosts that have a node ID.
func (c *Census) members() []*Host {
	return slices.DeleteFunc(slices.Clone(c.Hosts), func(h *Host) bool { return h.Node() == 0 })
}

// TakeCensus asks every node that the first addresses lead to.
func TakeCensus(ctx context.Context, opts Options) (*Census, error) {
	c, asked := &Census{Silences: map[string]string{}}, map[string]bool{}
	for addrs, first := slices.Clone(opts.Addrs), true; ; first = false {
		addrs = slices.DeleteFunc(addrs, func(addr string) bool {
			skip := addr == "" || asked[addr]
			asked[addr] = true
			return skip
		})
		if len(addrs) == 0 {
			break
		}
		for _, answer := range askAll(ctx, opts, addrs) {
			if err := c.add(answer, first); err != nil {
				return nil, err
			}
		}
		if c.View == nil {
			return nil, fmt.Errorf("no node of a cluster answered at %s: %s\nName a surviving node with --addr", addrs[0], c.Silences[addrs[0]])
		}
		addrs = nil
		for _, node := range c.View.Nodes {
			addrs = append(addrs, node.Addr)
		}
		// With the liveness range down, a node that was away has no record of those that joined meanwhile.
		for _, h := range c.Hosts {
			addrs = slices.AppendSeq(append(addrs, h.GetCallers()...), maps.Values(h.GetApplicants()))
		}
	}
	c.Taken = time.Now()
	slices.SortStableFunc(c.Hosts, func(a, b *Host) int { return cmp.Compare(a.Node(), b.Node()) })
	// A node can be reached under several names.
	c.Hosts = slices.CompactFunc(c.Hosts, func(a, b *Host) bool { return a.Node() != 0 && a.Node() == b.Node() })
	return c, context.Cause(ctx)
}

type answer struct {
	host *Host
	// silence is empty if the host answered.
	silence string
	// occupied means that a process is there, and busy that it took the call and may yet answer.
	occupied, busy bool
	// unreached means that the call had no connection.
	unreached bool
}

func askAll(ctx context.Context, opts Options, addrs []string) []answer {
	answers := make([]answer, len(addrs))
	var asking errgroup.Group
	asking.SetLimit(maxCalling)
	for i, addr := range addrs {
		asking.Go(func() error {
			// A node that has just started first loads its files, and then listens for callers. Each gets a timeout.
			if answers[i] = askWhileBusy(ctx, opts, addr); answers[i].busy {
				answers[i] = askWhileBusy(ctx, opts, addr)
			}
			return nil
		})
	}
	_ = asking.Wait() // Failures are in the answers.
	return answers
}

func askWhileBusy(ctx context.Context, opts Options, addr string) answer {
	ctx, cancel := context.WithTimeout(ctx, opts.Timeout)
	defer cancel()
	a := ask(ctx, opts, addr)
	for a.busy && system.Pause(ctx, lookEvery) {
		a = ask(ctx, opts, addr)
		// A call that the timeout cuts short at its start shows nothing new.
		if a.silence != "" && ctx.Err() != nil {
			a.occupied, a.busy = true, true
		}
	}
	return a
}

// ask makes sure that a node which is only slow does not pass for dead, since its writes would be given up.
func ask(ctx context.Context, opts Options, addr string) answer {
	a := list(ctx, opts, addr)
	if !a.unreached {
		return a
	}
	ctx = context.WithoutCancel(ctx) // The call may have used all its time.
	if !rpc.Accepts(ctx, addr) {
		return a
	}
	// It may have woken since, and calls repeat the last failure until the next attempt to connect.
	ctx, cancel := context.WithTimeout(ctx, reconnectWithin)
	defer cancel()
	if again := list(ctx, opts, addr, grpc.WaitForReady(true)); !again.unreached {
		return again
	}
	a.silence, a.occupied = "it accepts connections and answers no call, as a paused process does: "+a.silence, true
	return a
}

func list(ctx context.Context, opts Options, addr string, how ...grpc.CallOption) answer {
	a := answer{host: &Host{Addr: addr}}
	var reached peer.Peer
	node, err := opts.Dial(addr)
	if err == nil {
		a.host.ListCopiesResponse, err = node.ListCopies(ctx, &api.ListCopiesRequest{}, append(how, grpc.Peer(&reached))...)
	}
	if err != nil {
		a.silence = cmp.Or(status.Convert(err).Message(), err.Error())
		a.occupied = reached.Addr != nil
		if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded {
			a.busy, a.unreached = a.occupied, !a.occupied
		}
	}
	return a
}

// add takes in one answer. given means that the operator named its address.
func (c *Census) add(a answer, given bool) error {
	h := a.host
	switch {
	case a.silence != "":
		if c.Silences[h.Addr] = a.silence; a.occupied {
			c.Occupied = append(c.Occupied, h.Addr)
		}
		return nil
	case h.GetClusterId() == "":
		c.Silences[h.Addr] = "an empty directory runs there"
		return nil
	case c.View != nil && h.GetClusterId() != c.View.Cluster && given:
		return errors.New("the addresses belong to two clusters: name the nodes of one")
	case c.View != nil && h.GetClusterId() != c.View.Cluster:
		c.Silences[h.Addr] = "a node of another cluster runs there"
		return nil
	}
	view, err := membership.DecodeView(h.GetView())
	if err != nil {
		return fmt.Errorf("the node at %s: %w", h.Addr, err)
	}
	if h.Node() == 0 {
		c.Silences[h.Addr] = "its directory has lost what the node acknowledged, and waits for a new ID"
	}
	c.answered = append(c.answered, h.Addr)
	c.Hosts, c.View = append(c.Hosts, h), cmp.Or(c.View, view).Merge(view)
	return nil
}
