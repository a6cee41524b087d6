//go:build !linux

package memory

import "context"

// UseHugePages does nothing outside Linux.
func UseHugePages(context.Context, func() bool) {}
