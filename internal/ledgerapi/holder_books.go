package ledgerapi

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// SpreadBooks gives every range the terms of the books.
func (h *Holder) SpreadBooks(ctx context.Context) error { return h.server.SpreadBooks(ctx) }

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
