package cpu

import (
	"testing"
	"testing/fstest"
	"time"

	"tallybrook.example/leasekeeper/internal/base/cgroup"
)

func TestIdleTimeIsOfTheAllowedCores(t *testing.T) {
	const stat = "cpu  9 9 9 9999 9 0\ncpu0 5 0 5 100 1 0\ncpu1 5 0 5 200 2 0\ncpu2 5 0 5 400 4 0\ncpu3 5 0 5 800 8 0\ncpu4 5\nintr 1 2 3 4 5 6\n"
	for allowed, want := range map[string]time.Duration{"0-4": 1515 * tick, "2": 404 * tick, "0-1,3": 1111 * tick, "": 0} {
		root := fstest.MapFS{
			"proc/stat":        {Data: []byte(stat)},
			"proc/self/status": {Data: []byte("Cpus_allowed:\tff\nCpus_allowed_list:\t" + allowed + "\nMems_allowed_list:\t0\n")},
		}
		if got := idleIn(root); got != want {
			t.Errorf("cores %q: got %v, want %v", allowed, got, want)
		}
	}
	if got := idleIn(fstest.MapFS{}); got != 0 {
		t.Errorf("a system without /proc: got %v", got)
	}
}

func TestSpareCores(t *testing.T) {
	const s = time.Second
	var none cgroup.Quota
	earlier := Reading{Used: 10 * s, Idle: 100 * s, Quota: cgroup.Quota{Cores: 3, Periods: 100, Throttled: 5}}
	for _, c := range []struct {
		name        string
		later       Reading
		used, spare float64
	}{
		{"other processes take some", Reading{12 * s, 101 * s, 4, none}, 1, 0.5},
		{"a new quota is nearly used up", Reading{11 * s, 160 * s, 4, cgroup.Quota{Cores: 0.75}}, 0.5, 0.25},
		{"others use up a shared quota", Reading{12 * s, 160 * s, 4, cgroup.Quota{Cores: 3, Periods: 120, Throttled: 20}}, 1, 0.5},
		{"its threads leave less than is idle", Reading{13 * s, 160 * s, 2, none}, 1.5, 0.5},
		{"the system tells no idle time", Reading{12 * s, 0, 4, none}, 1, 3},
		{"the process has lost some cores", Reading{12 * s, 30 * s, 4, none}, 1, 3},
		{"system calls took it past its threads", Reading{16 * s, 160 * s, 2, none}, 3, 0},
	} {
		if used, spare := c.later.Since(earlier, 2*s); used != c.used || spare != c.spare {
			t.Errorf("%s: got %v used and %v spare", c.name, used, spare)
		}
	}
}
