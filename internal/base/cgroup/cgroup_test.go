package cgroup

import (
	"math"
	"testing"
	"testing/fstest"
)

func tree(groups string, files map[string]string) fstest.MapFS {
	root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(groups)}}
	for name, text := range files {
		root["sys/fs/cgroup/"+name] = &fstest.MapFile{Data: []byte(text + "\n")}
	}
	return root
}

func TestTheLowestQuotaBinds(t *testing.T) {
	const stat = "usage_usec 5\nnr_periods 40\nnr_throttled 10\nthrottled_usec 7"
	for name, c := range map[string]struct {
		root fstest.MapFS
		want Quota
	}{
		"no groups": {fstest.MapFS{}, Quota{}},
		"no quota":  {tree("0::/a\n", map[string]string{"a/cpu.max": "max 100000", "a/cpu.stat": stat}), Quota{}},
		"its own":   {tree("0::/a\n", map[string]string{"a/cpu.max": "25000 100000", "a/cpu.stat": stat}), Quota{0.25, 40, 10}},
		"a parent's": {
			tree("0::/a/b\n", map[string]string{"a/b/cpu.max": "400000 100000", "a/cpu.max": "75000 50000", "a/cpu.stat": stat}), Quota{1.5, 40, 10},
		},
		"version 1, with its own group at the root": {
			tree("3:cpuset:/x\n2:cpu,cpuacct:/docker/1\n", map[string]string{"cpu,cpuacct/cpu.cfs_quota_us": "50000", "cpu,cpuacct/cpu.cfs_period_us": "100000"}),
			Quota{Cores: 0.5},
		},
		"version 1, with no quota": {tree("1:cpu:/\n", map[string]string{"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}), Quota{}},
	} {
		if got := CPU(c.root); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestTheLowestLimitOnTasksBinds(t *testing.T) {
	if got := Tasks(tree("8:pids:/a/b\n", map[string]string{"pids/a/b/pids.max": "max", "pids/a/pids.max": "300", "pids/pids.max": "900"})); got != 300 {
		t.Errorf("got %d", got)
	}
	if got := Tasks(fstest.MapFS{}); got != math.MaxInt32 {
		t.Errorf("with no groups, got %d", got)
	}
}
