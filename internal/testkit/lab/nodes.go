package lab

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// dyingGrace is how long Start and Up wait for a process that was killed from outside
// a moment before.
const dyingGrace = 2 * time.Second

// Start starts a dead node on whatever its directory holds. It returns once the
// process is up, without waiting for a majority.
func (l *Lab) Start(ctx context.Context, id NodeID) error {
	return l.changeNode(id, func(c *Cluster, n Node) error {
		grace, cancel := context.WithTimeout(ctx, dyingGrace)
		defer cancel()
		if n.await(grace, Dead) != nil {
			return fmt.Errorf("node %d is already running: stop or kill it first", id)
		}
		return l.start(ctx, c, []Node{n})
	})
}

// SetProgram gives the absolute path of the program that some nodes run from their next
// start. An empty path stands for the lab's own.
func (l *Lab) SetProgram(path string, ids ...NodeID) error {
	return l.change(func(c *Cluster) error {
		if c.Programs == nil {
			c.Programs = map[NodeID]string{}
		}
		for _, id := range ids {
			c.Programs[id] = path
		}
		return l.save(c)
	})
}

// Add adds a node to a region, and returns once its process is up.
func (l *Lab) Add(ctx context.Context, region string) (added Node, err error) {
	if err := checkRegion(region); err != nil {
		return Node{}, err
	}
	err = l.change(func(c *Cluster) error {
		if err := l.start(ctx, c, []Node{l.appendNode(c, region)}); err != nil {
			return err
		}
		added = c.Nodes[len(c.Nodes)-1]
		return nil
	})
	return added, err
}

// start starts dead nodes and saves c. If one fails, it leaves none running.
func (l *Lab) start(ctx context.Context, c *Cluster, nodes []Node) (err error) {
	// The kernel frees a dead process's lock a moment before its ports. A child that is
	// being forked also holds, until it execs, any port that its parent was probing.
	for began := time.Now(); ; time.Sleep(pollEvery) {
		if err := checkPorts(nodes); err == nil {
			break
		} else if time.Since(began) > dyingGrace {
			return err
		}
	}
	// A node reads the file at its start, and its peers must know a new node's
	// region before it dials them.
	if err := l.publish(ctx, c); err != nil {
		return err
	}
	var children []child
	defer func() {
		if err != nil {
			for _, ch := range children {
				ch.kill()
			}
		}
	}()
	for _, n := range nodes {
		ch, err := l.spawn(c, n)
		if err != nil {
			return err
		}
		children = append(children, ch)
		c.Nodes[n.ID-1].PID = ch.PID
	}
	if err := l.save(c); err != nil {
		return err
	}
	return each(children, func(ch child) error { return ch.awaitUp(ctx) })
}

// Stop sends a node SIGTERM, and waits while it hands over its leases and exits.
func (l *Lab) Stop(ctx context.Context, id NodeID) error {
	var node Node
	err := l.changeNode(id, func(_ *Cluster, n Node) error {
		if _, state, _ := n.Process(); state == Paused {
			return fmt.Errorf("node %d is paused, and cannot hand over its leases: heal or kill it", id)
		}
		node = n
		return n.signal(syscall.SIGTERM)
	})
	if err != nil {
		return err
	}
	// Unlocked, so that faults can be set during the handover.
	return node.await(ctx, Dead)
}

// Wipe kills a node and empties its directory, as a new disk would be.
func (l *Lab) Wipe(ctx context.Context, id NodeID) error {
	return l.changeNode(id, func(_ *Cluster, n Node) error {
		if err := kill(ctx, []Node{n}); err != nil {
			return err
		}
		if err := os.RemoveAll(n.Dir); err != nil {
			return err
		}
		return os.Mkdir(n.Dir, 0o700)
	})
}

// Down kills every node, and keeps their data. A handover would have nobody to
// hand to, and what a node has acknowledged is on its disk already.
func (l *Lab) Down(ctx context.Context) error {
	return l.change(func(c *Cluster) error { return kill(ctx, c.Nodes) })
}

func kill(ctx context.Context, nodes []Node) error {
	return each(nodes, func(n Node) error {
		if err := n.signal(syscall.SIGKILL); err != nil {
			return err
		}
		return n.await(ctx, Dead)
	})
}

// powerOff kills nodes, and empties their machines' memory.
func powerOff(ctx context.Context, nodes []Node) error {
	if err := kill(ctx, nodes); err != nil {
		return err
	}
	return each(nodes, func(n Node) error { return os.RemoveAll(n.RuntimeDir()) })
}

// pick returns the nodes with the given numbers.
func (c *Cluster) pick(ids []NodeID) []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n Node) bool { return !slices.Contains(ids, n.ID) })
}

// each runs do on all items at once. Nodes tend to fail for one reason, so it
// returns the first item's error alone.
func each[T Node | child](items []T, do func(T) error) error {
	errs := make([]error, len(items))
	var all sync.WaitGroup
	for i, item := range items {
		all.Go(func() { errs[i] = do(item) })
	}
	all.Wait()
	return cmp.Or(errs...)
}
