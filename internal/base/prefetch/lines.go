//go:build amd64 || arm64

package prefetch

// lines prefetches each 64-byte cache line that has any of the size bytes from start.
// Go has no way to write that instruction but assembly.
func lines(start, size uintptr)
