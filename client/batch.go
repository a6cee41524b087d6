package client

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
)

// Batch runs atomically: Then if every condition of If holds, and Else if not.
// Each operation sees the writes of those before it.
//
// All its keys must share one key group: the prefix through the first '}', or
// the whole key if it has none.
type Batch struct {
	If         []Condition
	Then, Else []Op
	// ConditionsFirst tests the conditions of every Nested batch before any
	// operation runs, as etcd does. Two of them can then both find a key missing,
	// and both act on that.
	ConditionsFirst bool
	// WantRevision sets Result.Revision even if the batch only reads.
	WantRevision bool
	// Overtake lets the batch run while commuting parts of transactions are unfinished in its
	// group, unless it would change what one of them relies on. It still sees every transaction
	// that has been acknowledged, but two such batches can see half of one that has not.
	Overtake bool
}

// Each message is allocated together with its wrappers and with room for its usual keys and lists. A post
// has some twenty messages, and allocating their parts one by one was most of the cost of building it.

// keyRoom holds a usual key.
type keyRoom [64]byte

// hold returns key's bytes, which are in the room if they fit.
func (room *keyRoom) hold(key string) []byte { return slices.Clip(append(room[:0], key...)) }

// batchRoom is a batch, with room for one condition and one operation.
type batchRoom struct {
	batch      api.Batch
	conditions [1]*api.Condition
	ops        [1]*api.Op
}

func (b Batch) proto() *api.Batch { return b.protoIn(new(batchRoom)) }

func (b Batch) protoIn(room *batchRoom) *api.Batch {
	p := &room.batch
	p.ConditionsFirst, p.Overtake = b.ConditionsFirst, b.Overtake
	p.Conditions = slices.Grow(room.conditions[:0], len(b.If))
	for _, c := range b.If {
		p.Conditions = append(p.Conditions, c.p)
	}
	ops := slices.Grow(room.ops[:0], len(b.Then)+len(b.Else))
	for _, branch := range [...][]Op{b.Then, b.Else} {
		for _, op := range branch {
			ops = append(ops, op.p)
		}
	}
	p.ThenOps, p.ElseOps = slices.Clip(ops[:len(b.Then)]), ops[len(b.Then):]
	return p
}

// request returns b in a form that runs whole or not at all. A range delete with nothing
// beside it would stop part of the way, so it gets an else that can never run.
func (b Batch) request() *api.Request {
	room := new(struct {
		request api.Request
		batchRoom
	})
	p := b.protoIn(&room.batchRoom)
	if len(b.If)+len(b.Else) == 0 && len(b.Then) == 1 && p.ThenOps[0].GetDeleteRange() != nil {
		p.ElseOps = p.ThenOps
	}
	room.request.Batch, room.request.WantRevision = p, b.WantRevision
	return &room.request
}

// Condition tests a key as it is when its batch begins.
type Condition struct{ p *api.Condition }

// Comparison relates what is stored to a constant.
type Comparison = api.Comparison

// The comparisons.
const (
	Equal    = api.Comparison_COMPARISON_EQUAL
	NotEqual = api.Comparison_COMPARISON_NOT_EQUAL
	Less     = api.Comparison_COMPARISON_LESS
	Greater  = api.Comparison_COMPARISON_GREATER
)

// Exists holds if key has a value.
func Exists(key string) Condition { return Version(key, Greater, 0) }

// Missing holds if key has no value.
func Missing(key string) Condition { return Version(key, Equal, 0) }

// Value compares key's value as bytes, so "900" is greater than "1000": use Integer
// for a counter. It never holds for a missing key.
func Value(key string, is Comparison, value []byte) Condition {
	return Condition{&api.Condition{Key: []byte(key), Target: api.Target_TARGET_VALUE, Comparison: is, Value: value}}
}

// Integer compares the decimal integer at key, which is 0 if it is missing, as for
// Add. Any other value undoes the whole batch with ErrNotInteger.
func Integer(key string, is Comparison, n int64) Condition {
	return compareNumber(key, api.Target_TARGET_INTEGER, is, n)
}

// Version compares how often key has been written, which is 0 if it is missing.
func Version(key string, is Comparison, version int64) Condition {
	return compareNumber(key, api.Target_TARGET_VERSION, is, version)
}

// CreateRevision compares the revision that created key, or 0 if it is missing.
func CreateRevision(key string, is Comparison, revision int64) Condition {
	return compareNumber(key, api.Target_TARGET_CREATE_REVISION, is, revision)
}

// ModRevision compares the revision that last wrote key, or 0 if it is missing.
func ModRevision(key string, is Comparison, revision int64) Condition {
	return compareNumber(key, api.Target_TARGET_MOD_REVISION, is, revision)
}

func compareNumber(key string, target api.Target, is Comparison, number int64) Condition {
	room := new(struct {
		condition api.Condition
		key       keyRoom
	})
	c := &room.condition
	c.Key, c.Target, c.Comparison, c.Number = room.key.hold(key), target, is, number
	return Condition{c}
}

// Op is one step of a batch.
type Op struct{ p *api.Op }

// opRoom is an operation on one key, whose message the wrapper puts in op.
type opRoom[Wrapper, Message any] struct {
	op      api.Op
	wrapper Wrapper
	message Message
	key     keyRoom
}

// Get reads key. Its result has one key in Kvs, or none. It takes splices made
// by InKey.
func Get(key string, splices ...Splice) Op {
	room := new(opRoom[api.Op_Get, api.Get])
	get := &room.message
	room.op.Op, room.wrapper.Get = &room.wrapper, get
	get.Key, get.KeySplices = room.key.hold(key), keySplices(splices)
	return Op{&room.op}
}

// Put writes key.
func Put(key string, value []byte, splices ...Splice) Op {
	room := new(opRoom[api.Op_Put, api.Put])
	put := &room.message
	room.op.Op, room.wrapper.Put = &room.wrapper, put
	put.Key, put.Value = room.key.hold(key), value
	for i, s := range splices {
		if s.inValue {
			put.ValueSplices = append(slices.Grow(put.ValueSplices, len(splices)-i), s.p)
		} else {
			put.KeySplices = append(put.KeySplices, s.p)
		}
	}
	return Op{&room.op}
}

// Delete removes key. Its result's Number is 1 if the key existed.
func Delete(key string) Op {
	room := new(opRoom[api.Op_Delete, api.Delete])
	room.op.Op, room.wrapper.Delete = &room.wrapper, &room.message
	room.message.Key = room.key.hold(key)
	return Op{&room.op}
}

// DeleteRange removes the keys of span. Its result's Number counts them. If they are
// more than 10,000, or span leaves the key group, the batch fails with ErrInvalid:
// Client.DeleteRange has neither limit.
func DeleteRange(span Span) Op {
	return Op{&api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte(span.Start), End: []byte(span.End)}}}}
}

// Scan reads the keys of span into its result's Kvs. If a limit stops it, the
// result's Resume is the start of the rest, or in reverse its end.
func Scan(span Span, opts ScanOptions) Op {
	return Op{&api.Op{Op: &api.Op_Scan{Scan: &api.Scan{
		Start: []byte(span.Start), End: []byte(span.End), Reverse: opts.Reverse,
		MaxKeys: clamp(opts.MaxKeys), MaxBytes: clamp(opts.MaxBytes), KeysOnly: opts.KeysOnly,
	}}}}
}

// ScanWithPendingPuts is Scan for a batch that overtakes and only reads. Its result's PendingPuts says which of the
// keys an unfinished transaction may yet put. That is nil if a node of release 0.3 or earlier has answered.
func ScanWithPendingPuts(span Span, opts ScanOptions) Op {
	op := Scan(span, opts)
	op.p.GetScan().PendingPuts = true
	return op
}

// Add adds delta to the decimal integer at key, which is 0 if missing. Its
// result's Number is the sum. A sum outside the bounds undoes the whole batch
// with ErrOutOfBounds.
func Add(key string, delta int64, bounds ...Bound) Op {
	room := new(opRoom[api.Op_Add, api.Add])
	add := &room.message
	room.op.Op, room.wrapper.Add = &room.wrapper, add
	add.Key, add.Delta = room.key.hold(key), delta
	for _, b := range bounds {
		if b.upper {
			add.Max = &b.limit
		} else {
			add.Min = &b.limit
		}
	}
	return Op{&room.op}
}

// Field is one of several integers that share a key, so that a batch which changes
// them all looks up and writes only that key. The value is Count integers with one
// space between each two, all 0 if the key is missing. Any other value undoes the
// whole batch with ErrNotInteger.
type Field struct {
	Key string
	// Index counts from 0. Count is at most 16.
	Index, Count int
}

// Is is Integer for one field.
func (f Field) Is(is Comparison, n int64) Condition {
	c := Integer(f.Key, is, n)
	c.p.Field, c.p.Fields = clamp(f.Index), clamp(f.Count)
	return c
}

// Add is the package's Add for one field.
func (f Field) Add(delta int64, bounds ...Bound) Op {
	op := Add(f.Key, delta, bounds...)
	add := op.p.GetAdd()
	add.Field, add.Fields = clamp(f.Index), clamp(f.Count)
	return op
}

// Raise sets the field to n, unless it is higher. Like an Add, it has the outcome
// as its result's Number, and can be spliced.
func (f Field) Raise(n int64) Op {
	op := f.Add(0)
	op.p.GetAdd().RaiseTo = &n
	return op
}

// Nested runs b as one step. Its conditions see the writes of the steps before
// it, and its result is in Batch.
func Nested(b Batch) Op {
	room := new(struct {
		op      api.Op
		wrapper api.Op_Batch
		batchRoom
	})
	room.op.Op, room.wrapper.Batch = &room.wrapper, b.protoIn(&room.batchRoom)
	return Op{&room.op}
}

// Bound limits the sum of an Add.
type Bound struct {
	limit int64
	upper bool
}

// AtLeast is an inclusive floor.
func AtLeast(floor int64) Bound { return Bound{limit: floor} }

// AtMost is an inclusive ceiling.
func AtMost(ceiling int64) Bound { return Bound{limit: ceiling, upper: true} }

// Splice inserts the sum of an earlier Add into a key or value, in decimal.
// List a key's or a value's splices in order of offset.
type Splice struct {
	p       *api.Splice
	inValue bool
}

// InKey inserts the sum of the Add at position op of the same branch into the
// key at offset, which must be past the key group. It is padded with zeros to
// width digits, so that keys sort by number while it has no more than that. A negative
// sum would not sort, so with any width it undoes a Put's batch with ErrOutOfBounds.
func InKey(op, offset, width int) Splice {
	return Splice{p: &api.Splice{Op: clamp(op), Offset: clamp(offset), Width: clamp(width)}}
}

// InValue is InKey for a Put's value, where the sum may be negative.
func InValue(op, offset, width int) Splice {
	return Splice{p: InKey(op, offset, width).p, inValue: true}
}

func keySplices(splices []Splice) []*api.Splice {
	protos := slices.Grow([]*api.Splice(nil), len(splices))
	for _, s := range splices {
		if s.inValue {
			panic("client: a Get has no value for InValue to splice into")
		}
		protos = append(protos, s.p)
	}
	return protos
}

// clamp keeps a number that does not fit from wrapping round to one that does.
// A negative one becomes the largest, which as a position is refused and as a
// limit is none.
func clamp(n int) uint32 { return uint32(min(uint64(n), 1<<32-1)) }
