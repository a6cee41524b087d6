package lab

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// Meter is a reading of what a node's process has used since it started.
type Meter struct {
	At                            time.Time
	PID                           int
	CPUSeconds                    float64
	ResidentBytes                 int
	Renewals, Acquisitions, Syncs float64
}

// Usage is what a node used between two readings.
type Usage struct {
	Cores                 float64 `json:"cores"`
	ResidentBytes         int     `json:"resident_bytes"`
	RenewalsPerSecond     float64 `json:"renewals_per_second"`
	AcquisitionsPerSecond float64 `json:"acquisitions_per_second"`
	SyncsPerSecond        float64 `json:"syncs_per_second"`
}

// Plus returns the usage of two nodes together.
func (u Usage) Plus(v Usage) Usage {
	return Usage{
		u.Cores + v.Cores, u.ResidentBytes + v.ResidentBytes,
		u.RenewalsPerSecond + v.RenewalsPerSecond, u.AcquisitionsPerSecond + v.AcquisitionsPerSecond, u.SyncsPerSecond + v.SyncsPerSecond,
	}
}

// Meter reads a running node's counters, and its CPU time and memory as Linux
// accounts them.
func (n Node) Meter(ctx context.Context) (Meter, error) {
	pid, state, err := n.Process()
	if err != nil {
		return Meter{}, err
	} else if state != Running {
		return Meter{}, fmt.Errorf("node %d is %s", n.ID, state)
	}
	stat, err := statOf(pid)
	if err != nil {
		return Meter{}, err
	}
	m := Meter{At: time.Now(), PID: pid, CPUSeconds: stat.CPUTime(), ResidentBytes: stat.ResidentMemory()}
	all, err := n.Metrics(ctx)
	if err != nil {
		return m, err
	}
	for name, sum := range map[string]*float64{
		"leasekeeper_lease_renewal_entries_total": &m.Renewals,
		"leasekeeper_lease_acquisitions_total":    &m.Acquisitions,
		"leasekeeper_disk_syncs_total":            &m.Syncs,
	} {
		if *sum, err = all.Sum(name); err != nil {
			return m, fmt.Errorf("node %d: %w", n.ID, err)
		}
	}
	return m, nil
}

// PeakMemory returns the most bytes that a running node's process has had resident.
func (n Node) PeakMemory() (uint64, error) {
	pid, _, err := n.Process()
	if err != nil {
		return 0, err
	}
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0, fmt.Errorf("node %d is not running: %w", n.ID, err)
	}
	status, err := proc.NewStatus()
	return status.VmHWM, err
}

// Since returns the usage from an earlier reading of the same process to m.
func (m Meter) Since(earlier Meter) (Usage, error) {
	if m.PID != earlier.PID {
		return Usage{}, fmt.Errorf("process %d was replaced by %d between two readings", earlier.PID, m.PID)
	}
	seconds := m.At.Sub(earlier.At).Seconds()
	return Usage{
		Cores:                 (m.CPUSeconds - earlier.CPUSeconds) / seconds,
		ResidentBytes:         m.ResidentBytes,
		RenewalsPerSecond:     (m.Renewals - earlier.Renewals) / seconds,
		AcquisitionsPerSecond: (m.Acquisitions - earlier.Acquisitions) / seconds,
		SyncsPerSecond:        (m.Syncs - earlier.Syncs) / seconds,
	}, nil
}

// NodeStatus is one node as seen from outside.
type NodeStatus struct {
	Node
	State State `json:"state"`
	// Leases and Usage are missing unless the node is running. If it is, Error says why.
	Leases *Counts `json:"leases,omitempty"`
	Usage  *Usage  `json:"usage,omitempty"`
	Error  string  `json:"error,omitempty"`
}

// Status looks at every node, and measures their usage over an interval.
func (c *Cluster) Status(ctx context.Context, over time.Duration) ([]NodeStatus, error) {
	all := make([]NodeStatus, len(c.Nodes))
	err := each(c.Nodes, func(n Node) (err error) {
		status := &all[n.ID-1]
		status.Node = n
		if status.PID, status.State, err = n.Process(); status.State != Running {
			return err
		}
		if err := status.measure(ctx, over); err != nil {
			status.Error = err.Error()
		}
		return ctx.Err()
	})
	return all, err
}

func (s *NodeStatus) measure(ctx context.Context, over time.Duration) error {
	counts, err := s.Counts(ctx)
	if err != nil {
		return err
	}
	s.Leases = &counts
	first, err := s.Meter(ctx)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-time.After(over):
	}
	last, err := s.Meter(ctx)
	if err != nil {
		return err
	}
	usage, err := last.Since(first)
	if err == nil {
		s.Usage = &usage
	}
	return err
}
