package lab

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
)

// MachineCoresVariable lets a lab that is confined to part of a machine keep the sizes
// that it would have on the whole of it. GOMAXPROCS cannot say that, since every node
// would inherit it.
const MachineCoresVariable = "LEASEKEEPER_MACHINE_CORES"

// MachineCores returns the number of cores that a lab is sized for.
func MachineCores() (int, error) {
	text := os.Getenv(MachineCoresVariable)
	if text == "" {
		return runtime.GOMAXPROCS(0), nil
	}
	cores, err := strconv.Atoi(text)
	if err != nil || cores < 1 {
		return 0, fmt.Errorf("%s is %q, and must be a number of cores", MachineCoresVariable, text)
	}
	return cores, nil
}
