package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// maxBucketRuns bounds a bucketSet. A busy node has one run, and each idle spell starts another.
const maxBucketRuns = 32

// bucketSet is a list of disjoint runs of buckets, in order. It never changes once shared.
type bucketSet []bucketRun

// bucketRun is the buckets from first up to, and not including, end.
type bucketRun struct{ first, end bucket }

// with returns a set that has all of s and of more. To stay short it may also have the
// buckets of the narrowest gaps, so the wide gap that a wrong clock has left stays open.
func (s bucketSet) with(more ...bucketRun) bucketSet {
	all := slices.Concat(s, more)
	slices.SortFunc(all, func(a, b bucketRun) int { return cmp.Compare(a.first, b.first) })
	var joined bucketSet
	for _, run := range all {
		if last := len(joined) - 1; last >= 0 && run.first <= joined[last].end {
			joined[last].end = max(joined[last].end, run.end)
		} else {
			joined = append(joined, run)
		}
	}
	gapAfter := func(i int) bucket { return joined[i+1].first - joined[i].end }
	for len(joined) > maxBucketRuns {
		narrowest := 0
		for i := range len(joined) - 1 {
			if gapAfter(i) < gapAfter(narrowest) {
				narrowest = i
			}
		}
		joined[narrowest].end = joined[narrowest+1].end
		joined = slices.Delete(joined, narrowest+1, narrowest+2)
	}
	return joined
}

// nextKept returns the first time, from the given one on, that is in none of the buckets.
func (s bucketSet) nextKept(unixMilli int64) int64 {
	b := bucketOf(unixMilli)
	for _, run := range slices.Backward(s) {
		if b >= run.end {
			break
		}
		if b >= run.first {
			return int64(run.end) << bucketBits
		}
	}
	return unixMilli
}

func (s bucketSet) encode() (buf []byte) {
	for _, run := range s {
		buf = wire.Append(wire.Append(buf, run.first), run.end)
	}
	return buf
}

func decodeBucketSet(data []byte) (s bucketSet, err error) {
	r := wire.NewReader(data)
	for r.More() {
		var run bucketRun
		wire.Read(&r, &run.first)
		wire.Read(&r, &run.end)
		s = append(s, run)
	}
	if r.Err() != nil {
		return nil, fmt.Errorf("%w: the record of forgotten request IDs", ErrCorrupt)
	}
	return s, nil
}

// forgotten is the buckets from which this store, or one that sent it a snapshot, has
// deleted request IDs. An ID from any other bucket that is not on record is sure to be new.
// A single watermark would not do: clocks that were ahead would push it past the present.
//
// It is safe for concurrent use.
type forgotten struct {
	set atomic.Pointer[bucketSet]
	// saving is held while the set is changed and saved.
	saving sync.Mutex

	mu sync.Mutex
	// quietSince says from when each bucket is known to have had no ID written.
	quietSince map[bucket]clock.Mono
}

// Load returns the present set.
func (f *forgotten) Load() bucketSet { return *f.set.Load() }

func (f *forgotten) load(c *cursor) error {
	data, _, err := c.get(forgottenKey)
	set, decodeErr := decodeBucketSet(data)
	f.set.Store(&set)
	f.quietSince = make(map[bucket]clock.Mono)
	return cmp.Or(err, decodeErr)
}

func (f *forgotten) touch(b bucket) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.quietSince, b)
}

// quiet reports whether no ID has been written to b for an ID's lifetime.
func (f *forgotten) quiet(b bucket, now clock.Mono) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	since, known := f.quietSince[b]
	if !known {
		f.quietSince[b] = now
	}
	return known && now.Sub(since) >= batch.IDLifetime
}

// noteForgotten adds runs to the record. It waits for the disk, unless they are all on record.
func (e *Engine) noteForgotten(runs ...bucketRun) error {
	f := &e.forgotten
	f.saving.Lock()
	defer f.saving.Unlock()
	set := f.Load().with(runs...)
	if slices.Equal(set, f.Load()) {
		return nil
	}
	if err := e.saveForgottenFile(set); err != nil {
		return err
	}
	defer e.commits.Add(1)
	if err := e.db.Set(forgottenKey, set.encode(), pebble.NoSync); err != nil {
		return err
	}
	f.set.Store(&set)
	return nil
}

// ForgetIDs deletes the request IDs that are past their lifetime on both clocks: by their
// own time against the cluster's, and by how long this process has kept them. So a wrong
// clock never shortens the time in which a retry is recognised. It should be called every
// few minutes.
func (e *Engine) ForgetIDs(now clock.Time) error {
	if !e.installing.TryLock() {
		return nil // A snapshot that is going in may need old IDs.
	}
	defer e.installing.Unlock()
	keep := firstBucket(now.Wall.Add(-batch.IDLifetime))
	var old []bucketRun
	err := withCursor(e.db, func(c *cursor) error {
		err := c.eachBucket(0, func(b bucket) {
			if e.forgotten.quiet(b, now.Mono) && b < keep {
				old = append(old, bucketRun{b, b + 1})
			}
		})
		if err != nil || len(old) == 0 {
			return err
		}
		needed, err := c.firstBucketForReplay()
		old = slices.DeleteFunc(old, func(run bucketRun) bool { return run.first >= needed })
		return err
	})
	if err == nil {
		err = e.noteForgotten(old...)
	}
	for _, run := range old {
		if err == nil {
			err = e.db.DeleteRange(run.first.appendPrefix(nil), run.end.appendPrefix(nil), pebble.NoSync)
			e.forgotten.touch(run.first)
			e.owners.noteGeneral(e.commits.Add(1))
		}
	}
	return err
}

// firstBucketForReplay returns the oldest bucket that an entry of format 1 may still look
// in. A replica that had forgotten its ID would run a retry that the others had skipped.
func (c *cursor) firstBucketForReplay() (bucket, error) {
	first := bucket(math.MaxUint32)
	err := c.eachRangeRecord(func(_ ranges.ID, suffix byte, value []byte) (err error) {
		var st replica.State
		if suffix == progressSuffix {
			if err = st.DecodeProgress(value); st.Format1 {
				first = min(first, firstBucket(st.Mark))
			}
		}
		return err
	})
	return first, err
}
