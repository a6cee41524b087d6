package marker

import (
	"crypto/sha256"
	"os"
	"syscall"
)

func thisBoot() ([32]byte, error) {
	id, err := syscall.Sysctl("kern.bootsessionuuid")
	return sha256.Sum256([]byte(id)), err
}

func inMemory(*os.File) bool { return false }
