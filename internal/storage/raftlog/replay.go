package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// errSpare means that the log ends before the segment.
var errSpare = errors.New("the segment is a spare")

// Open replays the log in dir, or makes one. Entries up to applied(key) start out
// released. A write that a crash left unfinished is cut off, and all the rest is
// durable when Open returns. It changes no file of a log that it refuses with
// ErrCorrupt or ErrVersion.
func Open(fs vfs.FS, dir string, applied func(Key) uint64, opts Options) (*Log, error) {
	opts.SegmentBytes = cmp.Or(opts.SegmentBytes, 8<<20)
	opts.SegmentEntries = cmp.Or(opts.SegmentEntries, 1<<16)
	f, err := openFiles(directory{fs: fs, path: dir}, opts)
	if err != nil {
		return nil, err
	}
	l := &Log{opts: opts, files: f, highWaters: map[ranges.NodeID]ranges.HighWater{}}
	r := replayer{log: l, applied: applied}
	var tail scanned
	for id := f.first; id <= f.last; id++ {
		switch found, err := r.segment(id); {
		case errors.Is(err, errSpare):
			if err := f.checkSparesAfter(id); err != nil {
				return nil, err
			}
			f.last, l.segments = id-1, l.segments[:len(l.segments)-1]
		case err != nil:
			return nil, fmt.Errorf("%s: %w", f.segment(id), err)
		default:
			tail = found
		}
	}
	// The next segment's label shows whether one has lost anything, so only the last can leave a doubt.
	if tail.doubt != nil {
		return nil, fmt.Errorf("%s: %w", f.segment(f.last), tail.doubt)
	}
	if err := r.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	if err := l.resume(tail); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return l, nil
}

// checkSparesAfter makes sure that the log has not gone on beyond a file that looks like a spare,
// as it would have if the disk had lost every write to that file. Damage to a later spare is harmless.
func (f *files) checkSparesAfter(spare segmentID) error {
	for id := spare + 1; id <= f.lastNamed(); id++ {
		file, err := f.fs.Open(f.segment(id))
		if err != nil {
			continue
		}
		data := make([]byte, labelSize)
		n, _ := file.ReadAt(data, 0) // A label that cannot be read does not decode.
		_ = file.Close()             // Nothing was written, so nothing can be lost.
		if l, err := decodeLabel(segmentMagic, data[:n]); err == nil && l.segment == id && ranges.LogPosition(l.value) != notStarted {
			return fmt.Errorf("%s: %w: it is labelled as a spare, and segment %d has been used", f.segment(spare), ErrCorrupt, id)
		}
	}
	return nil
}

// resume replaces the last segment with a copy of the part that replay accepted.
// That cuts a torn write, whose remains could be mistaken for part of a later one.
// It is needed even with nothing to cut: what we read may be only in the page
// cache, and after a failed sync another sync would not write it.
func (l *Log) resume(tail scanned) error {
	f, content := l.files, tail.content
	if end := len(content) / sectorSize; f.last > f.framedThrough {
		content = appendBlanks(content, end, f.roomAfter(end, 0))
	}
	// This syncs the directory too, and so the manifest that the sweep relies on.
	if err := f.setTail(f.last, content); err != nil {
		return err
	}
	l.torn, l.synced = tail.torn, address{f.last, tail.end + 1}
	l.unsaved = slices.Sorted(maps.Keys(l.highWaters))
	l.keepBarsUnsaved()
	l.prepare()
	return f.sweepLeftovers()
}

// scanned is what one segment holds.
type scanned struct {
	writes []storedWrite
	// doubt is set unless the segment proves that no synced write followed these.
	doubt error
	// content is the file without the unfinished write, of torn bytes, that may follow it.
	content []byte
	torn    int64
	// mended counts the sectors that were corrected.
	mended int
	// end is the address after content.
	end uint32
}

// storedWrite is a whole write, whose body ends at end.
type storedWrite struct {
	position ranges.LogPosition
	body     []byte
	end      address
}

// replayer rebuilds the index from records.
type replayer struct {
	log     *Log
	applied func(Key) uint64
	record  record
	// census is how many groups the latest sound write says that there are.
	census int
	// beforeGap, if set, is called before a damaged write is passed over.
	beforeGap func()
}

func (r *replayer) segment(id segmentID) (found scanned, err error) {
	l := r.log
	l.segments = append(l.segments, segment{id: id})
	data, holed, err := readSegment(l.files.fs, l.files.segment(id))
	if errors.Is(err, os.ErrNotExist) {
		return found, fmt.Errorf("%w: the file is missing", ErrCorrupt)
	} else if err != nil {
		return found, err
	}
	labelled, err := decodeLabel(segmentMagic, data)
	after := ranges.LogPosition(labelled.value)
	switch {
	case errors.Is(err, ErrCorrupt) && id > l.files.first && sectors(data).untouchedSince(l.position):
		return found, errSpare // Only its label is damaged, and it holds nothing.
	case err != nil:
		return found, err
	case holed && labelled.version == 1:
		return found, fmt.Errorf("%w: part of it cannot be read", ErrCorrupt) // In that version, zeros could pass for its end.
	case labelled.segment != id:
		return found, fmt.Errorf("%w: the file holds segment %d", ErrCorrupt, labelled.segment)
	case after == notStarted:
		// The label is synced before the first write, so a later write here shows that the disk has lost that.
		if _, _, later := sectors(data).nextStart(1, l.position); later || id == l.files.first {
			return found, fmt.Errorf("%w: it is labelled as a spare, and has been used", ErrCorrupt)
		}
		return found, errSpare
	case after < l.position:
		return found, fmt.Errorf("%w: it follows write %d, but the segment before it ends with write %d", ErrCorrupt, after, l.position)
	case id == l.files.first:
		l.position = after
	}
	r.reach(after)

	if labelled.version == 1 {
		found, l.files.framedThrough = scanFrames(id, data, after), id
	} else {
		found = scanSectors(id, data, after)
	}
	l.active().bytes, l.mended = int64(found.end), l.mended+found.mended
	for _, w := range found.writes {
		r.reach(w.position - 1)
		if err := r.frame(w.body, w.end); err != nil {
			return found, fmt.Errorf("%w: write %d: %w", ErrCorrupt, w.position, err)
		}
		l.position = w.position
	}
	return found, nil
}

// reach passes over any damaged writes up to the position p. They could have changed any
// group in any way, so a later record must show how each one's log goes on.
func (r *replayer) reach(p ranges.LogPosition) {
	l := r.log
	if p == l.position {
		return
	}
	if r.beforeGap != nil {
		r.beforeGap()
	}
	l.skipped, l.position = l.skipped+int(p-l.position), p
	for _, g := range l.groups {
		if !g.unsure {
			g.unsure, g.sure = true, g.hard.Commit
		}
	}
}

// check makes sure that every group is whole. After a damaged write that takes a later
// record with the group's term, vote and last entries. If those do not follow on from the
// earlier ones, the group starts with them.
func (r *replayer) check() error {
	l := r.log
	for _, g := range l.groups {
		if first := g.base.Index + 1; g.adrift && l.skipped > 0 && first <= g.Last() {
			g.holed = first > r.applied(g.key)
			g.advance(replica.Position{Index: first, Term: g.term(first)})
		}
		if g.adrift || g.unsure {
			return fmt.Errorf("%w: %d writes are damaged, and range %d lacks what comes before or after entry %d", ErrCorrupt, l.skipped, g.key.Range, g.base.Index+1)
		}
	}
	// A group whose every record was in a damaged write would start again without its vote.
	// The census also counts those that the durable state does not have, such as a split's right half.
	unseen := func(key Key) bool {
		_, found := l.find(key)
		return !found
	}
	if l.skipped > 0 && (len(l.groups) < r.census || l.opts.Expected == nil || slices.ContainsFunc(l.opts.Expected, unseen)) {
		return fmt.Errorf("%w: %d writes are damaged, and may hold a replica's only records", ErrCorrupt, l.skipped)
	}
	return nil
}

// frame applies the records of a body that ends at end.
func (r *replayer) frame(body []byte, end address) error {
	l, rec := r.log, &r.record
	for in := wire.NewReader(body); in.More(); {
		if err := rec.decode(&in); err != nil {
			return err
		}
		switch rec.kind {
		case kindHighWater:
			l.highWaters[rec.node] = rec.highWater
		case kindCensus:
			r.census = rec.groups
		case kindGCCount:
			l.gcCount = rec.gcCount
		case kindDrop:
			l.forget(rec.key)
		default:
			_, known := l.find(rec.key)
			g := l.Group(rec.key)
			// A group's first records may have been in a damaged write. A later vote alone
			// must not bring it back without the entries that it had acknowledged.
			g.unsure = g.unsure || !known && l.skipped > 0
			r.group(g, end)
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
	g.unsure = g.unsure && rec.kind != kindReset && len(rec.entries) == 0
}

// leadsTo reports whether the entries before e, from before a damaged write, are certain to be
// the ones that e was appended to. A committed entry is never replaced. And two entries of
// one term are from one leader's log, so they have the same entries before them.
func (g *Group) leadsTo(e Entry) bool {
	return e.Index-1 <= max(g.sure, g.base.Index) || g.term(e.Index-1) == e.Term
}

func (r *replayer) entries(g *Group, end address) {
	entries := r.record.entries
	if first := entries[0].Index; first <= g.base.Index || first > g.Last()+1 || g.unsure && !g.leadsTo(entries[0].Entry) {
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
			g.keep(bytes.Clone(e.Data)) // A view would pin the whole segment.
		}
	}
	r.log.active().written += len(entries)
}
