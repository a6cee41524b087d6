package kvframes

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"tallybrook.example/leasekeeper/api"
)

// The generated decoder makes three allocations for each key that a response has, and five
// more for the response. This one makes two for the answer to a Get, and four for a list of
// any length. It knows only the fields of an ordinary result, and leaves anything else to the
// generated one. Keys and values share one copy of their response, and never of a whole frame.

// maxDepth is past the nesting of any ordinary result.
const maxDepth = 8

// fixed64 is above the number of every field that is known here.
const fixed64 = 1000

// fields walks an encoded message. It fails at anything but a varint, a fixed64 or a string of bytes.
type fields struct {
	rest   []byte
	failed bool

	// These are the present field's. Its tag is its number, negated for a string of bytes, and with
	// fixed64 added for one of those.
	tag    int
	number uint64
	bytes  []byte
}

func (f *fields) next() bool {
	if len(f.rest) == 0 {
		return false
	}
	tag, tagBytes := varint(f.rest)
	kind, rest := protowire.Type(tag&7), f.rest[max(tagBytes, 0):]
	value, n := varint(rest)
	if kind == protowire.Fixed64Type {
		value, n = protowire.ConsumeFixed64(rest)
	}
	switch f.tag, f.number, f.rest = int(tag>>3), value, rest[max(n, 0):]; {
	case tagBytes < 0 || n < 0 || f.tag == 0 || tag>>3 >= fixed64:
	case kind == protowire.Fixed64Type:
		f.tag += fixed64
		return true
	case kind == protowire.VarintType:
		return true
	case kind == protowire.BytesType && value <= uint64(len(f.rest)):
		// The capacity is cut too, or a caller that appended to one value would write over the next.
		f.tag, f.bytes, f.rest = -f.tag, f.rest[:value:value], f.rest[value:]
		return true
	}
	f.failed = true
	return false
}

// varint is protowire.ConsumeVarint, with no call for the usual case.
func varint(data []byte) (value uint64, size int) {
	if len(data) > 0 && data[0] < 0x80 {
		return uint64(data[0]), 1
	}
	return protowire.ConsumeVarint(data)
}

// count returns how many fields with the given tag an encoded message has.
func count(data []byte, tag int) (n int) {
	for f := (fields{rest: data}); f.next(); {
		if f.tag == tag {
			n++
		}
	}
	return n
}

// decodeResponses keeps none of data's memory.
func decodeResponses(data []byte) (*api.Responses, error) {
	frame := &api.Responses{Responses: make([]*api.Response, 0, count(data, -1))}
	for rest := data; len(rest) > 0; {
		f := fields{rest: rest}
		if !f.next() || f.tag != -1 {
			// The other fields follow the responses.
			return frame, frame.UnmarshalVT(rest)
		}
		resp := decodeResult(f.bytes)
		if resp == nil {
			resp = &api.Response{}
			if err := resp.UnmarshalVT(f.bytes); err != nil {
				return nil, err
			}
		}
		frame.Responses, rest = append(frame.Responses, resp), f.rest
	}
	return frame, nil
}

// answer is a response, and room for the parts of one that has a single key.
type answer struct {
	resp   api.Response
	result api.BatchResult
	op     single[api.OpResult]
	kv     single[api.KeyValue]
}

// single is room for a list of one.
type single[T any] struct {
	item [1]T
	list [1]*T
}

// makeList returns pointers to n new items, which are in room if that is free and will do.
func makeList[T any](n int, room *single[T]) []*T {
	switch {
	case n == 0:
		return nil
	case n == 1 && room.list[0] == nil:
		room.list[0] = &room.item[0]
		return room.list[:]
	}
	items, list := make([]T, n), make([]*T, n)
	for i := range list {
		list[i] = &items[i]
	}
	return list
}

// decodeResult returns nil for a response that is not an ordinary result.
func decodeResult(data []byte) *api.Response {
	a := new(answer)
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1:
			a.resp.Tag = f.number
		case -2:
			if a.resp.Result != nil || !a.decodeBatch(&a.result, bytes.Clone(f.bytes), 0) {
				return nil
			}
			a.resp.Result = &a.result
		case 4:
			a.resp.Revision = int64(f.number)
		case 5:
			a.resp.RangeId = f.number
		case 6:
			a.resp.LeaseSequence = f.number
		case 7:
			a.resp.NodeId = uint32(f.number)
		case 8:
			a.resp.RecoveryEpoch = f.number
		case fixed64 + 9:
			a.resp.Timestamp = int64(f.number)
		default:
			return nil
		}
	}
	if f.failed {
		return nil
	}
	return &a.resp
}

func (a *answer) decodeBatch(result *api.BatchResult, data []byte, depth int) bool {
	result.Results = makeList(count(data, -3), &a.op)
	f := fields{rest: data}
	for ops := result.Results; f.next(); {
		switch f.tag {
		case 1:
			result.Succeeded = f.number != 0
		case 2:
			result.FailedCondition = uint32(f.number)
		case -3:
			if !a.decodeOp(ops[0], f.bytes, depth) {
				return false
			}
			ops = ops[1:]
		default:
			return false
		}
	}
	return !f.failed
}

func (a *answer) decodeOp(op *api.OpResult, data []byte, depth int) bool {
	op.Kvs = makeList(count(data, -1), &a.kv)
	f := fields{rest: data}
	for kvs := op.Kvs; f.next(); {
		switch f.tag {
		case -1:
			if !decodeKeyValue(kvs[0], f.bytes) {
				return false
			}
			kvs = kvs[1:]
		case 2:
			op.Number = int64(f.number)
		case -3:
			op.Resume = f.bytes
		case -4:
			if op.Batch != nil || depth == maxDepth {
				return false
			}
			if op.Batch = new(api.BatchResult); !a.decodeBatch(op.Batch, f.bytes, depth+1) {
				return false
			}
		case -9:
			if op.Posted != nil {
				return false
			}
			if op.Posted = new(api.Posted); op.Posted.UnmarshalVTUnsafe(f.bytes) != nil {
				return false
			}
		default:
			return false
		}
	}
	return !f.failed
}

func decodeKeyValue(kv *api.KeyValue, data []byte) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case -1:
			kv.Key = f.bytes
		case -2:
			kv.Value = f.bytes
		case 3:
			kv.CreateRevision = int64(f.number)
		case 4:
			kv.ModRevision = int64(f.number)
		case 5:
			kv.Version = int64(f.number)
		case fixed64 + 6:
			kv.Writer = f.number
		default:
			return false
		}
	}
	return !f.failed
}
