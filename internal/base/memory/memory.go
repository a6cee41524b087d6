// Package memory finds out how much memory the process may use.
package memory

import (
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
)

// assumed is the limit on a system that does not tell its own, which is any but Linux.
const assumed = 4 << 30

// Limit returns the bytes of the machine's memory, or the limit of the process's control
// group if that is less. It reports false if it knows neither, and the figure is a guess.
func Limit() (bytes int64, known bool) { return limitIn(os.DirFS("/")) }

func limitIn(root fs.FS) (bytes int64, known bool) {
	bytes = assumed
	lower := func(text string, unit int64) {
		// A group with no limit has "max", or nothing.
		if n, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64); err == nil && n > 0 && (!known || n*unit < bytes) {
			bytes, known = n*unit, true
		}
	}
	read := func(name string) string {
		text, _ := fs.ReadFile(root, name) // A missing file sets no limit.
		return string(text)
	}
	for line := range strings.Lines(read("proc/meminfo")) {
		if total, ok := strings.CutPrefix(line, "MemTotal:"); ok {
			lower(strings.TrimSuffix(strings.TrimSpace(total), "kB"), 1<<10)
		}
	}
	for line := range strings.Lines(read("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 {
			continue
		}
		// The limit of any group above the process's own applies too.
		for group, last := fields[2], ""; group != last; group, last = path.Dir(group), group {
			for _, file := range limitFiles[fields[1]] {
				lower(read(path.Join("sys/fs/cgroup", fields[1], group, file)), 1)
			}
		}
	}
	return bytes, known
}

// limitFiles is by controller, which version 2 of control groups leaves unnamed. Past
// memory.high the kernel slows a process until it is as good as dead.
var limitFiles = map[string][]string{"": {"memory.max", "memory.high"}, "memory": {"memory.limit_in_bytes"}}
