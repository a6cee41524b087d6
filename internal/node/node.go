package node

import (
	"context"
	"errors"
)

// Run runs a node until ctx ends, then hands its leases over and stops.
func Run(ctx context.Context, cfg Config) error {
	return errors.New("node: not wired yet")
}
