package feedserver

import (
	"context"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

// A shared feed keeps its responses for keptFor, up to keptBytes of them. A watch that is further behind catches up alone.
const keptFor, keptBytes = feed.DefaultLag, 32 << 20

// sharedFeed has the latest responses of a feed, for any number of watches to read at their own
// pace. It never waits for one, and none may change what it reads.
type sharedFeed struct {
	memory *quota.Claim

	mu sync.Mutex
	// kept has the responses from the one numbered first, and bytes is their size.
	kept         []keptResponse
	first, bytes int
	// Every change with a timestamp above floor is kept, or has yet to come. It is zero until the
	// first mark, which also gives the epoch.
	floor clock.Timestamp
	epoch uint64
	ended bool
	// changed is closed at the next response, or at the end.
	changed chan struct{}
}

type keptResponse struct {
	*api.FeedResponse
	size int
	at   time.Time
}

func newSharedFeed(memory *quota.Claim) *sharedFeed {
	return &sharedFeed{memory: memory, changed: make(chan struct{})}
}

// add takes the next response of a feed that began with no cursor.
func (f *sharedFeed) add(resp *api.FeedResponse) {
	latest := keptResponse{resp, resp.SizeVT(), time.Now()}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.floor == 0 {
		f.floor, f.epoch = clock.Timestamp(resp.Mark.GetTime()), resp.Mark.GetRecoveryEpoch()
	}
	f.kept, f.bytes = append(f.kept, latest), f.bytes+latest.size
	for f.bytes > keptBytes || len(f.kept) > 0 && latest.at.Sub(f.kept[0].at) > keptFor || f.memory.Resize(f.bytes) != nil {
		f.dropOldest()
	}
	close(f.changed)
	f.changed = make(chan struct{})
}

func (f *sharedFeed) dropOldest() {
	for _, change := range f.kept[0].Changes {
		f.floor = max(f.floor, clock.Timestamp(change.Timestamp))
	}
	f.first, f.bytes = f.first+1, f.bytes-f.kept[0].size
	f.kept[0], f.kept = keptResponse{}, f.kept[1:]
}

// end follows the last response. Why the feed has ended may not concern every watch, so each finds out alone.
func (f *sharedFeed) end() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ended, f.kept = true, nil
	f.memory.Release()
	close(f.changed)
}

func (f *sharedFeed) hasEnded() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ended
}

// join returns the number of the first response to read, if the feed has all that follows the cursor.
func (f *sharedFeed) join(from feed.Cursor) (number int, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.first, !f.ended && f.floor != 0 && f.floor <= from.Time && f.epoch == uint64(from.Epoch)
}

// read waits for a response. It returns nil if that is no longer kept, or if the feed or ctx has ended.
func (f *sharedFeed) read(ctx context.Context, number int) *api.FeedResponse {
	f.mu.Lock()
	defer f.mu.Unlock()
	for !f.ended && number >= f.first && ctx.Err() == nil {
		if number < f.first+len(f.kept) {
			return f.kept[number-f.first].FeedResponse
		}
		changed := f.changed
		f.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		f.mu.Lock()
	}
	return nil
}
