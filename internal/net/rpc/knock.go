package rpc

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/internal/net/dial"
)

// acceptWithin is several round trips between any two regions.
const acceptWithin = time.Second

// Accepts reports whether anything at addr accepts a connection. The kernel does that even for
// a process that is paused, or that hangs up on every caller.
func Accepts(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, acceptWithin)
	defer cancel()
	conn, err := dial.TCP(ctx, addr)
	if err == nil {
		_ = conn.Close() // Nothing was sent.
	}
	return err == nil
}
