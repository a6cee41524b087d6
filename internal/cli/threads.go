package cli

import (
	"context"
	"math"
	"os"
	"runtime"
	"time"

	"tallybrook.example/leasekeeper/internal/base/cgroup"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/node"
)

// minThreads is one each for the loop, the applier, a compaction and requests.
const minThreads = 4

// threadsFor returns how many threads suit a machine's cores and a quota, which is zero if there is none.
//
// Extra threads let the kernel share out a small machine's cores. It runs a thread that has just woken ahead
// of a busy one, whereas Go makes a read or a heartbeat wait 10 ms behind each busy goroutine.
// Under a quota more threads would only use it up sooner.
func threadsFor(cores int, quota float64) int {
	if quota > 0 && quota < float64(cores) {
		return max(int(math.Ceil(quota)), 2)
	}
	return max(cores, minThreads)
}

// fitThreads sets the number of threads, and keeps it in step with the quota until ctx ends. Go would miss
// the quota of a parent group, and stops following any once the number has been set.
func fitThreads(ctx context.Context) {
	fitted := runtime.NumCPU()
	fit := func() {
		if threads := threadsFor(runtime.NumCPU(), cgroup.CPU(os.DirFS("/")).Cores); threads != fitted {
			fitted = threads
			runtime.GOMAXPROCS(min(threads, node.MaxThreads()))
		}
	}
	fit()
	go func() {
		for system.Pause(ctx, 5*time.Second) {
			fit()
		}
	}()
}
