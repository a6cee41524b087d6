package lab

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Kind is a way to fail.
type Kind string

// The kinds of fault.
const (
	Kill      Kind = "kill"       // SIGKILL
	PowerLoss Kind = "power-loss" // die, and lose the reboot marker and what was written and not synced
	Pause     Kind = "pause"      // SIGSTOP
	Freeze    Kind = "freeze"     // stop the monotonic clock, and SIGSTOP
	Isolate   Kind = "isolate"    // drop all traffic between Nodes and the other nodes
	Cut       Kind = "cut"        // drop what Nodes send to To
	Delay     Kind = "delay"      // add By to what Nodes send to the other nodes
	SlowLink  Kind = "slow-link"  // limit what each of Nodes receives to Rate
	StallDisk Kind = "stall-disk" // block reads, writes and syncs
	SlowDisk  Kind = "slow-disk"  // add By to each sync, and limit writes to Rate if it is set
	FullDisk  Kind = "full-disk"  // fail writes with ENOSPC, and report no free space
	LowDisk   Kind = "low-disk"   // report no free space, and let writes succeed
	Skew      Kind = "skew"       // add By to the wall clock
	// HalfOpen makes the connections that Nodes now have with other nodes take bytes and deliver
	// none, as a proxy that has lost its state does. New connections work.
	HalfOpen Kind = "half-open"
	// Throttle lets Nodes run for only By of each Every, as a limit on CPU does.
	Throttle Kind = "throttle"
	// FreezeMachine stops both clocks, and sends SIGSTOP. The wall clock then stays
	// behind by the length of the freeze until the node's next start.
	FreezeMachine Kind = "freeze-machine"
)

// lastingKinds are those that hold until they are healed.
var lastingKinds = []Kind{Pause, Freeze, FreezeMachine, Isolate, Cut, Delay, SlowLink, StallDisk, SlowDisk, FullDisk, LowDisk, Skew, HalfOpen, Throttle}

// stopsProcess reports whether a fault of this kind sends SIGSTOP.
func (k Kind) stopsProcess() bool { return k == Pause || k == Freeze || k == FreezeMachine }

// Fault is one failure of some nodes. Where two faults of a kind set the same
// amount, the later one counts.
type Fault struct {
	Kind  Kind          `json:"kind"`
	Nodes []NodeID      `json:"nodes"`
	To    []NodeID      `json:"to,omitempty"`
	By    time.Duration `json:"by_ns,omitempty"`
	// Rate is in bytes a second.
	Rate  int64         `json:"rate,omitempty"`
	Every time.Duration `json:"every_ns,omitempty"`
	// Since is when a half-open fault was set. Inject fills it in.
	Since time.Time `json:"since,omitzero"`
}

func (f Fault) hits(id NodeID) bool { return slices.Contains(f.Nodes, id) }

func (f Fault) String() string {
	text := fmt.Sprintf("%s %v", f.Kind, f.Nodes)
	switch f.Kind {
	case Cut:
		return fmt.Sprintf("%s to %v", text, f.To)
	case Delay, SlowDisk, Skew:
		return fmt.Sprintf("%s by %v", text, f.By)
	case Throttle:
		return fmt.Sprintf("%s to %v of every %v", text, f.By, f.Every)
	case SlowLink:
		return fmt.Sprintf("%s to %d B/s", text, f.Rate)
	default:
		return text
	}
}

func (f Fault) check(c *Cluster) error {
	if len(f.Nodes) == 0 {
		return errors.New("the fault names no node")
	}
	for _, id := range slices.Concat(f.Nodes, f.To) {
		if _, err := c.Node(id); err != nil {
			return err
		}
	}
	for _, id := range f.Nodes {
		if now := c.Conditions(id); f.Kind == Throttle && now.Paused || f.Kind.stopsProcess() && now.StopFor > 0 {
			return fmt.Errorf("node %d cannot be both throttled and stopped, since the throttle would resume it: heal it first", id)
		}
	}
	switch f.Kind {
	case Throttle:
		if f.By <= 0 || f.Every <= f.By {
			return fmt.Errorf("a throttled node must run for part of each period, not for %v of %v", f.By, f.Every)
		}
	case HalfOpen, Kill, PowerLoss, Pause, Freeze, FreezeMachine, Isolate, StallDisk, FullDisk, LowDisk, Skew:
	case Cut:
		if len(f.To) == 0 || slices.ContainsFunc(f.To, f.hits) {
			return errors.New("a cut must go to other nodes than it comes from")
		}
	case Delay, SlowDisk:
		if f.By < 0 {
			return fmt.Errorf("a delay of %v is negative", f.By)
		}
	case SlowLink:
		if f.Rate <= 0 {
			return errors.New("a link's rate must be above zero: to stop it, use isolate or cut")
		}
	default:
		return fmt.Errorf("no fault is called %q", f.Kind)
	}
	return nil
}

// Conditions are what the faults do to one node, its links apart.
type Conditions struct {
	Paused, MonoStopped, WallStopped          bool
	DiskStalled, DiskFull, DiskLow, PowerLost bool
	SyncDelay, Skew                           time.Duration
	// InboundRate is in bytes a second, over all links. Zero is no limit.
	InboundRate int64
	// DiskRate is the same for writes to all files.
	DiskRate int64
	// A throttled process runs and stops by turns. StopFor is zero for any other.
	RunFor, StopFor time.Duration
}

// Conditions returns what the faults do to a node.
func (c *Cluster) Conditions(id NodeID) Conditions {
	var out Conditions
	for _, f := range c.Faults {
		if !f.hits(id) {
			continue
		}
		switch f.Kind {
		case Pause:
			out.Paused = true
		case Freeze:
			out.Paused, out.MonoStopped = true, true
		case FreezeMachine:
			out.Paused, out.MonoStopped, out.WallStopped = true, true, true
		case PowerLoss:
			out.PowerLost, out.DiskStalled = true, true
		case StallDisk:
			out.DiskStalled = true
		case LowDisk:
			out.DiskLow = true
		case FullDisk:
			out.DiskFull = true
		case SlowDisk:
			out.SyncDelay, out.DiskRate = f.By, f.Rate
		case Throttle:
			out.RunFor, out.StopFor = f.By, f.Every-f.By
		case Skew:
			out.Skew = f.By
		case SlowLink:
			out.InboundRate = f.Rate
		}
	}
	return out
}

// Link is one direction between two nodes.
type Link struct {
	Drop  bool
	Delay time.Duration
	// DeadBefore drops what is sent on connections that are older than that.
	DeadBefore time.Time
}

// Link returns what distance and faults do to what one node sends to another.
func (c *Cluster) Link(from, to Node) Link {
	var (
		link  Link
		extra time.Duration
	)
	for _, f := range c.Faults {
		switch {
		case f.Kind == Isolate && f.hits(from.ID) != f.hits(to.ID),
			f.Kind == Cut && f.hits(from.ID) && slices.Contains(f.To, to.ID):
			link.Drop = true
		case f.Kind == HalfOpen && (f.hits(from.ID) || f.hits(to.ID)):
			link.DeadBefore = f.Since
		case f.Kind == Delay && f.hits(from.ID) && !f.hits(to.ID):
			extra = f.By
		}
	}
	link.Delay = c.RTT.OneWay(from.Region, to.Region) + extra
	return link
}

// Disabled reports whether a fault keeps the node from serving. Such a node may
// still list leases until they run out.
func (c *Cluster) Disabled(id NodeID) bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool {
		return f.hits(id) && (f.Kind.stopsProcess() || f.Kind == Isolate || f.Kind == StallDisk)
	})
}
