package batch

import (
	"bytes"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// ShortBound returns a bound that Check accepts, and that has the same keys on each side as
// the given one. It is never higher, so it may fall in an earlier range.
func ShortBound(bound []byte) []byte { return bound[:min(len(bound), MaxKeyBytes+1)] }

// boundPast is ShortBound for a bound that must not fall in an earlier range. It returns
// nil if no key can follow.
func boundPast(bound []byte) []byte {
	if len(bound) <= MaxKeyBytes+1 {
		return bound
	}
	return keys.Prefix(bound[:MaxKeyBytes]).End
}

// clip returns the part of span that is in the range. If span goes on past the
// range, in the given direction, it also returns the range's edge. An earlier version let
// a range split at a key of any length, and the caller must be able to send the edge back.
func (e *Evaluator) clip(span keys.Span, reverse bool) (inside keys.Span, edge []byte) {
	switch {
	case empty(span):
	case reverse && bytes.Compare(span.Start, e.bounds.Start) < 0:
		span.Start, edge = e.bounds.Start, ShortBound(e.bounds.Start)
	case !reverse && !e.bounds.ContainsBefore(span.End):
		span.End, edge = e.bounds.End, boundPast(e.bounds.End)
	}
	return span, edge
}

// scan sets a resume key at a limit only on finding a key that it cannot return,
// so within one range a resume key always means that there is more.
func (e *Evaluator) scan(scan *api.Scan, out *api.OpResult) error {
	if e.Rules.addUp(scan) != nil {
		return e.addUp(scan, out)
	}
	if e.Rules.selection(scan) != nil {
		return e.selectFrom(scan, out)
	}
	span, edge := e.clip(keys.Span{Start: scan.Start, End: scan.End}, scan.Reverse)
	out.Kvs = e.results.kvLists.take(int(min(scan.MaxKeys, 2*chunkValues)), chunkValues)[:0]
	var size int
	var full, stopped bool
	err := e.data.scan(span, scan.Reverse, func(key []byte, r Record) bool {
		if scan.KeysOnly {
			r.Value = nil
		}
		if !stopped {
			full = scan.MaxKeys > 0 && len(out.Kvs) >= int(scan.MaxKeys) || scan.MaxBytes > 0 && size >= int(scan.MaxBytes)
			stopped = full || !e.results.add(out, key, r)
			if stopped && !scan.Reverse {
				out.Resume = e.results.resume(key)
			}
			size += len(key) + len(r.Value)
		}
		if scan.Count {
			out.Number++
		}
		return (!stopped || scan.Count) && (e.lone || !e.exhausted())
	})
	switch {
	case err != nil:
		return err
	case !stopped:
		out.Resume = e.results.resume(edge)
	case len(out.Kvs) == 0, (scan.Count || e.mayVary) && !e.lone && !full:
		// A transaction of etcd's has no way to resume a read, so it must not write
		// and then return part of one. Nor may a part's scan stop where its commit might go on.
		return e.resultTooLarge()
	case scan.Reverse:
		out.Resume = e.results.resume(out.Kvs[len(out.Kvs)-1].Key)
	}
	if scan.Count {
		out.CountResume = e.results.resume(edge)
	}
	return nil
}

func (e *Evaluator) deleteRange(del *api.DeleteRange, out *api.OpResult) error {
	span, resume := e.clip(keys.Span{Start: del.Start, End: del.End}, false)
	type victim struct {
		key  []byte
		size int64
	}
	var doomed []victim
	var limit error
	var listed int
	known := index(e.Rules.known(del))
	err := e.data.scan(span, false, func(key []byte, r Record) bool {
		key = e.data.copy(key)
		switch listed += len(key); {
		case listed > maxListedBytes && e.lone && e.Rules != Format1 && !bytes.Equal(keys.Group(key), keys.Group(doomed[0].key)):
			limit = errDeleteKeys
		case e.deleted == MaxDeleteKeys && e.Stage != Committing:
			limit = errDeleteKeys
		case e.exhausted():
			limit = errExamined
		case del.ReturnPrevious && !e.results.addUnknown(out, key, r, known):
			limit = e.resultTooLarge()
		}
		if limit != nil {
			resume = key
			return false
		}
		e.deleted++
		doomed = append(doomed, victim{key, r.Size(key)})
		return true
	})
	if err != nil {
		return err
	}
	if limit != nil && !e.lone {
		return limit
	}
	for _, v := range doomed {
		e.data.remove(v.key, v.size)
	}
	out.Number, out.Resume = int64(len(doomed)), e.results.resume(resume)
	return nil
}
