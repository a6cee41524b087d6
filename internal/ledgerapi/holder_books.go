package ledgerapi

import (
	"context"
	"errors"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// SpreadBooks gives every range the terms of the books. If their record is lost, there is nothing to give yet.
func (h *Holder) SpreadBooks(ctx context.Context) error {
	if err := h.server.SpreadBooks(ctx); !errors.Is(err, client.ErrKeysLost) {
		return err
	}
	return nil
}

// DoubtBooks has KeepBooks spread the terms, since a range has been rebuilt, or their record put back. It never waits.
func (h *Holder) DoubtBooks() {
	select {
	case h.doubts <- struct{}{}:
	default:
	}
}

// KeepBooks runs until ctx ends.
func (h *Holder) KeepBooks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.doubts:
		}
		if h.SpreadBooks(ctx) != nil && system.Pause(ctx, time.Second) {
			h.DoubtBooks()
		}
	}
}
