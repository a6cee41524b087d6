// Package backuplog has the files in which a continuous backup saves changes, and puts those
// changes back on top of a copy of the keys.
//
// Every record holds the whole new state of one thing, with the timestamp of the log entry that
// wrote it. The latest record of each thing wins. So records may be saved more than once, and
// replayed in any order.
package backuplog

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// Kind says what a record does. Backups keep these numbers. An Overlay also relies on their order.
type Kind uint8

const (
	// Part saves what a range stores of one part of a transaction. Its key is the key group, and
	// its data is the transaction's ID and then the encoded txn.Record, or nothing if that was deleted.
	Part Kind = iota + 1
	// DeletedSpan deletes from its key up to its data.
	DeletedSpan
	// Write has the key's version, revisions and value, or no data if the key was deleted.
	Write
)

const idBytes = len(txn.ID{})

// Record is one thing that a log entry changed.
type Record struct {
	Kind Kind
	Key  []byte
	Time clock.Timestamp
	Data []byte
}

// AppendRecords adds a change's records, which share its keys.
func AppendRecords(records []Record, c *api.Change) []Record {
	at := clock.Timestamp(c.Timestamp)
	for _, kv := range c.Puts {
		data := make([]byte, 0, 24+len(kv.Value))
		data = wire.Append(wire.Append(wire.Append(data, kv.Version), kv.CreateRevision), kv.ModRevision-kv.CreateRevision)
		records = append(records, Record{Write, kv.Key, at, append(data, kv.Value...)})
	}
	for _, key := range c.Deletes {
		records = append(records, Record{Write, key, at, nil})
	}
	for _, span := range c.DeletedSpans {
		records = append(records, Record{DeletedSpan, span.Start, at, span.End})
	}
	for _, part := range c.Parts {
		records = append(records, Record{Part, part.Group, at, slices.Concat(part.Id, part.Record)})
	}
	return records
}

// Overlaps reports whether the record is about any key in span.
func (r Record) Overlaps(span keys.Span) bool {
	return span.Contains(r.Key) || r.Kind == DeletedSpan && span.Overlaps(keys.Span{Start: r.Key, End: r.Data})
}

func (r Record) appendTo(buf []byte) []byte {
	return wire.AppendBytes(wire.Append(wire.AppendBytes(wire.Append(buf, r.Kind), r.Key), r.Time), r.Data)
}

// eachRecord decodes a block. The records share its memory.
func eachRecord(block []byte, visit func(Record) error) error {
	for from := wire.NewReader(block); from.More(); {
		var r Record
		wire.Read(&from, &r.Kind)
		r.Key = from.Bytes()
		wire.Read(&from, &r.Time)
		r.Data = from.Bytes()
		if from.Err() != nil || r.Kind < Part || r.Kind > Write || r.Time <= 0 || r.Kind == Part && len(r.Data) < idBytes {
			return fmt.Errorf("%w: it has a malformed record", ErrDamaged)
		}
		if err := visit(r); err != nil {
			return err
		}
	}
	return nil
}

// decodePut fills kv from the data of a Write. It shares the memory of both arguments.
func decodePut(kv *api.KeyValue, key, data []byte) error {
	from := wire.NewReader(data)
	wire.Read(&from, &kv.Version)
	wire.Read(&from, &kv.CreateRevision)
	wire.Read(&from, &kv.ModRevision)
	kv.Key, kv.Value, kv.ModRevision = key, from.Rest(), kv.CreateRevision+kv.ModRevision
	if from.Err() != nil {
		return fmt.Errorf("the saved write to %q: %w", key, from.Err())
	}
	return nil
}
