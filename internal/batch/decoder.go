package batch

import (
	"google.golang.org/protobuf/encoding/protowire"

	"tallybrook.example/leasekeeper/api"
)

// Decoder decodes requests into memory that it reuses. Every replica decodes every
// write, and the generated code allocates some thirty times for one.
//
// It knows the fields of point operations, as an encoder writes them, and leaves any
// other request to the generated code. The zero value is ready.
type Decoder struct {
	request api.Request
	id      api.RequestID
	batch   api.Batch
	// The lists hold pointers for each part of the last request, and spares after those.
	conditions spares[api.Condition]
	ops        spares[spareOp]
	splices    spares[api.Splice]
	// unusual means that the generated code must start again.
	unusual bool
}

// spareOp has the memory for an operation of any kind that Decoder knows.
type spareOp struct {
	op       api.Op
	isGet    api.Op_Get
	isPut    api.Op_Put
	isAdd    api.Op_Add
	isDelete api.Op_Delete
	get      api.Get
	put      api.Put
	add      api.Add
	delete   api.Delete
	min, max int64
}

type spares[T any] struct {
	list []*T
	used int
}

// next returns a value as it was last left.
func (s *spares[T]) next() *T {
	if s.used == len(s.list) {
		s.list = append(s.list, new(T))
	}
	s.used++
	return s.list[s.used-1]
}

// maxReusedParts bounds the spares, and so how many old requests they can keep alive.
const maxReusedParts = 64

// Decode returns a request that shares the memory of data, and lasts until the next call.
func (d *Decoder) Decode(data []byte) (*api.Request, error) {
	d.conditions.used, d.ops.used, d.splices.used, d.unusual = 0, 0, 0, false
	req := &d.request
	*req = api.Request{}
	for f := d.fields(data); f.next(); {
		switch {
		case f.tag == 1<<3|varint:
			req.Tag = f.number
		case f.tag == 2<<3|delimited && req.Batch == nil:
			req.Batch = d.decodeBatch(f.bytes)
		case f.tag == 3<<3|delimited && req.Id == nil:
			req.Id = d.decodeID(f.bytes)
		case f.tag == 4<<3|varint:
			req.Space = api.Space(f.number)
		case f.tag == 5<<3|varint:
			req.Forward = f.number != 0
		case f.tag == 6<<3|varint:
			req.Background = f.number != 0
		case f.tag == 7<<3|varint:
			req.WantRevision = f.number != 0
		default:
			d.unusual = true
		}
	}
	if d.unusual {
		*req = api.Request{}
		return req, req.UnmarshalVTUnsafe(data)
	}
	return req, nil
}

func (d *Decoder) decodeID(data []byte) *api.RequestID {
	d.id = api.RequestID{}
	for f := d.fields(data); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			d.id.UnixMilli = int64(f.number)
		case 2<<3 | delimited:
			d.id.Nonce = f.bytes
		default:
			d.unusual = true
		}
	}
	return &d.id
}

func (d *Decoder) decodeBatch(data []byte) *api.Batch {
	b := &d.batch
	b.Conditions, b.ThenOps, b.ElseOps = b.Conditions[:0], b.ThenOps[:0], b.ElseOps[:0]
	for f := d.fields(data); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			b.Conditions = append(b.Conditions, d.decodeCondition(f.bytes))
		case 2<<3 | delimited:
			b.ThenOps = append(b.ThenOps, d.decodeOp(f.bytes))
		case 3<<3 | delimited:
			b.ElseOps = append(b.ElseOps, d.decodeOp(f.bytes))
		default:
			d.unusual = true
		}
		d.unusual = d.unusual || d.conditions.used+d.ops.used+d.splices.used > maxReusedParts
	}
	return b
}

func (d *Decoder) decodeCondition(data []byte) *api.Condition {
	c := d.conditions.next()
	*c = api.Condition{}
	for f := d.fields(data); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			c.Key = f.bytes
		case 2<<3 | delimited:
			c.End = f.bytes
		case 3<<3 | varint:
			c.Target = api.Target(f.number)
		case 4<<3 | varint:
			c.Comparison = api.Comparison(f.number)
		case 5<<3 | delimited:
			c.Value = f.bytes
		case 6<<3 | varint:
			c.Number = int64(f.number)
		default:
			d.unusual = true
		}
	}
	return c
}

func (d *Decoder) decodeOp(data []byte) *api.Op {
	s := d.ops.next()
	s.op.Op = nil
	for f := d.fields(data); f.next(); {
		d.unusual = s.op.Op != nil
		switch f.tag {
		case 1<<3 | delimited:
			s.op.Op, s.isGet.Get = &s.isGet, &s.get
			d.decodeGet(f.bytes, &s.get)
		case 3<<3 | delimited:
			s.op.Op, s.isPut.Put = &s.isPut, &s.put
			d.decodePut(f.bytes, &s.put)
		case 4<<3 | delimited:
			s.op.Op, s.isDelete.Delete = &s.isDelete, &s.delete
			d.decodeDelete(f.bytes, &s.delete)
		case 6<<3 | delimited:
			s.op.Op, s.isAdd.Add = &s.isAdd, &s.add
			d.decodeAdd(f.bytes, s)
		default:
			d.unusual = true
		}
	}
	return &s.op
}

func (d *Decoder) decodeGet(data []byte, get *api.Get) {
	*get = api.Get{KeySplices: get.KeySplices[:0]}
	for f := d.fields(data); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			get.Key = f.bytes
		case 2<<3 | delimited:
			get.KeySplices = append(get.KeySplices, d.decodeSplice(f.bytes))
		default:
			d.unusual = true
		}
	}
}

func (d *Decoder) decodePut(data []byte, put *api.Put) {
	*put = api.Put{KeySplices: put.KeySplices[:0], ValueSplices: put.ValueSplices[:0]}
	for f := d.fields(data); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			put.Key = f.bytes
		case 2<<3 | delimited:
			put.Value = f.bytes
		case 3<<3 | delimited:
			put.KeySplices = append(put.KeySplices, d.decodeSplice(f.bytes))
		case 4<<3 | delimited:
			put.ValueSplices = append(put.ValueSplices, d.decodeSplice(f.bytes))
		case 5<<3 | varint:
			put.ReturnPrevious = f.number != 0
		case 6<<3 | varint:
			put.KeepValue = f.number != 0
		default:
			d.unusual = true
		}
	}
}

func (d *Decoder) decodeDelete(data []byte, del *api.Delete) {
	*del = api.Delete{}
	for f := d.fields(data); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			del.Key = f.bytes
		case 2<<3 | varint:
			del.ReturnPrevious = f.number != 0
		default:
			d.unusual = true
		}
	}
}

func (d *Decoder) decodeAdd(data []byte, s *spareOp) {
	s.add = api.Add{}
	for f := d.fields(data); f.next(); {
		switch f.tag {
		case 1<<3 | delimited:
			s.add.Key = f.bytes
		case 2<<3 | varint:
			s.add.Delta = int64(f.number)
		case 3<<3 | varint:
			s.min, s.add.Min = int64(f.number), &s.min
		case 4<<3 | varint:
			s.max, s.add.Max = int64(f.number), &s.max
		default:
			d.unusual = true
		}
	}
}

func (d *Decoder) decodeSplice(data []byte) *api.Splice {
	s := d.splices.next()
	*s = api.Splice{}
	for f := d.fields(data); f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			s.Op = uint32(f.number)
		case 2<<3 | varint:
			s.Offset = uint32(f.number)
		case 3<<3 | varint:
			s.Width = uint32(f.number)
		default:
			d.unusual = true
		}
	}
	d.unusual = d.unusual || d.splices.used > maxReusedParts
	return s
}

// A field's tag is its number, shifted by three, and one of these.
const (
	varint    = byte(protowire.VarintType)
	delimited = byte(protowire.BytesType)
)

// fields walks one message. Each has either number or bytes.
type fields struct {
	rest    []byte
	unusual *bool
	tag     byte
	number  uint64
	bytes   []byte
}

func (d *Decoder) fields(data []byte) fields { return fields{rest: data, unusual: &d.unusual} }

// next leaves it to the caller to refuse a tag, such as the first byte of a longer one.
func (f *fields) next() bool {
	if len(f.rest) == 0 || *f.unusual {
		return false
	}
	var n int
	f.tag = f.rest[0]
	if f.tag&7 == delimited {
		f.bytes, n = protowire.ConsumeBytes(f.rest[1:])
	} else {
		f.number, n = protowire.ConsumeVarint(f.rest[1:])
	}
	if n < 0 {
		*f.unusual = true
		return false
	}
	f.rest = f.rest[1+n:]
	return true
}
