// Package feedcheck judges what a change feed delivers, whatever the traffic is.
//
// It acts as a consumer that keeps a copy of the keys: it scans them after the first mark, and
// applies each change. At the end that copy must equal the store. On the way, changes must come in
// order, none may come after a mark that covers it, and a resumed feed must repeat exactly what
// followed its cursor.
package feedcheck

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Judge takes one feed's events in order. The zero Judge is ready. It is not safe for concurrent use.
type Judge struct {
	// Changes and Marks count what has been delivered.
	Changes, Marks int

	// first and last are nil until there has been a mark.
	first, last *api.FeedMark
	// start is the time of the mark from which the feed last began.
	start int64
	// copied has the keys as of the last mark. pending has the changes since, in the order of their delivery.
	copied  map[string]*api.KeyValue
	pending []*api.Change
	// owed has what was pending when the feed was last resumed, until it is repeated.
	owed map[write]bool
	// latest has the timestamp of each key group's last pending change.
	latest map[string]int64
	// commitTimes has that of each transaction with a pending change.
	commitTimes map[string]int64
}

// write names what one change did to one key.
type write struct {
	key       string
	timestamp int64
}

func writesOf(c *api.Change) (writes []write) {
	for _, kv := range c.Puts {
		writes = append(writes, write{string(kv.Key), c.Timestamp})
	}
	for _, key := range c.Deletes {
		writes = append(writes, write{string(key), c.Timestamp})
	}
	return writes
}

// Last returns the latest mark, or nil.
func (j *Judge) Last() *api.FeedMark { return j.last }

// Scanned takes keys that were read after the first mark, and before the next one was given to j.
func (j *Judge) Scanned(kvs []*api.KeyValue) {
	for _, kv := range kvs {
		j.copied[string(kv.Key)] = kv
	}
}

// Change returns an error if c should not have come now.
func (j *Judge) Change(c *api.Change) error {
	j.Changes++
	switch {
	case j.last == nil:
		return errors.New("a change came before the first mark")
	case c.Timestamp <= j.last.Time:
		return fmt.Errorf("a change with the timestamp %d came after the mark at %d: %v", c.Timestamp, j.last.Time, c)
	case c.BeforeStart != (c.CommitTime <= j.start):
		return fmt.Errorf("a change is on the wrong side of the feed's start at %d: %v", j.start, c)
	case c.CommitTime > c.Timestamp || c.TransactionId == nil && c.CommitTime != c.Timestamp:
		return fmt.Errorf("a change's commit time does not fit its timestamp: %v", c)
	}
	writes := writesOf(c)
	for _, w := range writes {
		if group := keys.Group([]byte(w.key)); j.latest[string(group)] >= c.Timestamp {
			return fmt.Errorf("key group %q had a change at %d, and then one at %d", group, j.latest[string(group)], c.Timestamp)
		}
		// This is what keeps a transaction whole, since all its parts have one commit time.
		if c.CommitTime > j.first.Time && c.CommitTime <= j.last.Time && !j.owed[w] {
			return fmt.Errorf("a change to %q that committed at %d first came after the mark at %d", w.key, c.CommitTime, j.last.Time)
		}
	}
	for _, w := range writes {
		j.latest[string(keys.Group([]byte(w.key)))] = c.Timestamp
		delete(j.owed, w)
	}
	if id := string(c.TransactionId); id != "" {
		if other, seen := j.commitTimes[id]; seen && other != c.CommitTime {
			return fmt.Errorf("the parts of transaction %x committed at %d and at %d", id, other, c.CommitTime)
		}
		j.commitTimes[id] = c.CommitTime
	}
	j.pending = append(j.pending, c)
	return nil
}

// Mark returns an error if m should not have come now.
func (j *Judge) Mark(m *api.FeedMark) error {
	if j.Marks++; j.first == nil {
		j.first, j.start, j.copied = m, m.Time, map[string]*api.KeyValue{}
		j.owed, j.latest, j.commitTimes = map[write]bool{}, map[string]int64{}, map[string]int64{}
	}
	if m.Time <= j.last.GetTime() {
		return fmt.Errorf("a mark at %d followed one at %d", m.Time, j.last.GetTime())
	}
	j.last = m
	var missing []string
	for w := range j.owed {
		if w.timestamp <= m.Time {
			missing = append(missing, w.key)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("a resumed feed came to the mark at %d, and did not repeat a change to %q", m.Time, slices.Min(missing))
	}
	j.pending = slices.DeleteFunc(j.pending, func(c *api.Change) bool {
		if c.Timestamp <= m.Time {
			j.apply(c)
		}
		return c.Timestamp <= m.Time
	})
	passed := func(_ string, at int64) bool { return at <= m.Time }
	maps.DeleteFunc(j.latest, passed)
	maps.DeleteFunc(j.commitTimes, passed)
	return nil
}

func (j *Judge) apply(c *api.Change) {
	for _, kv := range c.Puts {
		j.copied[string(kv.Key)] = kv
	}
	for _, key := range c.Deletes {
		delete(j.copied, string(key))
	}
	for _, span := range c.DeletedSpans {
		maps.DeleteFunc(j.copied, func(_ string, kv *api.KeyValue) bool {
			return keys.Span{Start: span.Start, End: span.End}.Contains(kv.Key)
		})
	}
}

// Resume forgets what has come since the last mark, as a consumer that restarts would, and returns
// the cursor to go on from. That is empty if there has been no mark.
func (j *Judge) Resume() (cursor string) {
	for _, c := range j.pending {
		for _, w := range writesOf(c) {
			j.owed[w] = true
		}
	}
	j.pending, j.start = nil, j.last.GetTime()
	clear(j.latest)
	return j.last.GetCursor()
}

// Compare returns an error unless the consumer's copy is the same as stored. That must have all
// the feed's keys, and the last mark must have passed every write to them.
func (j *Judge) Compare(stored []*api.KeyValue) error {
	extra := maps.Clone(j.copied)
	for _, kv := range stored {
		if copied := j.copied[string(kv.Key)]; !proto.Equal(copied, kv) {
			return fmt.Errorf("the feed has missed a change: the store has {%.200v}, and a consumer has {%.200v}", kv.String(), copied.String())
		}
		delete(extra, string(kv.Key))
	}
	if len(extra) > 0 {
		return fmt.Errorf("a consumer of the feed has the key %q, and the store does not", slices.Min(slices.Collect(maps.Keys(extra))))
	}
	return nil
}
