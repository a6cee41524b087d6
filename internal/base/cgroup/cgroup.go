// Package cgroup reads the limits that Linux's control groups put on the process, which is how systemd
// and container runtimes confine it. A limit on any group above the process's own binds it too.
// A file that is missing sets no limit.
package cgroup

import (
	"io/fs"
	"iter"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Tasks returns the most threads that the process may have. root is the root of the file system.
func Tasks(root fs.FS) int {
	lowest := math.MaxInt32
	for dir := range directories(root, "pids") {
		if limit := numberAt(fields(root, dir, "pids.max"), 0); limit > 0 {
			lowest = min(lowest, int(limit))
		}
	}
	return lowest
}

// Quota is a limit on CPU time. The zero value is none.
type Quota struct {
	Cores float64
	// Periods counts those of the group that sets it, and Throttled those in which the group used all its time.
	Periods, Throttled int64
}

// CPU returns the lowest quota. It can wait for a lock in the kernel while other groups are being changed.
func CPU(root fs.FS) (lowest Quota) {
	for dir := range directories(root, "cpu") {
		// The first file is of version 2, and the others are of version 1.
		limit := slices.Concat(fields(root, dir, "cpu.max"), fields(root, dir, "cpu.cfs_quota_us"), fields(root, dir, "cpu.cfs_period_us"))
		quota, period := numberAt(limit, 0), numberAt(limit, 1)
		if cores := float64(quota) / float64(period); quota > 0 && period > 0 && (lowest.Cores == 0 || cores < lowest.Cores) {
			stat := fields(root, dir, "cpu.stat")
			count := func(name string) int64 { return numberAt(stat, slices.Index(stat, name)+1) }
			lowest = Quota{Cores: cores, Periods: count("nr_periods"), Throttled: count("nr_throttled")}
		}
	}
	return lowest
}

// directories yields those of the process's groups for a controller, and of every group above them.
// A container that sees its own group at the root lacks all but the last.
func directories(root fs.FS, controller string) iter.Seq[string] {
	return func(yield func(string) bool) {
		groups, _ := fs.ReadFile(root, "proc/self/cgroup")
		for line := range strings.Lines(string(groups)) {
			parts := strings.SplitN(strings.TrimSpace(line), ":", 3)
			if len(parts) < 3 || parts[1] != "" && !slices.Contains(strings.Split(parts[1], ","), controller) {
				continue
			}
			for group, last := parts[2], ""; group != last; group, last = path.Dir(group), group {
				if !yield(path.Join("sys/fs/cgroup", parts[1], group)) {
					return
				}
			}
		}
	}
}

func fields(root fs.FS, dir, name string) []string {
	text, _ := fs.ReadFile(root, path.Join(dir, name))
	return strings.Fields(string(text))
}

// numberAt returns zero for a field that is missing or is not a number, such as "max".
func numberAt(fields []string, i int) int64 {
	if i >= len(fields) {
		return 0
	}
	n, _ := strconv.ParseInt(fields[i], 10, 64)
	return n
}
