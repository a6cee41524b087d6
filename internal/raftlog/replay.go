package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/disk"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
	"tallybrook.example/leasekeeper/internal/wire"
)

// Open replays the log in dir, or makes one. Entries up to applied(key) start out
// released. A write that a crash left unfinished is cut off, and all the rest is
// durable when Open returns. It changes no file of a log that it refuses with
// ErrCorrupt or ErrVersion.
func Open(fs vfs.FS, dir string, applied func(Key) uint64, opts Options) (*Log, error) {
	opts.SegmentBytes = cmp.Or(opts.SegmentBytes, 8<<20)
	opts.SegmentEntries = cmp.Or(opts.SegmentEntries, 1<<16)
	f, err := openFiles(directory{fs, dir})
	if err != nil {
		return nil, err
	}
	l := &Log{opts: opts, files: f, witnesses: map[ranges.NodeID]Witness{}}
	r := replayer{log: l, applied: applied}
	var tail *scanner
	for id := f.first; id <= f.last; id++ {
		if tail, err = r.segment(id); err != nil {
			return nil, fmt.Errorf("%s: %w", f.segment(id), err)
		}
	}
	for _, g := range l.groups {
		if g.adrift {
			return nil, fmt.Errorf("%s: %w: range %d lacks what comes before entry %d", dir, ErrCorrupt, g.key.Range, g.base.Index+1)
		}
	}
	if err := l.resume(tail); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return l, nil
}

// resume replaces the last segment with a copy of the part that replay accepted.
// That cuts a torn write, whose remains could be mistaken for part of a later one.
// It is needed even with nothing to cut: what we read may be only in the page
// cache, and after a failed sync another sync would not write it.
func (l *Log) resume(tail *scanner) error {
	l.torn = int64(len(tail.data)) - int64(tail.at.offset)
	content := tail.data[:tail.at.offset]
	if len(content) > labelSize && !tail.receipt {
		content = append(content, make([]byte, headerSize)...)
		receipt(l.position).put(content[tail.at.offset:], tail.at)
	}
	// This syncs the directory too, and so the manifest that the sweep relies on.
	if err := l.files.setTail(tail.at.segment, content); err != nil {
		return err
	}
	l.active().bytes = int64(len(content))
	l.synced = address{tail.at.segment, uint32(len(content))}
	l.prepare()
	return l.files.sweepLeftovers()
}

// replayer rebuilds the index from records.
type replayer struct {
	log     *Log
	applied func(Key) uint64
	record  record
}

func (r *replayer) segment(id segmentID) (*scanner, error) {
	l := r.log
	data, err := disk.ReadFile(l.files.fs, l.files.segment(id))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: the file is missing", ErrCorrupt)
	} else if err != nil {
		return nil, err
	}
	labelled, after, err := decodeLabel(segmentMagic, data)
	switch {
	case err != nil:
		return nil, err
	case labelled != id:
		return nil, fmt.Errorf("%w: the file holds segment %d", ErrCorrupt, labelled)
	case id != l.files.first && Position(after) != l.position:
		return nil, fmt.Errorf("%w: it follows write %d, but the segment before it ends with write %d", ErrCorrupt, after, l.position)
	}

	l.segments = append(l.segments, segment{id: id, bytes: int64(len(data))})
	s := &scanner{data: data, at: address{id, labelSize}, position: Position(after)}
	for body, ok := s.next(); ok; body, ok = s.next() {
		if err := r.frame(body, s.at); err != nil {
			return nil, fmt.Errorf("%w: write %d: %w", ErrCorrupt, s.position, err)
		}
	}
	if s.stoppedShort() {
		return nil, fmt.Errorf("%w: write %d was synced, but is damaged at or after byte %d", ErrCorrupt, s.position+1, s.at.offset)
	}
	l.position = s.position
	return s, nil
}

// frame applies the records of a body that ends at end.
func (r *replayer) frame(body []byte, end address) error {
	l, rec := r.log, &r.record
	for in := wire.NewReader(body); in.More(); {
		if err := rec.decode(&in); err != nil {
			return err
		}
		switch rec.kind {
		case kindWitness:
			l.witnesses[rec.node] = rec.witness
		case kindDrop:
			l.forget(rec.key)
		default:
			r.group(l.Group(rec.key), end)
		}
	}
	return nil
}

// group applies a record to a group whose earlier records may have been truncated
// away. So entries need not fit what is there, and a checkpoint may speak of entries
// that are gone. The checkpoint of the last truncation then makes the group whole.
func (r *replayer) group(g *Group, end address) {
	rec := &r.record
	g.hard = rec.hard
	switch {
	case rec.kind == kindReset, rec.kind == kindCheckpoint && rec.base.Index > g.Last():
		g.reset(rec.base)
	case rec.kind == kindCheckpoint && rec.base.Index >= g.base.Index:
		g.advance(rec.base)
	case len(rec.entries) > 0:
		r.entries(g, end)
	}
}

func (r *replayer) entries(g *Group, end address) {
	entries := r.record.entries
	if first := entries[0].Index; first <= g.base.Index || first > g.Last()+1 {
		g.reset(replica.Position{Index: first - 1})
		g.adrift = true
	} else {
		g.discardFrom(first)
	}
	applied := r.applied(g.key)
	for _, e := range entries {
		at := address{end.segment, end.offset - uint32(e.trailing+len(e.Data))}
		g.push(e.Term, slot{at, shapeOf(e.Entry), checksum(e.Data)})
		if e.Index > applied {
			g.cache = append(g.cache, bytes.Clone(e.Data)) // A view would pin the whole segment.
		}
	}
	r.log.active().written += len(entries)
}
