package raftlog

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// A frame's body is a run of records. Each is a kind and then varint fields.
type kind uint8

const (
	kindEntries    kind = iota + 1 // key, hard state, first index, count, {term, length<<1|conf, data}...
	kindReset                      // key, hard state, base: no entries remain
	kindCheckpoint                 // key, hard state, base: the entries after base remain
	kindDrop                       // key
	kindHighWater                  // node, process, position
	kindCensus                     // how many groups the log has, at the end of every write
	kindGCCount                    // the owner's count, in every write once it is not zero
)

// record is the decoded form. Its kind says which fields are set.
type record struct {
	kind      kind
	key       Key
	hard      HardState
	base      replica.Position
	entries   []storedEntry
	node      ranges.NodeID
	highWater ranges.HighWater
	groups    int
	gcCount   uint64
}

type storedEntry struct {
	Entry
	trailing int // bytes of the body that follow Data
}

func appendKey(buf []byte, k kind, key Key) []byte {
	return wire.Append(wire.Append(wire.Append(buf, k), key.Range), key.Replica)
}

func appendHardState(buf []byte, hs HardState) []byte {
	return wire.Append(wire.Append(wire.Append(buf, hs.Term), hs.Vote), hs.Commit)
}

// appendEntriesHead must be followed by count entries.
func appendEntriesHead(buf []byte, key Key, hs HardState, first uint64, count int) []byte {
	buf = appendHardState(appendKey(buf, kindEntries, key), hs)
	return wire.Append(wire.Append(buf, first), count)
}

// appendEntryHead must be followed by the entry's Data.
func appendEntryHead(buf []byte, term uint64, s shape) []byte {
	return wire.Append(wire.Append(buf, term), s)
}

func appendBase(buf []byte, k kind, key Key, hs HardState, base replica.Position) []byte {
	buf = appendHardState(appendKey(buf, k, key), hs)
	return wire.Append(wire.Append(buf, base.Index), base.Term)
}

func appendDrop(buf []byte, key Key) []byte { return appendKey(buf, kindDrop, key) }

func appendHighWater(buf []byte, node ranges.NodeID, w ranges.HighWater) []byte {
	buf = wire.Append(wire.Append(buf, kindHighWater), node)
	return wire.Append(wire.Append(buf, w.Process), w.Position)
}

func appendCensus(buf []byte, groups int) []byte {
	return wire.Append(wire.Append(buf, kindCensus), groups)
}

func appendGCCount(buf []byte, count uint64) []byte {
	return wire.Append(wire.Append(buf, kindGCCount), count)
}

// decode reads the next record into rec, reusing its list of entries. Their Data
// shares the reader's memory.
func (rec *record) decode(r *wire.Reader) error {
	*rec = record{entries: rec.entries[:0]}
	wire.Read(r, &rec.kind)
	switch rec.kind {
	case kindEntries:
		rec.decodeKey(r)
		rec.decodeHardState(r)
		rec.decodeEntries(r)
	case kindReset, kindCheckpoint:
		rec.decodeKey(r)
		rec.decodeHardState(r)
		wire.Read(r, &rec.base.Index)
		wire.Read(r, &rec.base.Term)
	case kindDrop:
		rec.decodeKey(r)
	case kindHighWater:
		wire.Read(r, &rec.node)
		wire.Read(r, &rec.highWater.Process)
		wire.Read(r, &rec.highWater.Position)
	case kindCensus:
		wire.Read(r, &rec.groups)
	case kindGCCount:
		wire.Read(r, &rec.gcCount)
	default:
		r.Fail()
	}
	return r.Err()
}

func (rec *record) decodeKey(r *wire.Reader) {
	wire.Read(r, &rec.key.Range)
	wire.Read(r, &rec.key.Replica)
}

func (rec *record) decodeHardState(r *wire.Reader) {
	wire.Read(r, &rec.hard.Term)
	wire.Read(r, &rec.hard.Vote)
	wire.Read(r, &rec.hard.Commit)
}

func (rec *record) decodeEntries(r *wire.Reader) {
	var first uint64
	wire.Read(r, &first)
	count := uint64(r.Count())
	if count > 0 && (first == 0 || first+count < first) {
		r.Fail()
		return
	}
	for i := range count {
		var term uint64
		var s shape
		wire.Read(r, &term)
		wire.Read(r, &s)
		rest, size := r.Rest(), s.size()
		if r.Err() != nil || size > len(rest) {
			r.Fail()
			return
		}
		*r = wire.NewReader(rest[size:])
		e := Entry{Index: first + i, Term: term, Conf: s.conf(), Data: rest[:size]}
		rec.entries = append(rec.entries, storedEntry{e, len(rest) - size})
	}
}
