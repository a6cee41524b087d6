package batch

import (
	"bytes"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Shape is what routing and admission need to know of a request.
type Shape struct {
	// Key routes the request, and shares its memory. It is empty for a batch with
	// no keys, and for a lone operation that starts at an end of the space.
	Key []byte
	// Before means that the request goes to the range with the keys just below
	// Key. It is set for a lone reverse Scan.
	Before bool
	// Writes means that some branch writes.
	Writes bool
	// Grows means that some branch has a Put or an Add.
	Grows bool
	// Spans means that the batch is a lone Scan or DeleteRange.
	Spans bool
}

// In reports whether the request belongs to the range with the given span.
func (s Shape) In(span keys.Span) bool {
	if s.Before {
		return span.ContainsBefore(s.Key)
	}
	return span.Contains(s.Key)
}

// Check returns the shape of req, or why it is invalid. It allocates only to
// report an error, or for a search of an account's archive.
func Check(req *api.Request) (Shape, error) { return Current.Check(req) }

// Check is the package's Check under the given rules.
func (r Rules) Check(req *api.Request) (Shape, error) {
	b := req.GetBatch()
	if b == nil {
		return Shape{}, errors.New("the request has no batch")
	}
	if req.Space != api.Space_SPACE_USER && req.Space != api.Space_SPACE_SYSTEM {
		return Shape{}, fmt.Errorf("unknown key space %d", req.Space)
	}
	if err := checkID(req.Id); err != nil {
		return Shape{}, err
	}
	c := checker{rules: r, shape: Shape{Spans: lone(b)}}
	var err error
	if op := LedgerOpOf(b); op != nil && r != Format1 {
		err = c.ledger(op, req.Space)
	} else if imported := Imported(b); imported.GetLoss() != nil && r != Format1 {
		err = c.lossChange(imported)
	} else if imported.GetPart() != nil && r != Format1 {
		err = c.importedPart(imported)
	} else if imported.GetBooks() != nil && r != Format1 {
		c.shape = Shape{Key: imported.Books.Start, Writes: true}
	} else if imported != nil {
		err = c.imported(imported.Kvs)
	} else if many := lonePutMany(b); many != nil && r != Format1 {
		err = c.putMany(many.Pairs)
	} else if t := TransactionOf(b); t != nil && r != Format1 {
		err = c.transaction(t, req.Space)
	} else if step := StepOf(b); step != nil && r != Format1 {
		err = c.step(step)
	} else {
		err = c.batch(b, 1)
	}
	if err != nil {
		return Shape{}, err
	}
	switch size := req.SizeVT(); {
	case size <= MaxRequestBytes:
	case b.SizeVT() > MaxRequestBytes:
		return Shape{}, fmt.Errorf("the batch has %d bytes, and the limit is %d: send it in parts", b.SizeVT(), MaxRequestBytes)
	case size > MaxRequestBytes+maxEnvelopeBytes:
		return Shape{}, fmt.Errorf("the request has %d bytes with its unknown fields, and the limit is %d", size, MaxRequestBytes+maxEnvelopeBytes)
	}
	return c.shape, nil
}

// lone reports whether b is nothing but one Scan or one DeleteRange.
func lone(b *api.Batch) bool {
	return len(b.Conditions) == 0 && len(b.ElseOps) == 0 && len(b.ThenOps) == 1 &&
		(b.ThenOps[0].GetScan() != nil || b.ThenOps[0].GetDeleteRange() != nil)
}

func checkID(id *api.RequestID) error {
	switch {
	case id == nil:
		return nil
	case len(id.Nonce) != NonceBytes:
		return fmt.Errorf("the request ID's nonce has %d bytes, and must have %d", len(id.Nonce), NonceBytes)
	case id.UnixMilli < 0 || id.UnixMilli >= MaxIDMilli:
		return fmt.Errorf("the request ID's time, %d, is not in Unix milliseconds", id.UnixMilli)
	}
	return nil
}

// checker walks one request.
type checker struct {
	rules Rules
	shape Shape
	// group is that of shape.Key, and nil until the first key.
	group           []byte
	ops, conditions int
}

func (c *checker) batch(b *api.Batch, depth int) error {
	c.conditions += len(b.Conditions)
	c.ops += len(b.ThenOps) + len(b.ElseOps)
	switch {
	case depth > MaxDepth:
		return fmt.Errorf("batches are nested past the limit of %d", MaxDepth)
	case c.conditions > MaxConditions:
		return fmt.Errorf("the batch has more than the limit of %d conditions", MaxConditions)
	case c.ops > MaxOps:
		return fmt.Errorf("the batch has more than the limit of %d operations", MaxOps)
	}
	for i, cond := range b.Conditions {
		if err := c.condition(cond); err != nil {
			return fmt.Errorf("condition %d: %w", i, err)
		}
	}
	for _, branch := range [...][]*api.Op{b.ThenOps, b.ElseOps} {
		for i, op := range branch {
			if err := c.op(op, branch[:i], depth); err != nil {
				return fmt.Errorf("operation %d: %w", i, err)
			}
		}
	}
	return nil
}

func (c *checker) condition(cond *api.Condition) error {
	switch {
	case cond == nil:
		return errors.New("it is empty")
	case cond.Target < api.Target_TARGET_VERSION || cond.Target > c.rules.lastTarget():
		return fmt.Errorf("unknown target %d", cond.Target)
	case cond.Comparison < api.Comparison_COMPARISON_EQUAL || cond.Comparison > api.Comparison_COMPARISON_GREATER:
		return fmt.Errorf("unknown comparison %d", cond.Comparison)
	}
	if err := c.field(cond); err != nil {
		return err
	}
	if _, count := c.rules.field(cond); count > 1 && cond.Target != api.Target_TARGET_INTEGER {
		return errors.New("only an integer condition has fields")
	}
	if len(cond.End) > 0 {
		return c.span(cond.Key, cond.End, false)
	}
	return c.key(cond.Key, nil, nil)
}

func (c *checker) field(f fielded) error {
	if position, count := c.rules.field(f); count > MaxFields || position >= count {
		return fmt.Errorf("it names field %d of %d: fields are counted from 0, and a value has at most %d", position, count, MaxFields)
	}
	return nil
}

func (c *checker) op(op *api.Op, earlier []*api.Op, depth int) error {
	switch {
	case op.GetGet() != nil:
		return c.key(op.GetGet().Key, op.GetGet().KeySplices, earlier)
	case op.GetPut() != nil:
		c.shape.Writes, c.shape.Grows = true, true
		return c.put(op.GetPut(), earlier)
	case op.GetAdd() != nil:
		c.shape.Writes, c.shape.Grows = true, true
		add := op.GetAdd()
		if add.Min != nil && add.Max != nil && *add.Min > *add.Max {
			return fmt.Errorf("its minimum %d is above its maximum %d", *add.Min, *add.Max)
		}
		if err := c.field(add); err != nil {
			return err
		}
		return c.key(add.Key, nil, nil)
	case op.GetScan() != nil:
		scan := op.GetScan()
		if err := checkSelection(c.rules.selection(scan)); err != nil {
			return err
		}
		if c.rules.addUp(scan) != nil && (!c.shape.Spans || scan.Reverse) {
			return errors.New("a scan that adds up accounts must be alone in its batch, and go forward")
		}
		return c.span(scan.Start, scan.End, scan.Reverse)
	case op.GetDelete() != nil:
		c.shape.Writes = true
		return c.key(op.GetDelete().Key, nil, nil)
	case op.GetDeleteRange() != nil:
		c.shape.Writes = true
		if n := len(op.GetDeleteRange().Known); n > MaxDeleteKeys {
			return fmt.Errorf("it has %d known keys, and the limit is %d", n, MaxDeleteKeys)
		}
		return c.span(op.GetDeleteRange().Start, op.GetDeleteRange().End, false)
	case op.GetBatch() != nil:
		return c.batch(op.GetBatch(), depth+1)
	case op.GetPutMany() != nil:
		return errors.New("a put_many must be alone in its batch")
	case op.GetTransaction() != nil, op.GetStep() != nil:
		return errors.New("a transaction must be alone in its batch")
	case op.GetLedger() != nil:
		return errors.New("a call of the ledger must be alone in its batch")
	case op.GetImport() != nil:
		return errors.New("an import must be alone in its batch")
	}
	return errors.New("it is empty, or of a kind that this version does not know")
}

func (c *checker) put(put *api.Put, earlier []*api.Op) error {
	if put.KeepValue && len(put.Value)+len(put.ValueSplices) > 0 {
		return errors.New("it both keeps the value and gives one")
	}
	if err := checkSpliced("value", put.Value, MaxValueBytes, put.ValueSplices, earlier); err != nil {
		return err
	}
	if err := c.clock(put); err != nil {
		return err
	}
	return c.key(put.Key, put.KeySplices, earlier)
}

var errTwoGroups = errors.New("a batch must stay in one key group")

func (c *checker) key(key []byte, splices []*api.Splice, earlier []*api.Op) error {
	if len(key) == 0 {
		return errors.New("the key is empty")
	}
	if err := checkSpliced("key", key, MaxKeyBytes, splices, earlier); err != nil {
		return err
	}
	group := keys.Group(key)
	if len(splices) > 0 && (!keys.IsShared(group) || int(splices[0].Offset) < len(group)) {
		return fmt.Errorf("a splice would change the key group of %q: it must come after the first '}'", key)
	}
	if c.group == nil {
		c.group, c.shape.Key = group, key
	} else if !bytes.Equal(group, c.group) {
		return fmt.Errorf("%w, and this one has both %q and %q", errTwoGroups, c.group, group)
	}
	return nil
}

func (c *checker) span(start, end []byte, reverse bool) error {
	// The bound just after the longest key is one byte longer.
	if size := max(len(start), len(end)); size > MaxKeyBytes+1 {
		return fmt.Errorf("a bound has %d bytes, and the limit for a key is %d", size, MaxKeyBytes)
	}
	if c.shape.Spans {
		c.shape.Key, c.shape.Before = start, reverse
		if reverse {
			c.shape.Key = end
		}
		return nil
	}
	if len(start) == 0 || !staysInGroup(start, end) {
		return fmt.Errorf("the span %v leaves key group %q: only a scan or delete that goes range by range may",
			keys.Span{Start: start, End: end}, keys.Group(start))
	}
	return c.key(start[:min(len(start), MaxKeyBytes)], nil, nil)
}

// staysInGroup is keys.GroupSpan(start).Covers, for a span that may be empty,
// and without allocating.
func staysInGroup(start, end []byte) bool {
	if len(end) == 0 {
		return false
	}
	if bytes.Compare(end, start) <= 0 {
		return true
	}
	group, stem, last := keys.Group(start), end[:len(end)-1], end[len(end)-1]
	if !keys.IsShared(group) {
		return last == 0 && bytes.Equal(stem, group)
	}
	return bytes.HasPrefix(end, group) || last == '}'+1 && bytes.Equal(stem, group[:len(group)-1])
}

// checkSpliced checks a key or value at the longest that its splices can make it.
func checkSpliced(what string, text []byte, limit int, splices []*api.Splice, earlier []*api.Op) error {
	if len(splices) > MaxSplices {
		return fmt.Errorf("the %s has %d splices, and the limit is %d", what, len(splices), MaxSplices)
	}
	size, offset := len(text), uint32(0)
	for i, s := range splices {
		switch {
		case s == nil || uint64(s.Op) >= uint64(len(earlier)) || earlier[s.Op].GetAdd() == nil:
			return fmt.Errorf("splice %d of the %s does not name an earlier add in its branch", i, what)
		case s.Offset < offset || uint64(s.Offset) > uint64(len(text)):
			return fmt.Errorf("splice %d of the %s has offset %d, outside %d to %d", i, what, s.Offset, offset, len(text))
		case s.Width > MaxSpliceWidth:
			return fmt.Errorf("splice %d of the %s has width %d, and the limit is %d", i, what, s.Width, MaxSpliceWidth)
		}
		offset = s.Offset
		size += len("-") + max(int(s.Width), maxDigits)
	}
	if size > limit {
		return fmt.Errorf("the %s has %d bytes, and the limit is %d", what, size, limit)
	}
	return nil
}
