package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"
)

// InForce is what a node answers on its control port once it has read its faults.
const InForce = "in force"

// Inject sets a fault, and returns once every running node has it in force. But
// for a kill or a power loss it lasts until Heal, through any restarts.
func (l *Lab) Inject(ctx context.Context, f Fault) error {
	return l.change(func(c *Cluster) error {
		if err := f.check(c); err != nil {
			return err
		}
		switch f.Kind {
		case Kill:
			return kill(ctx, c.pick(f.Nodes))
		case PowerLoss:
			return l.cutPower(ctx, c, f)
		case HalfOpen:
			f.Since = time.Now()
		}
		c.Faults = append(c.Faults, f)
		switch f.Kind {
		case Pause:
			if err := l.save(c); err != nil {
				return err
			}
		case Freeze, FreezeMachine:
			// The clock stops first, and Heal starts it last, so it misses all of the pause.
			if err := l.publish(ctx, c); err != nil {
				return err
			}
		default:
			return l.publish(ctx, c)
		}
		return each(c.pick(f.Nodes), func(n Node) error {
			if err := n.signal(syscall.SIGSTOP); err != nil {
				return err
			}
			return n.await(ctx, Paused, Dead)
		})
	})
}

// cutPower has each running victim drop its unsynced writes and die. A paused one
// cannot, and is only killed. Each loses its reboot marker, even if it was dead already.
func (l *Lab) cutPower(ctx context.Context, c *Cluster, f Fault) error {
	dark := *c
	dark.Faults = append(slices.Clone(c.Faults), f)
	return errors.Join(l.publish(ctx, &dark), powerOff(ctx, c.pick(f.Nodes)), l.save(c))
}

// Heal ends every fault but a kill. It also resumes nodes paused from outside.
func (l *Lab) Heal(ctx context.Context) error { return l.HealOnly(ctx, "") }

// HealOnly ends the faults of one kind on the given nodes, and leaves the others in
// force. An empty kind means every kind, and no nodes means every node.
func (l *Lab) HealOnly(ctx context.Context, kind Kind, nodes ...NodeID) error {
	return l.change(func(c *Cluster) error {
		if len(nodes) == 0 {
			nodes = c.IDs()
		}
		if err := c.heal(kind, nodes); err != nil {
			return err
		}
		// A node reads the file as soon as it wakes, so the file is saved first.
		if err := l.save(c); err != nil {
			return err
		}
		err := each(c.pick(nodes), func(n Node) error {
			if c.Conditions(n.ID).Paused || kind != "" && !kind.stopsProcess() {
				return nil
			}
			return n.signal(syscall.SIGCONT)
		})
		if err != nil {
			return err
		}
		return l.publish(ctx, c)
	})
}

// heal takes nodes out of the faults of a kind, or of every kind if it is empty.
func (c *Cluster) heal(kind Kind, nodes []NodeID) error {
	switch {
	case kind == Kill || kind == PowerLoss:
		return fmt.Errorf("%s is not healed: start the node with \"lab start\"", kind)
	case kind != "" && !slices.Contains(lastingKinds, kind):
		return fmt.Errorf("no fault is called %q: the kinds to heal are %v", kind, lastingKinds)
	}
	for _, id := range nodes {
		if _, err := c.Node(id); err != nil {
			return err
		}
	}
	for i, f := range c.Faults {
		if kind == "" || f.Kind == kind {
			c.Faults[i].Nodes = slices.DeleteFunc(f.Nodes, func(id NodeID) bool { return slices.Contains(nodes, id) })
		}
	}
	c.Faults = slices.DeleteFunc(c.Faults, func(f Fault) bool { return len(f.Nodes) == 0 })
	return nil
}

// publish saves c and has every node put it in force.
func (l *Lab) publish(ctx context.Context, c *Cluster) error {
	if err := l.save(c); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	return each(c.Nodes, func(n Node) error { return n.reload(ctx) })
}

// reload has a node read cluster.json again. The connection itself is the
// request, so a paused node finds it waiting when it resumes.
func (n Node) reload(ctx context.Context) error {
	return poll(ctx, pollEvery, func() (string, error) {
		_, state, err := n.Process()
		if err != nil || state == Dead {
			return "", err
		}
		// The next round notices if the node has died or paused meanwhile.
		const patience = 500 * time.Millisecond
		conn, err := net.DialTimeout("tcp", n.Control, patience)
		var answer []byte
		if err == nil {
			defer conn.Close()
			if state == Paused {
				return "", nil
			}
			_ = conn.SetDeadline(time.Now().Add(patience)) // It fails only on a closed connection.
			answer, err = io.ReadAll(conn)
		}
		switch {
		case string(answer) == InForce:
			return "", nil
		case len(answer) > 0:
			return "", fmt.Errorf("node %d cannot read its faults: %s", n.ID, answer)
		default:
			return fmt.Sprintf("node %d has not confirmed its faults (%v)", n.ID, err), nil
		}
	})
}
