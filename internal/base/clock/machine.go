package clock

import (
	"hash/fnv"
	"os"
	"sync"
)

// Machine names a set of processes whose clocks can stop together: those of one running kernel,
// whatever containers they are in. Zero means that the machine is not known.
type Machine uint64

// ThisMachine returns the machine that the process runs on. It is never zero.
//
// It comes from Linux's boot ID, or from the host's name where there is none. Two machines that
// get the same value are taken for one, which can cost time but never a right answer.
var ThisMachine = sync.OnceValue(func() Machine {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		name, _ := os.Hostname() // Hosts with no name count as one machine.
		id = []byte(name)
	}
	sum := fnv.New64a()
	sum.Write(id)
	return Machine(max(sum.Sum64(), 1))
})
