package state

import (
	"bytes"
	"encoding/binary"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// The store's keys, in order. Only a range's own records name it, so a split
// moves no data.
//
//	f                                    the format version
//	g                                    which buckets of request IDs have been forgotten
//	i bucket                             nothing: see Writer.Clear
//	i bucket space group time nonce      a request's digest and response
//	i parts space group time nonce       a part of a transaction: see parts.go
//	n ...                                this node's notes on splits: see notes.go
//	r 0 b, s 0 b                         the count of replica GCs, and its spare
//	r range d                            its descriptor
//	r range p                            its progress
//	r range t                            its tombstone
//	s range d, s range p                 its descriptor and progress again, in another table
//	t range                              its tombstone again, in another table
//	u space key                          checksum, version, revisions and value
//
// A range owns three families of these. Each sorts by key group, and so follows a split.
// cursor.extents lists them all, for snapshots, salvage and removal.
//
//	family          forgotten by age    in checksums    in backups
//	request IDs     yes                 no              no
//	parts           no                  yes             yes
//	users' keys     no                  yes             yes
const (
	idPrefix    = 'i'
	rangePrefix = 'r'
	dataPrefix  = 'u'

	gcCountSuffix    = 'b'
	descriptorSuffix = 'd'
	progressSuffix   = 'p'
	tombstoneSuffix  = 't'

	dataPrefixLen = 2
	rangeKeyLen   = 10
	idBucketLen   = 5
)

var formatKey, forgottenKey = []byte{'f'}, []byte{'g'}

// extent is the store's keys from lo up to, and not including, hi.
type extent struct{ lo, hi []byte }

func (x extent) contains(key []byte) bool { return keys.Span{Start: x.lo, End: x.hi}.Contains(key) }

// with returns the least extent that covers both. The zero extent covers nothing.
func (x extent) with(y extent) extent {
	if x.lo == nil || bytes.Compare(y.lo, x.lo) < 0 {
		x.lo = y.lo
	}
	if bytes.Compare(y.hi, x.hi) > 0 {
		x.hi = y.hi
	}
	return x
}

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

// bucket is a stretch of 131 s of request IDs' times. It leads their keys, so one
// range deletion forgets the old IDs of every range.
type bucket uint32

const bucketBits = 17

func bucketOf(unixMilli int64) bucket { return bucket(max(unixMilli, 0) >> bucketBits) }

// firstBucket returns the oldest bucket that can have an ID from the given time on.
func firstBucket(from clock.Wall) bucket { return bucketOf(from.UnixMilli()) }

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
