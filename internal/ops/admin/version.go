package admin

import (
	"runtime/debug"
	"sync"
)

// Version names this build: its tag, or the time and hash of its commit.
func Version() string { return version() }

var version = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
})
