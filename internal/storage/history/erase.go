package history

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Erase takes the effects of the unwanted records so far out of the files. To a reader of the files, those
// are then missing. It reads every segment, and calls rest after each, since it holds up the writing of others meanwhile.
func (l *Log) Erase(ctx context.Context, unwanted func(*Record) bool, rest func()) error {
	segments, err := l.endAll()
	for _, s := range segments {
		if err = errors.Join(err, ctx.Err()); err != nil {
			break
		}
		err = l.eraseFrom(s, unwanted)
		rest()
	}
	return err
}

// endAll returns the segments, once they have every record so far and take no more.
func (l *Log) endAll() ([]segment, error) {
	l.writer.mu.Lock()
	defer l.writer.mu.Unlock()
	l.writeAll()
	l.noteFailure(l.endSegment())
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.postponed {
		return nil, errors.New("the disk refuses the history of changes")
	}
	return slices.Clone(l.segments), nil
}

func (l *Log) eraseFrom(s segment, unwanted func(*Record) bool) error {
	l.writer.mu.Lock()
	defer l.writer.mu.Unlock()
	old, err := disk.ReadFile(l.fs, l.path(s))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var b block
	// No reader gets past a block that is torn or damaged, and nothing can say what it has. So it goes, with the rest.
	kept := make([]byte, 0, len(old))
	for file := bytes.NewReader(old); b.readAt(file, int64(len(kept))) == nil; kept = append(kept, b.data...) {
		b.erase(unwanted)
	}
	if bytes.Equal(kept, old) {
		return nil
	}
	return disk.WriteFile(l.fs, l.path(s), kept)
}

// erase leaves each record its length, so that readers keep their places.
func (b *block) erase(unwanted func(*Record) bool) {
	var record Record
	data := append(make([]byte, 0, len(b.data)), b.data[:headerBytes]...)
	for records := wire.NewReader(b.data[headerBytes:]); records.More() && record.read(&records) == nil; data = record.appendTo(data) {
		if record.erased = record.erased || unwanted(&record); record.erased {
			clear(record.Effects)
		}
	}
	b.data = data
	b.seal()
}
