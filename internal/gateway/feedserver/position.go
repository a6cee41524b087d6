package feedserver

import (
	"maps"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

// position is how far a watch has come. It lets the watch move between its own feed and a wider
// one, and get each change to its keys once.
type position struct {
	span   keys.Span
	cursor feed.Cursor
	// ahead has the timestamp of each key's last change, if that is above the cursor's time.
	ahead map[string]int64
}

// take returns the part of resp that the watch has yet to get, or nil. That shares resp's values.
func (p *position) take(resp *api.FeedResponse) *api.FeedResponse {
	var changes []*api.Change
	for _, change := range resp.Changes {
		if part := p.takeChange(change); part != nil {
			changes = append(changes, part)
		}
	}
	if at := resp.Mark.GetTime(); at > int64(p.cursor.Time) {
		p.cursor.Time = clock.Timestamp(at)
		maps.DeleteFunc(p.ahead, func(_ string, timestamp int64) bool { return timestamp <= at })
		return &api.FeedResponse{Changes: changes, Mark: resp.Mark}
	}
	if changes == nil {
		return nil
	}
	return &api.FeedResponse{Changes: changes}
}

// takeChange may repeat a deleted span or a change of the lost keys. A watch either ends at those or ignores them.
func (p *position) takeChange(c *api.Change) *api.Change {
	if c.Timestamp <= int64(p.cursor.Time) {
		return nil
	}
	var taken [][]byte
	wantsKey := func(key []byte) bool {
		if !p.span.Contains(key) || p.ahead[string(key)] >= c.Timestamp {
			return false
		}
		taken = append(taken, key)
		return true
	}
	wantsPair := func(kv *api.KeyValue) bool { return wantsKey(kv.Key) }
	writes, puts, deletes := filter(c.Writes, wantsPair), filter(c.Puts, wantsPair), filter(c.Deletes, wantsKey)
	// One change can write a key twice.
	for _, key := range taken {
		p.ahead[string(key)] = c.Timestamp
	}
	var spans []*api.KeySpan
	for _, deleted := range c.DeletedSpans {
		if span := (keys.Span{Start: deleted.Start, End: deleted.End}); span.Overlaps(p.span) {
			inside, _ := span.Cut(p.span)
			spans = append(spans, &api.KeySpan{Start: inside.Start, End: inside.End})
		}
	}
	if taken == nil && spans == nil && !c.LostKeysChanged {
		return nil
	}
	return &api.Change{
		Timestamp: c.Timestamp, CommitTime: c.CommitTime, Revision: c.Revision,
		Writes: writes, Puts: puts, Deletes: deletes, DeletedSpans: spans, LostKeysChanged: c.LostKeysChanged,
	}
}

// filter leaves its argument as it is.
func filter[T any](all []T, keep func(T) bool) (kept []T) {
	for _, item := range all {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}
