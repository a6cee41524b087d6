package cli

import "runtime"

// minThreads is one each for the loop, the applier, a compaction and requests.
const minThreads = 4

// addThreads lets the kernel share out a small machine's cores. It runs a thread
// that has just woken ahead of a busy one, whereas Go makes a read or a heartbeat
// wait 10 ms behind each busy goroutine. Under a CPU quota more threads would only
// use it up sooner.
func addThreads() {
	if runtime.GOMAXPROCS(0) == runtime.NumCPU() && runtime.NumCPU() < minThreads {
		runtime.GOMAXPROCS(minThreads)
	}
}
