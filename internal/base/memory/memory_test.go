package memory

import (
	"testing"
	"testing/fstest"
)

func TestTheLowestLimitCounts(t *testing.T) {
	const machine = "MemFree: 1 kB\nMemTotal:        8388608 kB\n"
	for name, test := range map[string]struct {
		files map[string]string
		want  int64
	}{
		"a bare machine": {map[string]string{"proc/meminfo": machine}, 8 << 30},
		"a group with no limit": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n"}, 8 << 30},
		"a container": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "1073741824\n"}, 1 << 30},
		"a group above the process's": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "4096", "sys/fs/cgroup/a/memory.high": "2048"}, 2048},
		"version 1, whose path a container does not see": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "5:pids:/x\n4:memory:/docker/c\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "4096\n"}, 4096},
		"version 1 with no limit": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "4:memory:/\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "9223372036854771712\n"}, 8 << 30},
	} {
		root := fstest.MapFS{}
		for name, text := range test.files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got, known := limitIn(root); got != test.want || !known {
			t.Errorf("%s: got %d, known %v, want %d", name, got, known, test.want)
		}
	}
	if got, known := limitIn(fstest.MapFS{}); got != assumed || known {
		t.Errorf("a system that says nothing: got %d, known %v", got, known)
	}
}
