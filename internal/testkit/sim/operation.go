package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// verb is what an operation does to its group.
type verb uint8

const (
	// get reads the value alone, and scanOne the count and the value.
	get verb = iota
	scanOne
	// scanTwo goes on through the next group, if that is in the same range.
	scanTwo
	// The rest write. Each also adds one to the count, and files an entry under the
	// result. So the data itself says which attempts were applied, and in what order.
	put
	add
	// swap puts if the value is the one expected.
	swap
)

func (v verb) writes() bool { return v >= put }

func (v verb) String() string { return [...]string{"get", "scan", "scan", "put", "add", "swap"}[v] }

// unknown stands for a figure that an answer does not show.
const unknown = -1

// contents is a group's state.
type contents struct{ count, value int64 }

// operation is one call by a client, over all its attempts.
type operation struct {
	// id is its place in the history.
	id    int
	group group
	verb  verb
	// argument is what to put or add.
	argument, expected int64

	// ended is zero unless it succeeded, and saw is then the group as it left it.
	began, ended time.Duration
	saw          contents
	servedBy     ranges.NodeID
	// refusals has, for each attempt, any answer which said that it had no effect.
	refusals []*api.Error
}

func (op *operation) String() string {
	call := fmt.Sprintf("#%d %v %v", op.id, op.verb, op.group)
	if op.verb.writes() {
		call += fmt.Sprintf(" %d", op.argument)
	}
	if op.ended == 0 {
		return fmt.Sprintf("%s from %.3f, never answered", call, op.began.Seconds())
	}
	return fmt.Sprintf("%s from %.3f to %.3f at n%d saw %+v", call, op.began.Seconds(), op.ended.Seconds(), op.servedBy, op.saw)
}

func scan(start, end []byte) *api.Batch {
	return &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Scan{Scan: &api.Scan{Start: start, End: end}}}}}
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

func (op *operation) request(attempt int) *api.Request {
	g := op.group
	req := &api.Request{Space: g.space()}
	read := &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: g.key(valueKey)}}}
	switch op.verb {
	case get:
		req.Batch = &api.Batch{ThenOps: []*api.Op{read}}
	case scanOne:
		req.Batch = scan(g.key(countKey), g.key(endKey))
	case scanTwo:
		req.Batch = scan(g.key(countKey), (g + 1).key(endKey))
	case put, add, swap:
		req.Id = &api.RequestID{UnixMilli: epoch.Add(op.began).UnixMilli(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), uint64(op.id))}
		req.Batch = op.write(attempt, read)
	}
	return req
}

func (op *operation) write(attempt int, read *api.Op) *api.Batch {
	g, entry := op.group, op.group.key(entryKey)
	count := &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: g.key(countKey), Delta: 1}}}
	file := &api.Op{Op: &api.Op_Put{Put: &api.Put{
		Key: entry, KeySplices: []*api.Splice{{Offset: uint32(len(entry)), Width: 6}}, Value: fmt.Appendf(nil, "%d %d", op.id, attempt),
	}}}
	change := &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: g.key(valueKey), Value: decimal(op.argument)}}}
	if op.verb == add {
		change.Op = &api.Op_Add{Add: &api.Add{Key: g.key(valueKey), Delta: op.argument}}
	}
	b := &api.Batch{ThenOps: []*api.Op{count, file, change, read}}
	if op.verb == swap {
		b.Conditions = []*api.Condition{{Key: g.key(valueKey), Target: api.Target_TARGET_VALUE, Value: decimal(op.expected)}}
		b.ElseOps = []*api.Op{count, file, read}
	}
	return b
}

// contentsIn finds the group's count and value among kvs.
func contentsIn(kvs []*api.KeyValue, g group) contents {
	found := contents{unknown, unknown}
	for _, kv := range kvs {
		var err error
		switch name, mine := bytes.CutPrefix(kv.Key, groupNames[g]); {
		case mine && string(name) == countKey:
			found.count, err = strconv.ParseInt(string(kv.Value), 10, 64)
		case mine && string(name) == valueKey:
			found.value, err = strconv.ParseInt(string(kv.Value), 10, 64)
		}
		must(err)
	}
	return found
}

// succeed takes the answer that ends op. The count and the value exist from the start.
func (op *operation) succeed(now time.Duration, resp *api.Response) {
	results := resp.Result.Results
	op.ended, op.servedBy, op.saw = now, ranges.NodeID(resp.NodeId), contentsIn(results[len(results)-1].Kvs, op.group)
	if op.verb.writes() {
		op.saw.count = results[0].Number
	}
	if op.saw.value == unknown || op.saw.count == unknown && op.verb != get {
		violated(ranges.ID(resp.RangeId), "a key that always exists is missing: %v", op)
	}
}
