package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/retired"
)

// ErrColdUnavailable means that the call needs entries which retention has moved out of the cluster, and that their
// bucket or directory cannot be read, or does not have them as they were written. Repeat it once that is mended.
var ErrColdUnavailable = errors.New("entries that have left the cluster cannot be read (cold-unavailable)")

// Cold is a node's way to the entries that have left the cluster. Programs have no use for it.
type Cold interface {
	// Read returns the content of one of an account's blocks, and never anything else. The caller must not change it.
	Read(ctx context.Context, account string, p retired.Pointer) ([]byte, error)
	// Call makes a call about the policies.
	Call(ctx context.Context, call *api.RetentionCall) (*api.Retention, error)
}

// parseIndex takes what a read of an index's key has found.
func (m Merchant) parseIndex(found []*client.KeyValue) (retired.Index, error) {
	if len(found) == 0 {
		return retired.Index{}, nil
	}
	x, err := retired.DecodeIndex(found[0].Value)
	if err != nil {
		return x, m.damaged("%q is not an index of retired entries", found[0].Key)
	}
	return x, nil
}

func (m Merchant) readIndex(ctx context.Context, group scanner) (retired.Index, error) {
	w, err := m.readWhereabouts(ctx, group)
	return w.retired, err
}

// indexWith returns an index that has the given entry, if there is one. Of the spares, that of the latest check is of the history that has survived.
func (m Merchant) indexWith(ctx context.Context, group, archive scanner, seq int64) (retired.Index, error) {
	x, err := m.readIndex(ctx, group)
	for spares := client.Prefix(m.keys().of(spareIndexes)); err == nil && x.Last() < seq; {
		var page client.Page
		if page, err = archive(ctx, spares, client.ScanOptions{Reverse: true, MaxKeys: 1}); err != nil || len(page.KeyValues) == 0 {
			break
		}
		spares.End = string(page.KeyValues[0].Key)
		x, err = m.parseIndex(page.KeyValues)
	}
	return x, err
}

// readRetired returns the stored values of a first part of r, all of which x has.
func (l *Ledger) readRetired(ctx context.Context, m Merchant, group scanner, x retired.Index, r run) ([][]byte, error) {
	if l.cold != nil {
		return l.readBlocks(ctx, m, x.Pointers, r)
	}
	reply, _, err := l.call(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Retired{Retired: &api.RetiredCall{First: r.first, Last: r.last, Reverse: r.reverse}}})
	if err != nil {
		return nil, err
	} else if n := int64(len(reply.Retired)); n == 0 || n > r.last-r.first+1 {
		return nil, errUnreadable
	}
	_, err = m.readIndex(ctx, group) // This shows whether the node has read the caller's history.
	return reply.Retired, err
}

// readBlocks goes down to the block that has r's start, and reads it together with those of its siblings that r needs.
func (l *Ledger) readBlocks(ctx context.Context, m Merchant, pointers retired.Pointers, r run) (values [][]byte, _ error) {
	for {
		i, _ := pointers.Find(r.start())
		if pointers[i].Level == 0 {
			break
		}
		block, err := l.cold.Read(ctx, m.String(), pointers[i])
		if err == nil {
			pointers, err = pointers[i].Children(block)
		}
		if err != nil {
			return nil, m.coldUnavailable(r, err)
		}
	}
	pointers = slices.DeleteFunc(slices.Clone(pointers), func(p retired.Pointer) bool { return p.Level > 0 || p.Last < r.first || p.First > r.last })
	if r.reverse {
		slices.Reverse(pointers)
	}
	blocks, failures, reads := make([][][]byte, len(pointers)), make([]error, len(pointers)), l.together()
	for i, p := range pointers {
		reads.Go(func() error {
			block, err := l.cold.Read(ctx, m.String(), p)
			if err == nil {
				blocks[i], err = retired.Entries(block, p.Last-p.First+1)
			}
			failures[i] = err
			return nil
		})
	}
	_ = reads.Wait() // The entries before a failure are returned, and the next page meets it again.
	size := 0
	for i, p := range pointers {
		if failures[i] != nil {
			break
		}
		wanted := blocks[i][max(r.first, p.First)-p.First : min(r.last, p.Last)-p.First+1]
		if r.reverse {
			slices.Reverse(wanted)
		}
		for _, value := range wanted {
			if size < pageBytes {
				values, size = append(values, value), size+len(value)
			}
		}
	}
	if len(values) == 0 {
		return nil, m.coldUnavailable(r, failures[0])
	}
	return values, nil
}

// coldUnavailable hides the kind of its cause, which is about another store than the caller knows of.
func (m Merchant) coldUnavailable(r run, cause error) error {
	return fmt.Errorf("%w: entry %d of %s: %s", ErrColdUnavailable, r.start(), m.Name(), cause.Error())
}

// retired answers a ledger that has no way to the bucket, and has found an index with the entries.
func (s Server) retired(ctx context.Context, m Merchant, call *api.RetiredCall) ([][]byte, error) {
	r := run{call.GetFirst(), call.GetLast(), call.GetReverse()}
	if r.first < 1 || r.last < r.first || r.last > maxSeq || s.l.cold == nil {
		return nil, fmt.Errorf("%w: there are no retired entries from %d to %d", ErrInvalid, r.first, r.last)
	}
	x, err := m.indexWith(ctx, s.l.kv.Scan, s.l.kv.Scan, r.start())
	if err != nil {
		return nil, err
	} else if x.Last() < r.start() {
		return nil, m.recoveredMeanwhile()
	}
	return s.l.readBlocks(ctx, m, x.Pointers, r.cut(pageKeys))
}
