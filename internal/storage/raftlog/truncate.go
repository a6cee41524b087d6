package raftlog

import (
	"fmt"
	"maps"
	"slices"
	"sort"

	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// move is an entry that is being written again. The index keeps its old slot until
// the write is finished, because a Load must find it on disk meanwhile.
type move struct {
	group *Group // the loop's alone
	index uint64
	from  slot
	to    address
	fetch bool // the frame has only a gap for Data, which Run fills from the old slot
}

// Truncate drops the oldest segments until the log is within both limits, but never
// the one being written. durable gives the index up to which a group's state is
// safe without the log. Groups' bases rise at once. Size settles with the next write,
// and until that is finished Truncate does nothing more. A Sweep then removes the files.
//
// A group that still needs an entry of those segments has all the entries that it
// needs written again. Truncate stops early rather than copy more than a segment's
// worth: call it again when more is durable. Entries that cannot commit never become durable,
// so once the log has grown well past them each call moves some of them out of the way.
func (l *Log) Truncate(keepBytes int64, keepEntries int, durable func(Key) uint64) {
	if l.truncating {
		return
	}
	bytes, entries := l.Size()
	n := 0
	for ; n < len(l.segments)-1 && (bytes > keepBytes || entries > keepEntries); n++ {
		bytes -= l.segments[n].bytes
		entries -= l.segments[n].live
	}
	if n == 0 {
		return
	}
	safe := make([]uint64, len(l.groups))
	for i, g := range l.groups {
		safe[i] = max(durable(g.key), g.base.Index)
	}
	surplus := l.segments[:n]
	if n = l.affordable(n, safe); n == 0 {
		l.movePinning(surplus, safe)
		return
	}

	// The checkpoint shares a frame with all that is buffered, so it is atomic, and
	// replay finds it right whether or not the old segments are still there.
	w := l.next
	w.keepFrom, l.truncating = l.segments[n].id, true
	for i, g := range l.groups {
		g.checkpoint(w, safe[i])
	}
	l.unsaved = slices.Sorted(maps.Keys(l.highWaters))
}

// affordable returns how many of the oldest n segments can go for at most a
// segment's worth of copying. safe is parallel to l.groups.
func (l *Log) affordable(n int, safe []uint64) int {
	type cost struct {
		bytes   int64
		entries int
	}
	costs := make([]cost, n) // by the segment whose removal brings them on
	for i, g := range l.groups {
		if safe[i] >= g.Last() {
			continue
		}
		needed := g.slots[safe[i]-g.base.Index:]
		if k := int(needed[0].segment - l.segments[0].id); k < n {
			costs[k].entries += len(needed)
			for _, s := range needed {
				costs[k].bytes += int64(s.shape.size())
			}
		}
	}
	var total cost
	for k, c := range costs {
		total.bytes += c.bytes
		total.entries += c.entries
		if total.bytes > l.opts.SegmentBytes || total.entries > l.opts.SegmentEntries {
			return k
		}
	}
	return n
}

// movePinning writes again the entries of groups that keep the oldest segment from going: about
// a segment's worth, so that no write is long. It does nothing until the surplus segments
// have at least twice all that is needed, so each byte copied frees at least one more.
func (l *Log) movePinning(surplus []segment, safe []uint64) {
	var spareBytes int64
	var spareEntries int
	for _, s := range surplus {
		spareBytes, spareEntries = spareBytes+s.bytes, spareEntries+s.live
	}
	sizes := make([]int64, len(l.groups))
	var needed int64
	var neededEntries int
	for i, g := range l.groups {
		if safe[i] >= g.Last() {
			continue
		}
		slots := g.slots[safe[i]-g.base.Index:]
		var size int64
		for _, s := range slots {
			size += int64(s.shape.size())
		}
		needed, neededEntries = needed+size, neededEntries+len(slots)
		if slots[0].segment == surplus[0].id {
			sizes[i] = max(size, 1)
		}
	}
	if spareBytes < 2*needed+l.opts.SegmentBytes && spareEntries < 2*neededEntries+l.opts.SegmentEntries {
		return
	}
	w := l.next
	w.keepFrom, l.truncating = surplus[0].id, true
	var moved int64
	for i, g := range l.groups {
		if sizes[i] > 0 && moved < l.opts.SegmentBytes {
			g.rewrite(w, safe[i])
			moved += sizes[i]
		}
	}
}

// checkpoint makes the group independent of the segments that w drops.
func (g *Group) checkpoint(w *Write, safe uint64) {
	doomed := g.base.Index + uint64(sort.Search(len(g.slots), func(i int) bool { return g.slots[i].segment >= w.keepFrom }))
	if doomed <= safe {
		g.advance(replica.Position{Index: doomed, Term: g.term(doomed)})
		w.frame = appendBase(w.frame, kindCheckpoint, g.key, g.hard, g.base)
		return
	}
	g.rewrite(w, safe)
}

// rewrite drops the group's entries up to safe, and adds the others to w.
func (g *Group) rewrite(w *Write, safe uint64) {
	// The later entries are copied as well as the doomed ones. That keeps addresses
	// in order, and spares replay a kind of record that fills in the middle of a log.
	g.advance(replica.Position{Index: safe, Term: g.term(safe)})
	w.frame = appendBase(w.frame, kindReset, g.key, g.hard, g.base)
	w.frame = appendEntriesHead(w.frame, g.key, g.hard, safe+1, len(g.slots))
	for i, s := range g.slots {
		m := move{group: g, index: safe + 1 + uint64(i), from: s}
		w.frame = appendEntryHead(w.frame, g.term(m.index), s.shape)
		m.to = w.cursor()
		if e, ok := g.Cached(m.index); ok {
			w.frame = append(w.frame, e.Data...)
		} else {
			w.frame, m.fetch = append(w.frame, make([]byte, s.shape.size())...), true
		}
		w.moves = append(w.moves, m)
	}
	g.log.active().written += len(g.slots)
}

func (w *Write) fetchMoved() error {
	var pieces []piece
	for _, m := range w.moves {
		if m.fetch {
			pieces = append(pieces, piece{slot: m.from, data: w.frame[m.to.offset-w.at.offset:][:m.from.shape.size()]})
		}
	}
	return w.files.readPieces(pieces, func(_ *piece, err error) error { return err })
}

func (l *Log) finishTruncation(w *Write) {
	for _, m := range w.moves {
		// The entry may have been overwritten, reset or dropped since it was copied.
		if g := m.group; g.base.Index < m.index && m.index <= g.Last() && *g.slot(m.index) == m.from {
			g.slot(m.index).address = m.to
			l.segment(m.from.segment).live--
			l.segment(m.to.segment).live++
		}
	}
	n := int(w.keepFrom - l.segments[0].id)
	for _, s := range l.segments[:n] {
		if s.live != 0 {
			panic(fmt.Sprintf("raftlog: segment %d was removed with %d entries in use", s.id, s.live))
		}
		l.dropped = append(l.dropped, s.id)
	}
	l.segments = slices.Delete(l.segments, 0, n)
	l.truncating = false
}
