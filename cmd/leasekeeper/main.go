// Leasekeeper runs, inspects and uses a replicated key-value store whose ranges
// always have a ready leaseholder.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"tallybrook.example/leasekeeper/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks the command to wind down. A second one kills it.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
