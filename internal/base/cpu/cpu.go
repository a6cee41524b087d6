// Package cpu finds out how much CPU the process uses, and how much more it could have.
package cpu

import (
	"cmp"
	"io/fs"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tallybrook.example/leasekeeper/internal/base/cgroup"
)

// tick is the unit of /proc/stat, on every architecture that Go supports.
const tick = 10 * time.Millisecond

// Reading has counts that mean something only beside an earlier Reading's.
type Reading struct {
	// Used is the CPU time of the process.
	Used time.Duration
	// Idle is the idle time of the cores that it may run on, or zero if the system does not tell.
	Idle time.Duration
	// Threads is how many cores it can use at once.
	Threads int
	// Quota may be from the time of the previous Reading.
	Quota cgroup.Quota
}

// Meter takes Readings. The zero value is ready, and is safe for concurrent use.
type Meter struct {
	quota  atomic.Pointer[cgroup.Quota]
	asking atomic.Bool
}

// Read takes a Reading. It touches no disk, and does not wait for the kernel to tell the quota.
func (m *Meter) Read() Reading {
	if !m.asking.Swap(true) {
		go func() {
			m.quota.Store(new(cgroup.CPU(os.DirFS("/"))))
			m.asking.Store(false)
		}()
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return Reading{
		Used: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
		Idle: idleIn(os.DirFS("/")), Threads: min(runtime.GOMAXPROCS(0), runtime.NumCPU()),
		Quota: *cmp.Or(m.quota.Load(), new(cgroup.Quota)),
	}
}

// Since returns how many cores the process has used since the earlier reading, and how many more it
// could have had. Time that went to other processes, or that a host withheld, counts as neither.
func (r Reading) Since(earlier Reading, elapsed time.Duration) (used, spare float64) {
	used = float64(r.Used-earlier.Used) / float64(elapsed)
	spare = float64(r.Threads) - used
	// The idle time falls if the process is confined to fewer cores.
	if r.Idle != 0 && r.Idle >= earlier.Idle {
		spare = min(spare, float64(r.Idle-earlier.Idle)/float64(elapsed))
	}
	// A quota leaves cores idle that the process may not use. Its group's other processes may take the rest of it.
	if quota := r.Quota; quota.Cores > 0 {
		spare = min(spare, quota.Cores-used)
		periods, throttled := quota.Periods-earlier.Quota.Periods, quota.Throttled-earlier.Quota.Throttled
		if quota.Cores == earlier.Quota.Cores && 0 < throttled && throttled <= periods {
			spare *= 1 - float64(throttled)/float64(periods)
		}
	}
	return used, max(spare, 0)
}

func idleIn(root fs.FS) (idle time.Duration) {
	// A file that is missing lists no cores.
	status, _ := fs.ReadFile(root, "proc/self/status")
	stat, _ := fs.ReadFile(root, "proc/stat")
	_, allowed, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	allowed, _, _ = strings.Cut(allowed, "\n")
	for line := range strings.Lines(string(stat)) {
		name, counts, _ := strings.Cut(line, " ")
		core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		if err != nil || !listed(allowed, core) {
			continue
		}
		// The fourth count is idle time, and the fifth is idle time while some task waited for a disk.
		if fields := strings.Fields(counts); len(fields) >= 5 {
			idle += time.Duration(number(fields[3])+number(fields[4])) * tick
		}
	}
	return idle
}

// listed reports whether a list such as "0-3,8" has the core.
func listed(list string, core int) bool {
	for span := range strings.SplitSeq(strings.TrimSpace(list), ",") {
		first, last, isRange := strings.Cut(span, "-")
		if !isRange {
			last = first
		}
		if span != "" && number(first) <= core && core <= number(last) {
			return true
		}
	}
	return false
}

// number returns zero for text that is not one.
func number(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}
