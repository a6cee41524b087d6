package batch

import (
	"fmt"
	"strconv"

	"tallybrook.example/leasekeeper/api"
)

func (e *Evaluator) get(get *api.Get, earlier []*api.OpResult, out *api.OpResult) error {
	found, err := e.data.load(e.splice(get.Key, get.KeySplices, earlier))
	if err != nil {
		return err
	}
	if get.WithClock && e.Rules != Format1 {
		out.Number = e.clockOr(1, 0)
	}
	return e.report(out, found)
}

// report adds a key to the result, if it exists.
func (e *Evaluator) report(out *api.OpResult, found *entry) error {
	if found.now.Exists() && !e.results.add(out, found.key, found.now) {
		return e.resultTooLarge()
	}
	return nil
}

func (e *Evaluator) put(put *api.Put, earlier []*api.OpResult, out *api.OpResult) error {
	for _, s := range put.KeySplices {
		// -0005 sorts after -0003, and a scan would return the keys in the wrong order.
		if sum := earlier[s.Op].Number; sum < 0 && s.Width > 0 && e.Rules != Format1 {
			return undo(api.Code_CODE_OUT_OF_BOUNDS, fmt.Sprintf("the sum %d is negative, so padded into key %q it would not sort by number", sum, put.Key))
		}
	}
	found, err := e.data.load(e.splice(put.Key, put.KeySplices, earlier))
	if err != nil {
		return err
	}
	value := e.withClock(put, e.splice(put.Value, put.ValueSplices, earlier))
	if put.KeepValue {
		if !found.now.Exists() {
			return undo(api.Code_CODE_KEY_NOT_FOUND, fmt.Sprintf("key %q has no value to keep", found.key))
		}
		value = found.now.Value
	}
	if put.ReturnPrevious {
		err = e.report(out, found)
	}
	e.set(found, value, put.Writer)
	return err
}

func (e *Evaluator) set(found *entry, value []byte, writer uint64) {
	next := Record{Value: value, CreateRevision: e.revision, ModRevision: e.revision, Version: found.now.Version + 1, Writer: writer}
	if found.now.Exists() {
		next.CreateRevision = found.now.CreateRevision
	}
	e.data.write(found, next)
}

func (e *Evaluator) delete(del *api.Delete, out *api.OpResult) error {
	found, err := e.data.load(del.Key)
	if err != nil || !found.now.Exists() {
		return err
	}
	if del.ReturnPrevious {
		err = e.report(out, found)
	}
	out.Number = 1
	e.data.write(found, Record{})
	return err
}

// splice returns text with the results of earlier adds put in.
func (e *Evaluator) splice(text []byte, splices []*api.Splice, earlier []*api.OpResult) []byte {
	if len(splices) == 0 {
		return text
	}
	buf := e.data.scratch.take(len(text)+len(splices)*(1+MaxSpliceWidth), chunkBytes)[:0]
	var done uint32
	for _, s := range splices {
		buf = appendPadded(append(buf, text[done:s.Offset]...), earlier[s.Op].Number, int(s.Width))
		done = s.Offset
	}
	return append(buf, text[done:]...)
}

func appendPadded(buf []byte, n int64, width int) []byte {
	var room [1 + maxDigits]byte
	digits := strconv.AppendInt(room[:0], n, 10)
	if n < 0 {
		buf, digits = append(buf, '-'), digits[1:]
	}
	for range width - len(digits) {
		buf = append(buf, '0')
	}
	return append(buf, digits...)
}
