package admin

import "runtime/debug"

// Version names this build: its tag, or the time and hash of its commit.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}
