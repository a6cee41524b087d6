package state

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/keys"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/wire"
)

// The store's keys, in order. Only a range's own three records name it, so a split
// moves no data.
//
//	f                                    the format version
//	i bucket                             nothing: see Writer.clear
//	i bucket space group time nonce      a request's encoded response
//	r range d                            its descriptor
//	r range p                            its progress
//	r range t                            its tombstone
//	u space key                          version, revisions and value
const (
	idPrefix    = 'i'
	rangePrefix = 'r'
	dataPrefix  = 'u'

	descriptorSuffix = 'd'
	progressSuffix   = 'p'
	tombstoneSuffix  = 't'

	dataPrefixLen = 2
	rangeKeyLen   = 10
	idBucketLen   = 5
)

var formatKey = []byte{'f'}

// extent is the store's keys from lo up to, and not including, hi.
type extent struct{ lo, hi []byte }

func (x extent) contains(key []byte) bool { return keys.Span{Start: x.lo, End: x.hi}.Contains(key) }

func prefixExtent(prefix byte) extent { return extent{[]byte{prefix}, []byte{prefix + 1}} }

func rangeKey(buf []byte, id ranges.ID, suffix byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buf, rangePrefix), uint64(id)), suffix)
}

func dataKey(buf []byte, space api.Space, key []byte) []byte {
	return append(append(buf, dataPrefix, byte(space)), key...)
}

// dataExtent builds its result in the memory of reuse.
func dataExtent(reuse extent, space api.Space, span keys.Span) extent {
	endSpace := space
	if len(span.End) == 0 {
		endSpace++
	}
	return extent{dataKey(reuse.lo[:0], space, span.Start), dataKey(reuse.hi[:0], endSpace, span.End)}
}

func appendRecord(buf []byte, r batch.Record) []byte {
	buf = wire.Append(wire.Append(buf, r.Version), r.CreateRevision)
	return append(wire.Append(buf, r.ModRevision-r.CreateRevision), r.Value...)
}

func decodeRecord(key, data []byte) (rec batch.Record, err error) {
	r := wire.NewReader(data)
	wire.Read(&r, &rec.Version)
	wire.Read(&r, &rec.CreateRevision)
	wire.Read(&r, &rec.ModRevision)
	rec.ModRevision += rec.CreateRevision
	rec.Value = r.Rest()
	if r.Err() != nil || !rec.Exists() {
		return rec, fmt.Errorf("%w: the record of %q", ErrCorrupt, key)
	}
	return rec, nil
}

// bucket is a stretch of 131 s of request IDs' times. It leads their keys, so one
// range deletion forgets the old IDs of every range.
type bucket uint32

const bucketBits = 17

func bucketOf(unixMilli int64) bucket { return bucket(max(unixMilli, 0) >> bucketBits) }

// firstBucket returns the oldest bucket that a range with the given mark needs.
func firstBucket(mark clock.Wall) bucket { return bucketOf(mark.UnixMilli()) }

func (b bucket) appendPrefix(buf []byte) []byte {
	return binary.BigEndian.AppendUint32(append(buf, idPrefix), uint32(b))
}

// bucketOfKey reports false if key is not a request ID's.
func bucketOfKey(key []byte) (bucket, bool) {
	if len(key) < idBucketLen || key[0] != idPrefix {
		return 0, false
	}
	return bucket(binary.BigEndian.Uint32(key[1:])), true
}

// appendGroup escapes and ends group so that, whatever follows it, IDs sort as
// their groups do. That keeps them on the right side of a split.
func (b bucket) appendGroup(buf []byte, space api.Space, group []byte) []byte {
	buf = append(b.appendPrefix(buf), byte(space))
	for part := range bytes.SplitSeq(group, []byte{0}) {
		buf = append(append(buf, part...), 0, 0xff)
	}
	buf[len(buf)-1] = 0
	return buf
}

func idKey(buf []byte, space api.Space, group []byte, id *api.RequestID) []byte {
	buf = bucketOf(id.UnixMilli).appendGroup(buf, space, group)
	return append(binary.BigEndian.AppendUint32(buf, uint32(id.UnixMilli)), id.Nonce...)
}

// extent returns where the bucket has the IDs of span, whose bounds are groups.
func (b bucket) extent(space api.Space, span keys.Span) extent {
	endSpace := space
	if len(span.End) == 0 {
		endSpace++
	}
	return extent{b.appendGroup(nil, space, span.Start), b.appendGroup(nil, endSpace, span.End)}
}
