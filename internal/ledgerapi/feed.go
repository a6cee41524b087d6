package ledgerapi

import (
	"context"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/ledger"
)

// Feed is ledger.Feed.
func (s *Service) Feed(req *api.LedgerFeedRequest, stream api.Ledger_FeedServer) error {
	ctx := stream.Context()
	if err := rpc.CheckCluster(ctx, s.cluster); err != nil {
		return named(ctx, fmt.Errorf("%w: %w", client.ErrUnavailable, err))
	}
	// The entries of each response from the feed of keys leave together.
	resp := new(api.LedgerFeedResponse)
	var sendErr error
	batching := func(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
		return s.follow(ctx, req, func(changes *api.FeedResponse) error {
			if err := deliver(changes); err != nil || len(changes.Changes) > 0 && resp.Mark == nil && len(resp.Entries)+len(resp.Damage) == 0 {
				return err
			}
			sendErr, resp = stream.Send(resp), new(api.LedgerFeedResponse)
			return sendErr
		})
	}
	opts := client.FeedOptions{Cursor: req.Cursor, Shard: int(req.Shard), Shards: int(req.Shards), MaxLag: time.Duration(req.MaxLagMillis) * time.Millisecond}
	for event, err := range ledger.FeedFrom(ctx, client.FollowFunc(batching), req.Prefix, opts) {
		switch e := event.Entry; {
		case sendErr != nil:
			return sendErr
		case err != nil:
			return named(ctx, err)
		case e != nil && !utf8.ValidString(e.Merchant.Region):
			// Most decoders would refuse the whole response, at every attempt.
			resp.Damage = append(resp.Damage, fmt.Sprintf("entry %d of %q cannot be sent, since its region is not UTF-8", e.Seq, e.Merchant))
		case e != nil:
			resp.Entries = append(resp.Entries, &api.PostedEntry{Merchant: Merchant(e.Merchant), Entry: entry(e.Entry), CommitTime: e.CommitTime})
		case event.Damage != nil:
			resp.Damage = append(resp.Damage, strings.ToValidUTF8(event.Damage.Error(), "?"))
		default:
			resp.Mark = mark(event.Mark)
		}
	}
	return nil
}
