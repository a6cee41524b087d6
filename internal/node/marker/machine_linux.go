package marker

import (
	"crypto/sha256"
	"os"

	"golang.org/x/sys/unix"
)

func thisBoot() ([32]byte, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return sha256.Sum256(id), err
}

func inMemory(f *os.File) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &stat) == nil && (uint32(stat.Type) == unix.TMPFS_MAGIC || uint32(stat.Type) == unix.RAMFS_MAGIC)
}
