package drill

import (
	"context"
	"os/exec"
	"runtime"
)

// HogCPU runs a busy process for each core until stop is called. Goroutines would
// hold up the caller more than the nodes.
func HogCPU(ctx context.Context) (stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	var hogs []*exec.Cmd
	stop = func() {
		cancel()
		for _, hog := range hogs {
			_ = hog.Wait() // It was killed.
		}
	}
	for range runtime.GOMAXPROCS(0) {
		// The loop ends by itself if this process is killed.
		hog := exec.CommandContext(ctx, "sh", "-c", `while kill -0 $PPID; do i=0; while [ $i -lt 99999 ]; do i=$((i+1)); done; done`)
		if err := hog.Start(); err != nil {
			stop()
			return nil, err
		}
		hogs = append(hogs, hog)
	}
	return stop, nil
}
