package backuplog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// Visitor is shown a range's keys in order, each of which lasts until it returns. As in
// state.ReadExport, the record of a transaction's part is the value of an empty key.
type Visitor = func(*api.KeyValue) error

// Apply shows visit the numbered copy as its changes leave it. read gives the copy as it was taken.
func (o *Overlay) Apply(number int, read func(Visitor) error, visit Visitor) (err error) {
	it, err := o.db.NewIter(&pebble.IterOptions{
		LowerBound: binary.BigEndian.AppendUint32(nil, uint32(number)), UpperBound: binary.BigEndian.AppendUint32(nil, uint32(number+1)),
	})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, it.Close()) }()
	m := merge{changes: it, visit: visit, parts: map[string][]byte{}}
	m.readPartsAndSpans()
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
		if len(m.parts[name]) == 0 {
			continue
		}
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
	// parts has the record of each part that changed, by its group and ID. It is empty for one that was deleted.
	parts map[string][]byte
	// ahead has the deleted spans that start after the last key, in order. covering has those that hold that key.
	ahead, covering []deletedSpan
	kv              api.KeyValue
}

type deletedSpan struct {
	keys.Span
	at clock.Timestamp
}

func (m *merge) readPartsAndSpans() {
	it := m.changes
	for it.First(); it.Valid() && Kind(it.Key()[keyPrefixBytes-1]) != Write; it.Next() {
		key := slices.Clone(it.Key()[keyPrefixBytes:])
		at, data := splitValue(slices.Clone(it.Value()))
		if Kind(it.Key()[keyPrefixBytes-1]) == Part {
			m.parts[string(key)] = data[idBytes:]
		} else {
			m.ahead = append(m.ahead, deletedSpan{keys.Span{Start: key[:len(key)-timeBytes], End: data}, at})
		}
	}
	slices.SortFunc(m.ahead, func(a, b deletedSpan) int { return bytes.Compare(a.Start, b.Start) })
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
	if err := m.changes.Error(); err != nil || m.deletedAfter(kv.Key, 0) {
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
	if _, changed := m.parts[name]; !changed {
		m.parts[name] = slices.Clone(encoded)
	}
	return nil
}

func (m *merge) takeWrite() error {
	defer m.changes.Next()
	key := m.changes.Key()[keyPrefixBytes:]
	at, data := splitValue(m.changes.Value())
	if len(data) == 0 || m.deletedAfter(key, at) {
		return nil
	}
	if err := decodePut(&m.kv, key, data); err != nil {
		return err
	}
	return m.visit(&m.kv)
}

// deletedAfter reports whether a span that has key was deleted after the given time. Keys must come in order.
func (m *merge) deletedAfter(key []byte, at clock.Timestamp) bool {
	for len(m.ahead) > 0 && bytes.Compare(m.ahead[0].Start, key) <= 0 {
		m.covering, m.ahead = append(m.covering, m.ahead[0]), m.ahead[1:]
	}
	m.covering = slices.DeleteFunc(m.covering, func(s deletedSpan) bool { return !s.Contains(key) })
	return slices.ContainsFunc(m.covering, func(s deletedSpan) bool { return s.at > at })
}
