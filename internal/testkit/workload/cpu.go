package workload

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// LabCPU returns a Config.ServerCPU for the lab's nodes. It follows nodes through
// restarts, but misses what a process used between the last call and its death.
// Run.Report calls it too.
func LabCPU(c *lab.Cluster) func() time.Duration {
	var mu sync.Mutex
	seconds := map[int]float64{} // by pid, of the dead too
	return func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		for _, n := range c.Nodes {
			if pid, state, err := n.Process(); err == nil && state != lab.Dead {
				seconds[pid] = max(seconds[pid], cpuSeconds(pid))
			}
		}
		var sum float64
		for _, s := range seconds {
			sum += s
		}
		return time.Duration(sum * float64(time.Second))
	}
}

// cpuSeconds is 0 for a process that has just ended.
func cpuSeconds(pid int) float64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0
	}
	return stat.CPUTime()
}
