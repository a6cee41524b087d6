package node

import (
	"fmt"
	"math"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"tallybrook.example/leasekeeper/internal/base/cgroup"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/net/transport"
)

const (
	// minOpenFiles has room for a small cluster's links, the log and a few clients.
	minOpenFiles = 128
	// ampleOwnFiles is more than peers, the log and snapshots need.
	ampleOwnFiles = 4096
	maxHTTP       = 32768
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
// HTTP also gets whatever the others cannot use.
func shareFiles(files int) limits {
	l := limits{clients: min(files/4+max(files-8192, 0)/4, transport.DefaultMaxClients), tables: min(files/4, maxTables)}
	l.http = min(max(files/16, files-l.clients*3/2-l.tables-ampleOwnFiles), maxHTTP)
	return l
}

func (p *process) fitLimits() error {
	files := softLimit(unix.RLIMIT_NOFILE)
	if files < minOpenFiles {
		return fmt.Errorf("the process may open only %d files, and a node needs %d: raise 'ulimit -n'", files, minOpenFiles)
	}
	if p.limits = shareFiles(files); p.limits != shareFiles(math.MaxInt32) {
		p.log.Info("fitting into a low limit on open files", "limit", files, "clients", p.limits.clients, "http", p.limits.http, "tables", p.limits.tables)
	}
	if share := MaxThreads(); share < ampleThreads/8 {
		if runtime.GOMAXPROCS(0) > share {
			runtime.GOMAXPROCS(share)
		}
		p.cfg.FS = disk.LimitReads(p.cfg.FS, share)
		p.log.Info("fitting into a low limit on threads", "limit", threadLimit(), "disk_reads", share)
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

// MaxThreads returns how many goroutines may run at once. Go needs a thread for each of those, and one for each that waits on the disk.
func MaxThreads() int { return max(threadLimit()/8, 2) }

func threadLimit() int { return min(softLimit(unix.RLIMIT_NPROC), cgroup.Tasks(os.DirFS("/"))) }
