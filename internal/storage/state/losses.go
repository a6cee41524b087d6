package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// ErrReopen means that a damaged table can be repaired only while the engine is closed.
// The caller must close the engine and open it again. The node has lost nothing that it
// acknowledged.
var ErrReopen = errors.New("the state must be reopened to repair a damaged table")

// IsDamage reports whether err shows that stored data is not what was written.
func IsDamage(err error) bool { return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err) }

// recordsExtent holds the notes on splits, the ranges' descriptors, progress and tombstones, and their spares.
var recordsExtent = extent{[]byte{notePrefix}, []byte{spareTombstonePrefix + 1}}

// losses lists the extents whose keys may read as older than they are, or as missing,
// because a bad block was taken out from under them.
//
// An extent is listed, durably, before its block is touched, and stays listed until all
// of it has been overwritten. Whoever has read keys must therefore check the list
// afterwards, and before using what was read.
type losses struct {
	// mu orders changes, and is held while one is saved.
	mu     sync.Mutex
	file   damageFile
	latest atomic.Pointer[lossList]
}

// lossList is one version of the list. Each links to the next, so that a pin can learn
// of a loss that came and went while it was reading.
type lossList struct {
	// serial counts the versions that added a loss.
	serial uint64
	lost   []loss
	next   atomic.Pointer[lossList]
}

type loss struct {
	extent
	// serial is that of the version which added it.
	serial uint64
	// forIDs means that these keys are sound, and are listed only because their groups have
	// lost request IDs. They must not be served, but a salvage or a recovery may copy them.
	forIDs bool
}

func (x extent) overlaps(other extent) bool {
	return bytes.Compare(x.lo, other.hi) < 0 && bytes.Compare(other.lo, x.hi) < 0
}

// within returns the part of x that is in bounds, and whether there is any.
func (x extent) within(bounds extent) (extent, bool) {
	if bytes.Compare(x.lo, bounds.lo) < 0 {
		x.lo = bounds.lo
	}
	if bytes.Compare(x.hi, bounds.hi) > 0 {
		x.hi = bounds.hi
	}
	return x, bytes.Compare(x.lo, x.hi) < 0
}

// watchLosses returns the present list. Take it before pinning a view, and ask it after
// reading that view.
func (e *Engine) watchLosses() *lossList { return e.losses.latest.Load() }

// intact returns an error if a key of x may have been read wrongly. Call it after the read.
func (e *Engine) intact(x extent) error { return e.watchLosses().intact(x) }

// intact returns an error if x has overlapped a loss at any time since l was the latest.
func (l *lossList) intact(x extent) error {
	for ; l != nil; l = l.next.Load() {
		if i := slices.IndexFunc(l.lost, func(lost loss) bool { return lost.overlaps(x) }); i >= 0 {
			return fmt.Errorf("%w: this node has lost its copy of the keys from %q to %q", ErrCorrupt, l.lost[i].lo, l.lost[i].hi)
		}
	}
	return nil
}

// covers reports whether all of x has itself been lost, since l was the latest.
func (l *lossList) covers(x extent) bool {
	rest := []loss{{extent: x}}
	for lost := range l.ofContent() {
		rest = without(rest, lost, anyLoss)
	}
	return len(rest) == 0
}

// condemns reports whether a range with the given keys is wrong as a whole, since l was the latest. A bad block
// can also cover all the keys of a small range, but leaves its request IDs and transactions sound.
func (l *lossList) condemns(data extent) bool {
	rest := []loss{{extent: data}}
	for version := l; version != nil; version = version.next.Load() {
		for _, lost := range version.lost {
			// Release 0.3 condemned a range by listing exactly its keys.
			if lost.forIDs || bytes.Equal(lost.lo, data.lo) && bytes.Equal(lost.hi, data.hi) {
				rest = without(rest, lost.extent, anyLoss)
			}
		}
	}
	return len(rest) == 0 && l.covers(data)
}

// ofContent yields the extents that may have read wrongly at any time since l was the latest.
func (l *lossList) ofContent() iter.Seq[extent] {
	return func(yield func(extent) bool) {
		for version := l; version != nil; version = version.next.Load() {
			for _, lost := range version.lost {
				if !lost.forIDs && !yield(lost.extent) {
					return
				}
			}
		}
	}
}

// add lists more losses, and returns once that is durable. They are listed in memory even
// if saving fails.
func (l *losses) add(more ...loss) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	was := l.latest.Load()
	now := &lossList{serial: was.serial + 1, lost: was.lost}
	for _, added := range more {
		// The new serial replaces any older one, so a refill that began earlier does not clear it.
		added.serial = now.serial
		now.lost = append(without(now.lost, added.extent, func(old loss) bool { return old.forIDs == added.forIDs }), added)
	}
	l.publish(now)
	return l.file.save(now.lost)
}

// loseOlderVersions fails the pins that are open now if they read key, and no later read.
func (l *losses) loseOlderVersions(key []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	was := l.latest.Load()
	passing := &lossList{serial: was.serial, lost: append(slices.Clip(was.lost), loss{extent: extent{key, keys.Next(key)}})}
	// Only those who follow the links from an earlier version come across it.
	now := &lossList{serial: was.serial, lost: was.lost}
	passing.next.Store(now)
	was.next.Store(passing)
	l.latest.Store(now)
}

// ensure is add, unless all of x is listed already.
func (l *losses) ensure(x extent) error {
	if l.latest.Load().covers(x) {
		return nil
	}
	return l.add(loss{extent: x})
}

func (l *losses) publish(now *lossList) {
	l.latest.Load().next.Store(now)
	l.latest.Store(now)
}

func anyLoss(loss) bool { return true }

// without returns a new list, with x cut out of the losses that cut accepts.
func without(lost []loss, x extent, cut func(loss) bool) (rest []loss) {
	for _, l := range lost {
		if !cut(l) || !l.overlaps(x) {
			rest = append(rest, l)
			continue
		}
		if bytes.Compare(l.lo, x.lo) < 0 {
			rest = append(rest, loss{extent{l.lo, x.lo}, l.serial, l.forIDs})
		}
		if bytes.Compare(x.hi, l.hi) < 0 {
			rest = append(rest, loss{extent{x.hi, l.hi}, l.serial, l.forIDs})
		}
	}
	return rest
}

// mending precedes the overwriting of all of x. Call its result once that is durable. It
// clears only the losses that were known beforehand, since a later one may be of the new data.
func (l *losses) mending(x extent, cured func(loss) bool) (mend func() error) {
	before := l.latest.Load()
	if before.intact(x) == nil {
		return func() error { return nil }
	}
	return func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		was := l.latest.Load()
		now := &lossList{serial: was.serial, lost: without(was.lost, x, func(old loss) bool { return old.serial <= before.serial && cured(old) })}
		l.publish(now)
		return l.file.save(now.lost)
	}
}

// mending precedes an install that deletes span as a whole. Deleting the keys that can be
// seen is not enough: a lost deletion may uncover others later.
func (e *Engine) mending(space api.Space, span keys.Span) (mend func() error) {
	return e.losses.mending(dataExtent(extent{}, space, span), anyLoss)
}

// MendingRecords precedes a rewrite of every replica's descriptor, progress and births, and of every
// tombstone. Call its result once those have been committed. It waits for the disk.
func (e *Engine) MendingRecords() (mend func() error) {
	mendRecords := e.losses.mending(recordsExtent, anyLoss)
	return func() error {
		if err := cmp.Or(e.restoreMarks(), e.Flush()); err != nil {
			return err
		}
		return mendRecords()
	}
}

// NoteLost records that this node's copy of span is wrong. Reads of it fail from then on,
// after a restart too, until a snapshot replaces it. NoteLost waits for the disk.
func (e *Engine) NoteLost(space api.Space, span keys.Span) error {
	return e.losses.add(loss{extent: dataExtent(extent{}, space, span)})
}

// Condemn is NoteLost for keys whose request IDs and transactions may be wrong too.
func (e *Engine) Condemn(space api.Space, span keys.Span) error {
	x := dataExtent(extent{}, space, span)
	return e.losses.add(loss{extent: x}, loss{extent: x, forIDs: true})
}

// badRecordError is the damage of a record that fails its own checks, in a block that is sound.
type badRecordError struct{ key []byte }

func (e badRecordError) Error() string {
	return fmt.Sprintf("%v: the record of %q is not as it was written", ErrCorrupt, e.key)
}

func (badRecordError) Unwrap() error { return ErrCorrupt }

// noteBadRecord lists the key as lost if err shows that its record is bad. It returns err.
func (e *Engine) noteBadRecord(space api.Space, err error) error {
	bad, is := errors.AsType[badRecordError](err)
	if !is {
		return err
	}
	x := dataExtent(extent{}, space, keys.Span{Start: bad.key, End: keys.Next(bad.key)})
	if e.watchLosses().covers(x) {
		return err
	}
	e.log.Error("a stored value does not match its checksum", "key", keys.Text(bad.key))
	return errors.Join(err, e.losses.add(loss{extent: x}))
}

// RecordsLost reports whether notes, descriptors, progress, tombstones or the store's own marks are
// among the losses. It is cheap, and never waits.
func (e *Engine) RecordsLost() bool {
	return slices.ContainsFunc(e.watchLosses().lost, func(l loss) bool { return l.overlaps(recordsExtent) || l.overlaps(marksExtent) })
}

// LossSerial rises with each new loss. It is cheap, and never waits.
func (e *Engine) LossSerial() uint64 { return e.watchLosses().serial }

// Losses returns, by key space, the keys that the engine has lost and not been given again.
// Some may belong to no replica on this node. It never waits.
func (e *Engine) Losses() [2][]keys.Span { return spansOf(e.watchLosses().lost) }

// LossesIn returns the parts of Losses that overlap span and cannot be read. The rest of span
// is sound, even where it is listed because its groups have lost request IDs.
func (e *Engine) LossesIn(space api.Space, span keys.Span) (unreadable []keys.Span, lostIDs bool) {
	x := dataExtent(extent{}, space, span)
	content := slices.DeleteFunc(slices.Clone(e.watchLosses().lost), func(l loss) bool {
		lostIDs = lostIDs || l.forIDs && l.overlaps(x)
		return l.forIDs || !l.overlaps(x)
	})
	return spansOf(content)[space], lostIDs
}

func spansOf(list []loss) (all [2][]keys.Span) {
	for _, lost := range list {
		for space := range all {
			whole := dataExtent(extent{}, api.Space(space), keys.Span{})
			x, some := lost.within(whole)
			if !some {
				continue
			}
			span := keys.Span{Start: x.lo[dataPrefixLen:]}
			if !bytes.Equal(x.hi, whole.hi) {
				span.End = x.hi[dataPrefixLen:]
			}
			all[space] = append(all[space], span)
		}
	}
	return all
}

// owed returns what must be overwritten to make up for the loss of x. Request IDs come back
// only with a snapshot of their range, so the keys of their groups stand for them.
func owed(x extent) (lost []loss) {
	for _, others := range []extent{marksExtent, recordsExtent, prefixExtent(dataPrefix)} {
		if part, some := x.within(others); some {
			lost = append(lost, loss{extent: part})
		}
	}
	x, some := x.within(prefixExtent(idPrefix))
	if !some {
		return lost
	}
	lost = append(lost, loss{extent: x}) // So that Snapshot.Piece can tell which IDs are sound.
	for _, groups := range groupsOf(x) {
		lost = append(lost, loss{extent: groups, forIDs: true})
	}
	return lost
}

// groupsOf returns the keys of every group that can have a request ID in x.
func groupsOf(x extent) []extent {
	all := prefixExtent(dataPrefix)
	from, fromKnown := bucketOfKey(x.lo)
	to, toKnown := bucketOfKey(x.hi)
	if !fromKnown || !toKnown || to > from+1 {
		return []extent{all}
	}
	lo, hi := groupPrefix(x.lo), keys.Prefix(groupPrefix(x.hi)).End
	if to == from {
		return []extent{{lo, hi}}
	}
	return []extent{{lo, all.hi}, {all.lo, hi}}
}

// groupPrefix returns a prefix of the data keys of an ID's group. The ID's key may have been
// cut short, as the bounds in a table's index are.
func groupPrefix(idKey []byte) []byte {
	prefix, rest := []byte{dataPrefix}, idKey[idBucketLen:]
	if len(rest) == 0 {
		return prefix
	}
	group, _, _ := bytes.Cut(rest[1:], []byte{0})
	return append(append(prefix, rest[0]), group...)
}
