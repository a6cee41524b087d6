package backuplog

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// Visitor is shown a range's keys in order, each of which lasts until it returns. As in
// state.ReadExport, the record of a transaction's part is the value of an empty key.
type Visitor = func(*api.KeyValue) error

// Apply shows visit the numbered copy as its changes leave it. read gives the copy as it was taken.
func (o *Overlay) Apply(number int, read func(Visitor) error, visit Visitor) (err error) {
	var its [Write + 1]*pebble.Iterator
	for kind := Part; kind <= Write; kind++ {
		if its[kind], err = o.db.NewIter(&pebble.IterOptions{LowerBound: appendPrefix(nil, number, kind), UpperBound: appendPrefix(nil, number, kind+1)}); err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, its[kind].Close()) }()
		its[kind].First()
	}
	it := its[Write]
	m := merge{changes: it, visit: visit, parts: map[string][]byte{}, deleted: deletedSpans{ahead: its[DeletedSpan]}, partChanges: its[Part], partPrefix: appendPrefix(nil, number, Part)}
	if err := m.readParts(); err != nil {
		return err
	}
	if err := read(m.takeCopied); err != nil {
		return err
	}
	for it.Valid() {
		if err := m.takeWrite(); err != nil {
			return err
		}
	}
	if err := it.Error(); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(m.parts)) {
		if err := visit(&api.KeyValue{Value: m.parts[name]}); err != nil {
			return err
		}
	}
	return nil
}

// merge walks a copy and its changes side by side.
type merge struct {
	// changes is at the next Write.
	changes *pebble.Iterator
	visit   Visitor
	deleted deletedSpans
	// partChanges has every part that changed, under partPrefix. Nearly all of them have been deleted.
	partChanges *pebble.Iterator
	partPrefix  []byte
	// parts has the record of each part that is left, by its group and ID.
	parts map[string][]byte
	kv    api.KeyValue
}

func (m *merge) readParts() error {
	for it := m.partChanges; it.Valid(); it.Next() {
		if _, data := splitValue(it.Value()); len(data) > idBytes {
			m.parts[string(it.Key()[keyPrefixBytes:])] = slices.Clone(data[idBytes:])
		}
	}
	return m.partChanges.Error()
}

// takeCopied passes on the writes up to a key of the copy, and then that key unless it has changed.
func (m *merge) takeCopied(kv *api.KeyValue) error {
	if len(kv.Key) == 0 {
		return m.takeCopiedPart(kv.Value)
	}
	for m.changes.Valid() {
		order := bytes.Compare(m.changes.Key()[keyPrefixBytes:], kv.Key)
		if order > 0 {
			break
		}
		if err := m.takeWrite(); err != nil || order == 0 {
			return err
		}
	}
	// A change that could not be read must not let the old value through, since a repeated restore would keep that.
	deleted, err := m.deleted.after(kv.Key, 0)
	if err = cmp.Or(err, m.changes.Error()); err != nil || deleted {
		return err
	}
	return m.visit(kv)
}

func (m *merge) takeCopiedPart(encoded []byte) error {
	record, err := txn.DecodeRecord(encoded)
	if err != nil {
		return err
	}
	name := string(record.Group) + string(record.ID[:])
	if key := append(slices.Clip(m.partPrefix), name...); !m.partChanges.SeekGE(key) || !bytes.Equal(m.partChanges.Key(), key) {
		m.parts[name] = slices.Clone(encoded)
	}
	return m.partChanges.Error()
}

func (m *merge) takeWrite() error {
	defer m.changes.Next()
	key := m.changes.Key()[keyPrefixBytes:]
	at, data := splitValue(m.changes.Value())
	if deleted, err := m.deleted.after(key, at); err != nil || deleted || len(data) == 0 {
		return err
	}
	if err := decodePut(&m.kv, key, data); err != nil {
		return err
	}
	return m.visit(&m.kv)
}
