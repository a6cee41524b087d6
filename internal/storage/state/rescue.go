package state

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Rescue stages all that can be read of snap, which may be of another engine, in place of
// Add. It leaves out the keys that are known to be lost, and values that fail their checksum,
// but only inside the spans in dispensable. It gives up as soon as stop returns an error.
// Each of spares stands in for its key or record if that is left out.
//
// If request IDs are lost, it raises the copy's mark past them, so that their retries are
// refused and do not apply twice. now is the cluster's time. It returns the keys that it left out.
func (in *Incoming) Rescue(snap *Snapshot, dispensable []keys.Span, spares Spares, now clock.Wall, stop func() error) (leftOut []keys.Span, err error) {
	data := dataExtent(extent{}, snap.State.Desc.Space, snap.State.Desc.Span)
	for p := (Piece{}); !p.last; {
		from := p.Next
		if p, err = snap.Piece(from); err == nil && p.Empty() {
			p.From = from
			err = in.skipDamage(snap, &p, dispensable, now)
			err = cmp.Or(err, p.fill(snap.State.Desc, spares))
			if skipped, hasKeys := (extent{p.From, p.Next}).within(data); hasKeys {
				leftOut = append(leftOut, skipped.span().Clone())
			}
		}
		if err == nil {
			err = stop()
		}
		if err == nil {
			err = in.Add(p)
		}
		if err != nil {
			return nil, err
		}
	}
	return leftOut, nil
}

// Spares is what a rescue has from elsewhere. Both lists are in key order.
type Spares struct {
	Keys []*api.KeyValue
	// Parts are from SoundParts, of copies that have applied the same writes.
	Parts []*api.KeyValue
}

// fill gives a piece that has no records those of spares that belong in it.
func (p *Piece) fill(desc *ranges.Descriptor, spares Spares) error {
	add := func(key, value []byte) {
		if (extent{p.From, p.Next}).contains(key) {
			p.records = wire.AppendBytes(wire.AppendBytes(p.records, key), value)
		}
	}
	for _, part := range spares.Parts {
		if _, err := partIn(part.Key, part.Value); err != nil || !partsBucket.extent(desc.Space, desc.Span).contains(part.Key) {
			return fmt.Errorf("the spare record %q is damaged, or is not of range %d", part.Key, desc.ID)
		}
		add(part.Key, part.Value)
	}
	for _, kv := range spares.Keys {
		add(dataKey(nil, desc.Space, kv.Key), appendRecord(nil, kv.Key, importedRecord(kv)))
	}
	return nil
}

// SoundParts returns all the records of the range's transactions that can be read, as the store has them.
func (s *Snapshot) SoundParts() (parts []*api.KeyValue, _ error) {
	desc := s.State.Desc
	all, data := partsBucket.extent(desc.Space, desc.Span), dataExtent(extent{}, desc.Space, desc.Span)
	for from := all.lo; all.contains(from); {
		p, err := s.Piece(from)
		if err == nil && p.Empty() {
			var bad extent
			bad, err = s.damageAt(from, data)
			p = Piece{Next: bad.hi}
		}
		if err == nil {
			err = eachRecord(p.records, func(key, value []byte) error {
				if _, bad := partIn(key, value); bad == nil {
					parts = append(parts, &api.KeyValue{Key: key, Value: value})
				}
				return nil
			})
		}
		if err != nil {
			return nil, err
		}
		from = p.Next
	}
	return parts, nil
}

// skipDamage makes an empty piece reach past the damage that stopped it.
func (in *Incoming) skipDamage(s *Snapshot, p *Piece, dispensable []keys.Span, now clock.Wall) error {
	desc := s.State.Desc
	data := dataExtent(extent{}, desc.Space, desc.Span)
	bad, err := s.damageAt(p.From, data)
	if err != nil {
		return err
	}
	if lost, hasKeys := bad.within(data); hasKeys {
		unlisted := []loss{{extent: lost}}
		for _, span := range dispensable {
			unlisted = without(unlisted, dataExtent(extent{}, desc.Space, span), anyLoss)
		}
		if len(unlisted) > 0 {
			return fmt.Errorf("%w: range %d has more damage than was known, at %q", ErrCorrupt, desc.ID, unlisted[0].lo)
		}
	} else {
		in.State.Mark = max(in.State.Mark, afterIDs(bad, now))
	}
	p.Next, p.last = bad.hi, bytes.Equal(bad.hi, data.hi)
	return nil
}

// damageAt returns the extent that cannot be read from the given key on.
func (s *Snapshot) damageAt(key []byte, data extent) (extent, error) {
	if s.losses.condemns(data) {
		return data, nil // Its request IDs go too, but no write keeps an effect that a retry could repeat.
	}
	for lost := range s.losses.ofContent() {
		for _, part := range []extent{prefixExtent(idPrefix), data} {
			if x, some := lost.within(part); some && x.contains(key) {
				return x, nil
			}
		}
	}
	return extent{key, keys.Next(key)}, withCursor(s.view, func(c *cursor) error {
		if value, found, err := c.get(key); err != nil || !found || !data.contains(key) || checkRecord(key, value) == nil {
			// The engine takes a bad block out by itself, and then lists its keys as lost.
			return fmt.Errorf("range %d has damage at %q whose extent is not known yet", s.State.Desc.ID, key)
		}
		// Once it is listed, the next plan allows for it.
		return s.engine.losses.ensure(extent{key, keys.Next(key)})
	})
}

// afterIDs returns a time that is later than every request ID in x. No range accepts an ID
// from further ahead than its lifetime.
func afterIDs(x extent, now clock.Wall) clock.Wall {
	unixMilli := now.Add(batch.IDLifetime).UnixMilli() + 1
	if last, known := bucketOfKey(x.hi); known {
		unixMilli = min(unixMilli, (int64(last)+1)<<bucketBits)
	}
	return clock.Wall(unixMilli * int64(time.Millisecond))
}

// ReadSnapshot shows visit each key of a snapshot that was saved to a file, once its chunk
// has been verified. What visit is shown lasts until it returns.
func ReadSnapshot(from io.Reader, visit func(*api.KeyValue) error) (Header, error) {
	var header Header
	from, err := unpacked(from)
	if err != nil {
		return header, err
	}
	chunks := chunkReader{from: from}
	body, err := chunks.next()
	if err == nil {
		_, err = header.decode(body)
	}
	for err == nil {
		if body, err = chunks.next(); err != nil || len(body) == 0 {
			break
		}
		err = eachKey(body, visit)
	}
	return header, err
}

// gzipMagic cannot begin a chunk, whose length would then be far above maxHeaderBytes.
const gzipMagic = "\x1f\x8b"

// unpacked also takes the files of releases before 0.4, which are not compressed.
func unpacked(file io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(file)
	if first, err := buffered.Peek(len(gzipMagic)); string(first) != gzipMagic {
		return buffered, err
	}
	return gzip.NewReader(buffered)
}

// eachKey shows visit the users' keys among some records.
func eachKey(records []byte, visit func(*api.KeyValue) error) error {
	return eachRecord(records, func(key, data []byte) error {
		if len(key) < dataPrefixLen || key[0] != dataPrefix {
			return nil
		}
		r, err := decodeRecord(key[dataPrefixLen:], data)
		if err != nil {
			return err
		}
		return visit(&api.KeyValue{Key: key[dataPrefixLen:], Value: r.Value, CreateRevision: r.CreateRevision, ModRevision: r.ModRevision, Version: r.Version, Writer: r.Writer})
	})
}
