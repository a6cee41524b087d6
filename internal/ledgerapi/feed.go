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
			if err := deliver(changes); err != nil || len(changes.Changes) > 0 && resp.Mark == nil && len(resp.Entries)+len(resp.Events)+len(resp.Damage) == 0 {
				return err
			}
			sendErr, resp = stream.Send(resp), new(api.LedgerFeedResponse)
			return sendErr
		})
	}
	opts := client.FeedOptions{Cursor: req.Cursor, Shard: int(req.Shard), Shards: int(req.Shards), MaxLag: time.Duration(req.MaxLagMillis) * time.Millisecond}
	feed := ledger.FeedFrom
	if req.Events {
		feed = ledger.FeedWithEventsFrom
	}
	for event, err := range feed(ctx, client.FollowFunc(batching), req.Prefix, opts) {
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
		case event.Event != nil && !utf8.ValidString(event.Event.Merchant.Region):
			resp.Damage = append(resp.Damage, fmt.Sprintf("an event of %q cannot be sent, since its region is not UTF-8", event.Event.Merchant))
		case event.Event != nil:
			resp.Events = append(resp.Events, accountEvent(event.Event))
		case event.Damage != nil:
			resp.Damage = append(resp.Damage, strings.ToValidUTF8(event.Damage.Error(), "?"))
		default:
			resp.Mark = mark(event.Mark)
		}
	}
	return nil
}

func accountEvent(e *ledger.AccountEvent) *api.AccountEvent {
	return &api.AccountEvent{
		Merchant: Merchant(e.Merchant), Kind: string(e.Kind), Id: sendable(e.ID), Held: e.Held, ExpiresUnixMilli: max(0, e.Expires.UnixMilli()),
		Currency: sendable(e.Currency), Revision: e.Revision, CommitTime: e.CommitTime,
	}
}
