package feedserver

import (
	"context"
	"fmt"
	"strconv"

	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/internal/gateway/quota"
)

const (
	// maxFeeds bounds the feeds that a node gathers for its callers, and those that it relays. maxWatches bounds etcd's watches.
	maxFeeds, maxWatches = 256, 16384
	// Watches have up to maxShared feeds that they share, and up to maxUnshared with which single ones start or catch up.
	maxShared, maxUnshared = 1024, 512
	// Up to maxPrivate watches never share, which spares a few quiet keys all the writes to their ranges.
	maxPrivate = 32
	// sessionBytes is for 1,024 sessions. A subscription for each of 120,000 ranges on a single node takes 24 MB more.
	sessionBytes = 384 << 20
	// stageBytes bounds the changes at each stage of their way, and is for 14 of the largest.
	stageBytes = 128 << 20
)

// Budget is what all the feeds of one node may hold.
type Budget struct {
	feeds, relays, watches, shared, unshared, private, sessions *quota.Quota
	// windows is for what sources may send ahead to the feeds that are busy, beyond the least that each call has.
	windows *windows
	// A change is read at its source, gathered at its consumer's node, perhaps kept there for the
	// watches that share a feed, and then sent. No stage waits for an earlier one, so they cannot deadlock.
	read, gathered, kept *quota.Quota
	// Outbox must count the responses of every call that a feed lies behind.
	Outbox *quota.Outbox
	// gatherers are the nodes that have yet to ask for a response which has been read for them.
	gatherers quota.Laggards
}

// NewBudget returns a budget of which nothing is in use.
func NewBudget() *Budget {
	count := func(limit int64, what string) *quota.Quota { return quota.New(limit, fmt.Sprint(limit, " ", what)) }
	memory := func(limit int64, what string) *quota.Quota {
		return quota.New(limit, fmt.Sprint(limit>>20, " MiB for ", what))
	}
	b := &Budget{
		feeds: count(maxFeeds, "feeds"), relays: count(maxFeeds, "relayed feeds"), watches: count(maxWatches, "watches"),
		shared: count(maxShared, "watched ranges"), unshared: count(maxUnshared, "watches that are starting or behind"),
		private: count(maxPrivate, "watches with feeds of their own"), windows: newWindows(memory(2*stageBytes, "changes that are sent ahead")),
		sessions: memory(sessionBytes, "serving feeds"), read: memory(stageBytes, "reading changes"),
		gathered: memory(stageBytes, "gathering changes"), kept: memory(stageBytes, "sharing changes"),
	}
	b.Outbox = quota.NewOutbox(memory(2*stageBytes, "unread changes"), func() bool { return b.read.Short() || b.gathered.Short() })
	b.gatherers.Short = b.read.Short
	return b
}

// gather waits for room for a response at its consumer's node.
func (b *Budget) gather(ctx context.Context, caller quota.Caller, bytes int) (release func(), _ error) {
	claim, err := b.gathered.Await(ctx, caller, bytes)
	if err != nil {
		return nil, err
	}
	return claim.Release, nil
}

// callerHeader names the caller for which a node pulls. Such a node also asks for each offered response.
const callerHeader = "leasekeeper-feed-for"

func onBehalfOf(ctx context.Context, caller quota.Caller) context.Context {
	return metadata.AppendToOutgoingContext(ctx, callerHeader, strconv.FormatUint(uint64(caller), 10))
}

// puller returns whose share a Pull call takes, and whether a node has made it for that caller. Only a node is believed.
func (s *Server) puller(ctx context.Context) (_ quota.Caller, byNode bool) {
	for _, named := range metadata.ValueFromIncomingContext(ctx, callerHeader) {
		if caller, err := strconv.ParseUint(named, 10, 64); err == nil && s.cfg.Check == nil {
			return quota.Caller(caller), true
		}
	}
	return quota.CallerOf(ctx), false
}
