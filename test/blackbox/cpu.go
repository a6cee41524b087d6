package main

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// cpuTime is the ticks so far of the CPUs that this process may use. The load
// average covers the whole machine, and cannot say whether a run was starved.
type cpuTime struct{ idle, all int64 }

func readCPUTime() (t cpuTime) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // An empty set gives no figure.
	text, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(text)) {
		var cpu int
		var user, nice, system, idle, iowait, irq, softirq, steal int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &cpu, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal)
		if err == nil && !strings.HasPrefix(line, "cpu ") && allowed.IsSet(cpu) {
			t.idle += idle + iowait
			t.all += user + nice + system + idle + iowait + irq + softirq + steal
		}
	}
	return t
}

func (t cpuTime) percentBusySince() int64 {
	end := readCPUTime()
	return 100 - 100*(end.idle-t.idle)/max(1, end.all-t.all)
}
