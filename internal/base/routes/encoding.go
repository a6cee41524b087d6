package routes

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// A page is encoded as its first key, and then for each route its generation, its holder, its
// voters and its end. Numbers are unsigned varints, and voters follow their length in bytes.
// A key is how many bytes it shares with the key before, the length of the rest, and the rest.

// Limits on a page that is decoded. A few bytes can stand for a long key, so the size of
// the encoding does not bound the memory that it takes.
const (
	maxKeyBytes    = 8 << 10
	maxVoterBytes  = 1 << 10
	maxDecodedKeys = 4 << 20
)

// ErrMalformed means that some bytes are not an encoded page.
var ErrMalformed = errors.New("the page of routes is malformed")

// Encode returns the page that starts with key's route, or nil if that is not known. The page
// stops at a gap, at end unless that is empty, or with the route that takes it past maxBytes.
func (t *Table) Encode(key, end []byte, maxBytes int) []byte {
	var page, previous, start []byte
	keyBytes := 0
	for e := range t.From(key) {
		start = e.block.appendStart(start[:0], e.index)
		generation, voters := e.block.replicas(e.index)
		first := page == nil
		if first && generation == 0 {
			return nil
		}
		page, keyBytes = appendKey(page, previous, start), keyBytes+len(start)
		full := len(page) > maxBytes || keyBytes > maxDecodedKeys/2
		if !first && (generation == 0 || full || len(end) > 0 && bytes.Compare(start, end) >= 0) {
			return page
		}
		page = appendRoute(page, generation, e.Hint().Holder, voters)
		previous, start = start, previous
	}
	return appendKey(page, nil, nil)
}

// Encode returns p as Table.Encode would.
func (p Page) Encode() (page []byte) {
	var previous []byte
	for _, route := range p.Routes {
		page = appendRoute(appendKey(page, previous, route.Start), route.Generation, route.Hint.Holder, route.Voters)
		previous = route.Start
	}
	return appendKey(page, previous, p.End)
}

func appendRoute(page []byte, generation uint64, holder ranges.NodeID, voters Voters) []byte {
	return appendBytes(binary.AppendUvarint(binary.AppendUvarint(page, generation), uint64(holder)), voters)
}

func appendKey(page, previous, key []byte) []byte {
	shared := commonPrefix(previous, key)
	return appendBytes(binary.AppendUvarint(page, uint64(shared)), key[shared:])
}

// Decode is the inverse of Encode. The page refers to data's memory, and its holders are guesses.
func Decode(data []byte) (Page, error) {
	if len(data) == 0 {
		return Page{}, nil
	}
	d := decoder{rest: data, keys: make([]byte, 0, 2*len(data))}
	page := Page{Routes: make([]Route, 0, len(data)/16+1), End: d.key(nil)}
	for len(d.rest) > 0 && !d.failed {
		route := Route{Start: page.End, Generation: d.number(math.MaxUint64)}
		route.Hint.Holder = ranges.NodeID(d.number(math.MaxUint32))
		route.Voters = d.bytes(maxVoterBytes)
		page.Routes, page.End = append(page.Routes, route), d.key(route.Start)
		last := len(page.End) == 0 && len(d.rest) == 0
		d.failed = d.failed || route.Generation == 0 || !last && bytes.Compare(route.Start, page.End) >= 0
	}
	if d.failed || len(page.Routes) == 0 {
		return Page{}, ErrMalformed
	}
	return page, nil
}

// decoder returns zeros for what it cannot read, and remembers that it failed.
type decoder struct {
	rest, keys []byte
	failed     bool
}

func (d *decoder) number(limit uint64) uint64 {
	number, n := binary.Uvarint(d.rest)
	if n <= 0 || number > limit {
		d.failed = true
		return 0
	}
	d.rest = d.rest[n:]
	return number
}

func (d *decoder) bytes(limit int) []byte {
	n := int(d.number(uint64(limit)))
	if n > len(d.rest) {
		d.failed = true
		return nil
	}
	taken := d.rest[:n:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *decoder) key(previous []byte) []byte {
	from, shared := len(d.keys), int(d.number(uint64(len(previous))))
	d.keys = append(append(d.keys, previous[:shared]...), d.bytes(maxKeyBytes-shared)...)
	d.failed = d.failed || len(d.keys) > maxDecodedKeys
	return d.keys[from:len(d.keys):len(d.keys)]
}
