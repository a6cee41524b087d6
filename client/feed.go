package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

// These end a feed whose cursor is of no more use. Start a feed with no cursor, and read the
// keys afresh once its first mark has come.
var (
	// ErrCompacted means that no node still has some of the changes that follow the cursor.
	ErrCompacted = feed.ErrCompacted
	// ErrRewritten means that an operator has recovered some of the keys since the cursor, which
	// may have undone changes that were delivered.
	ErrRewritten = feed.ErrRewritten
	// ErrOtherCluster means that the cursor is from another cluster. A restored cluster is a new one.
	ErrOtherCluster = feed.ErrOtherCluster
)

// feedBufferBytes is how much of a feed may be on its way at once.
const feedBufferBytes = 64 << 20

// Change is what one batch, or one part of a transaction, did to a feed's keys.
type Change = api.Change

// Mark says that every change whose CommitTime is at most its Time has been delivered. Those
// changes have all the parts of a transaction or none, and all that each writer's Client had seen.
// A read that starts after the mark sees them all.
type Mark = api.FeedMark

// FeedEvent has either a change or a mark.
type FeedEvent struct {
	Change *Change
	Mark   *Mark
}

// FeedOptions configures a feed. The zero value starts one now, with all the span's changes.
type FeedOptions struct {
	// Cursor is that of a mark. Without one, the feed's first event is a mark that follows
	// every write to the span that has been acknowledged.
	Cursor string
	// If Shards is above 1, key groups are divided among that many feeds by a hash, and this is
	// the one numbered Shard, from 0.
	Shard, Shards int
	// MaxLag is how far marks should trail the present, from 1 s to the default of 6.5 s.
	// A shorter lag costs each idle range in the span more log entries.
	MaxLag time.Duration
	// Parts also reports what ranges store about open transactions. It needs an operator's certificate.
	Parts bool
}

// Feeder is the part of a Client that follows changes.
type Feeder interface {
	Feed(ctx context.Context, span Span, opts FeedOptions) iter.Seq2[FeedEvent, error]
}

// Feed yields every committed change to the keys in span, and marks. Those come up to twice a second,
// and at least every 6.5 s while every range has a leaseholder.
//
// The changes to each key group come in order, and one feed never repeats any. A feed that
// resumes from a mark's cursor has every change whose Timestamp is above the mark's Time,
// so it may repeat some. To count each change once, store those whose CommitTime is at most
// a mark's Time together with its cursor. Leave out any that has BeforeStart set: its transaction
// had committed when the feed began, and it comes only to keep a copy of the keys right.
//
// It goes on through failures, splits and moves. While some of the keys have no leaseholder, the
// other keys' changes keep coming and marks do not. The loop may take as long as it likes, so long as
// nodes still keep the changes, which by default they do for an hour.
//
// An error is the last thing that it yields. That matches ErrCompacted, ErrRewritten,
// ErrOtherCluster, ErrInvalid, ErrDenied, ErrClosed or the context's error. Before the first mark it
// can also be ErrOverloaded, if a node has no room for another feed.
func (c *Client) Feed(ctx context.Context, span Span, opts FeedOptions) iter.Seq2[FeedEvent, error] {
	return FollowFunc(c.follow).Feed(ctx, span, opts)
}

func (c *Client) follow(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
	if c.feeds != nil {
		return c.feeds(ctx, req, deliver)
	} else if c.through != nil {
		return status.Error(codes.InvalidArgument, "a client that was made by Through has no feeds")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	err := follow.Run(ctx, follow.Cluster{ID: c.Cluster(), Locate: c.locator.locate, Pull: c.pull, BufferBytes: feedBufferBytes}, req, c.observing(deliver))
	if c.life.Err() != nil && errors.Is(err, context.Canceled) {
		return ErrClosed
	}
	return err
}

// observing has the client's later writes commit after all that its feed delivers.
func (c *Client) observing(deliver func(*api.FeedResponse) error) func(*api.FeedResponse) error {
	return func(resp *api.FeedResponse) error {
		seen := resp.Mark.GetTime()
		for _, change := range resp.Changes {
			seen = max(seen, change.Timestamp)
		}
		c.router.Observe(seen)
		return deliver(resp)
	}
}

// pull gives each call a connection of its own, so that one which has fallen silent is not used again.
func (c *Client) pull(ctx context.Context, _ ranges.NodeID, addr string) (api.Feed_PullClient, error) {
	conn, err := rpc.Dial(addr, c.conns.security, c.conns.options...)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // It fails only if repeated.
	return api.NewFeedClient(conn).Pull(rpc.ForCluster(ctx, c.Cluster()))
}

// FollowFunc is the Follow call of a node's Feed service. It gives each response to deliver, and
// returns the call's status or deliver's error.
type FollowFunc func(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error

// Through is the function of that name, for a Requester that is a Feeder too.
func (run FollowFunc) Through(do DoFunc) Requester {
	return &Client{through: do, feeds: run, timeout: router.DefaultTimeout}
}

var errLoopEnded = errors.New("the caller has left the feed's loop")

// Feed implements Feeder.
func (run FollowFunc) Feed(ctx context.Context, span Span, opts FeedOptions) iter.Seq2[FeedEvent, error] {
	return func(yield func(FeedEvent, error) bool) {
		req, err := opts.request(span)
		if err == nil {
			err = run(ctx, req, func(resp *api.FeedResponse) error {
				for _, change := range resp.Changes {
					if !yield(FeedEvent{Change: change}, nil) {
						return errLoopEnded
					}
				}
				if resp.Mark != nil && !yield(FeedEvent{Mark: resp.Mark}, nil) {
					return errLoopEnded
				}
				return nil
			})
		}
		if !errors.Is(err, errLoopEnded) {
			yield(FeedEvent{}, feedError(ctx, err))
		}
	}
}

func (o FeedOptions) request(span Span) (*api.FeedRequest, error) {
	if o.Shard < 0 || o.Shards < 0 || o.MaxLag < 0 || max(o.Shard, o.Shards) > math.MaxInt32 {
		return nil, fmt.Errorf("%w: shard %d of %d, with a lag of %v, is out of range", ErrInvalid, o.Shard, o.Shards, o.MaxLag)
	}
	return &api.FeedRequest{
		Start: []byte(span.Start), End: []byte(span.End), Cursor: o.Cursor, Shard: uint32(o.Shard), Shards: uint32(o.Shards),
		MaxLagMillis: uint32((min(o.MaxLag, feed.DefaultLag) + time.Millisecond - 1) / time.Millisecond), Parts: o.Parts,
	}, nil
}

// feedError turns a status into this package's error.
func feedError(ctx context.Context, err error) error {
	var failure interface{ GRPCStatus() *status.Status }
	if !errors.As(err, &failure) {
		return err
	}
	code, text := failure.GRPCStatus().Code(), failure.GRPCStatus().Message()
	switch kind := follow.Kind(code); {
	case code == codes.InvalidArgument, code == codes.Unimplemented:
		return &Error{Code: api.Code_CODE_INVALID, text: text}
	case code == codes.PermissionDenied:
		return &Error{Code: api.Code_CODE_DENIED, text: text}
	case code == codes.ResourceExhausted:
		return &Error{Code: api.Code_CODE_OVERLOADED, text: text}
	case kind != nil:
		return &Error{text: text, cause: kind}
	}
	return &Error{Code: api.Code_CODE_UNAVAILABLE, text: text, cause: ctx.Err()}
}
