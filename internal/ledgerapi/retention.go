package ledgerapi

import (
	"context"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi/retention"
	"tallybrook.example/leasekeeper/ledger"
)

// SetRetention is ledger.SetRetention.
func (s *Service) SetRetention(ctx context.Context, req *api.RetentionPolicy) (*api.Retention, error) {
	return run(ctx, s, func() (*api.Retention, error) { return ledger.NewServer(s.books).SendRetention(ctx, req) })
}

// GetRetention is ledger.Retention.
func (s *Service) GetRetention(ctx context.Context, _ *api.GetRetentionRequest) (*api.Retention, error) {
	return run(ctx, s, func() (*api.Retention, error) { return ledger.NewServer(s.books).SendRetention(ctx, nil) })
}

// NewKeeper completes cfg, and returns the keeper through which h reads retired entries. It comes before h's first call.
func (h *Holder) NewKeeper(cfg retention.Config) *retention.Keeper {
	cfg.KV, cfg.Books = h.kv, h.server
	keeper := retention.New(cfg)
	h.server.UseCold(keeper)
	return keeper
}
