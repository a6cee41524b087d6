package node

import (
	"fmt"
	"math"
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/net/transport"
)

const (
	// minOpenFiles has room for a small cluster's links, the log and a few clients.
	minOpenFiles = 128
	maxHTTP      = 1024
	// maxTables is every table of 500 GiB.
	maxTables = 16_000
	// ampleThreads is more than the reads that a node can have waiting on its disk.
	ampleThreads = 8192
)

// limits share out what the process may hold, so that a crowd of clients or a large
// store meets a refusal or a wait. At the kernel's limit it would be the log that
// could not open its next file, or the runtime that could not start a thread.
type limits struct {
	// clients and http bound connections, and tables the engine's open files.
	clients, http, tables int
}

// shareFiles gives clients and tables a quarter each, and HTTP a sixteenth. The endpoint
// holds at most half as many connections again as it has clients. That leaves five
// sixteenths for peers, the log and snapshots. Their need does not grow with the limit,
// so clients get a second quarter of the files beyond the first 8,192.
func shareFiles(files int) limits {
	clients := files/4 + max(files-8192, 0)/4
	return limits{clients: min(clients, transport.DefaultMaxClients), http: min(files/16, maxHTTP), tables: min(files/4, maxTables)}
}

func (p *process) fitLimits() error {
	files := softLimit(unix.RLIMIT_NOFILE)
	if files < minOpenFiles {
		return fmt.Errorf("the process may open only %d files, and a node needs %d: raise 'ulimit -n'", files, minOpenFiles)
	}
	if p.limits = shareFiles(files); p.limits != shareFiles(math.MaxInt32) {
		p.log.Info("fitting into a low limit on open files", "limit", files, "clients", p.limits.clients, "tables", p.limits.tables)
	}
	// Go needs a thread for each running goroutine, and one for each that waits on the disk.
	if threads := min(softLimit(unix.RLIMIT_NPROC), cgroupTasks()); threads < ampleThreads {
		share := max(threads/8, 2)
		if runtime.GOMAXPROCS(0) > share {
			runtime.GOMAXPROCS(share)
		}
		p.cfg.FS = disk.LimitReads(p.cfg.FS, share)
		p.log.Info("fitting into a low limit on threads", "limit", threads, "disk_reads", share)
	}
	return nil
}

func softLimit(resource int) int {
	var limit unix.Rlimit
	if unix.Getrlimit(resource, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// cgroupTasks returns the lowest limit on tasks of the process's control group and
// those above it, which is how systemd and container runtimes limit threads.
func cgroupTasks() int {
	lowest := math.MaxInt32
	groups, _ := os.ReadFile("/proc/self/cgroup") // Without the file there is no such limit.
	for line := range strings.Lines(string(groups)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && fields[1] != "pids" {
			continue
		}
		for group, last := fields[2], ""; group != last; group, last = path.Dir(group), group {
			text, _ := os.ReadFile(path.Join("/sys/fs/cgroup", fields[1], group, "pids.max"))
			if limit, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
				lowest = min(lowest, limit)
			}
		}
	}
	return lowest
}
