package batch

import (
	"errors"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// LedgerOpOf returns the ledger's operation that b consists of, or nil.
func LedgerOpOf(b *api.Batch) *api.LedgerOp { return onlyOp(b).GetLedger() }

func (c *checker) ledger(op *api.LedgerOp, space api.Space) error {
	if space != api.Space_SPACE_USER {
		return errors.New("the ledger's accounts are in the user space")
	}
	writes := account.Writes(op)
	c.shape = Shape{Key: op.Account, Writes: writes, Grows: writes}
	err := account.Check(op)
	if find := op.GetArchived(); find != nil && err == nil {
		c.shape.Key = account.AppendArchivedID(nil, op, find.Ids[0])
	}
	return err
}

func (e *Evaluator) ledger(op *api.LedgerOp, out *api.OpResult) (err error) {
	switch call := op.Call.(type) {
	case *api.LedgerOp_Posts:
		out.Posted, e.lasting, err = account.Post((*accountGroup)(e), op, e.instant())
	case *api.LedgerOp_Leg:
		return e.leg(op, out)
	case *api.LedgerOp_Balance:
		if out.Number, err = account.Balance((*accountGroup)(e), op); errors.Is(err, account.ErrNotNumbers) {
			return undo(api.Code_CODE_NOT_INTEGER, err.Error())
		}
	case *api.LedgerOp_Entries:
		scan := api.Scan{Reverse: true, MaxKeys: call.Entries.Limit}
		scan.Start, scan.End = account.EntrySpan((*accountGroup)(e).Room(2*len(op.Account)+64), op)
		if err = e.scan(&scan, out); call.Entries.WithoutData {
			for _, kv := range out.Kvs {
				kv.Value = account.WithoutData(kv.Value)
			}
		}
	case *api.LedgerOp_Archived:
		return e.findArchived(op, out)
	default:
		return undo(api.Code_CODE_INVALID, "a whole call of the ledger cannot run as an ordinary batch")
	}
	return err
}

func (e *Evaluator) findArchived(op *api.LedgerOp, out *api.OpResult) error {
	var key []byte
	for i, id := range op.GetArchived().Ids {
		if key = account.AppendArchivedID(key[:0], op, id); !e.bounds.Contains(key) {
			break
		}
		record, err := e.data.view.Get(key)
		if err != nil {
			return err
		}
		if out.Number++; record.Exists() {
			out.Known = append(out.Known, uint32(i))
		}
	}
	return nil
}

func (e *Evaluator) instant() account.Instant {
	return account.Instant{UnixMilli: min(e.UnixMilli, maxClock), Revision: e.revision, Writer: e.Writer, Books: e.Books}
}

// Lasting reports whether the keys that the last batch has left give its result to any later attempt
// of it, and keep that from applying. Its request ID then needs no record.
func (e *Evaluator) Lasting() bool { return e.lasting }

// ErasedAccount reports whether the last batch has deleted the head of an account.
func (e *Evaluator) ErasedAccount() bool {
	return slices.ContainsFunc(e.data.entries, func(e *entry) bool { return e.written && !e.now.Exists() && account.IsHead(e.key) })
}

// accountGroup implements account.Group on the running batch's data.
type accountGroup Evaluator

func (g *accountGroup) Get(key []byte) (account.Stored, error) {
	found, err := g.data.load(key)
	if err != nil {
		return account.Stored{}, err
	}
	return account.Stored{Exists: found.now.Exists(), Value: found.now.Value, Writer: found.now.Writer}, nil
}

func (g *accountGroup) Put(key, value []byte, writer uint64) error {
	found, err := g.data.load(key)
	if err == nil {
		(*Evaluator)(g).set(found, value, writer)
	}
	return err
}

func (g *accountGroup) Delete(key []byte) error {
	found, err := g.data.load(key)
	if err == nil && found.now.Exists() {
		g.data.write(found, Record{})
	}
	return err
}

func (g *accountGroup) HasAny(start, end []byte) (found bool, _ error) {
	err := g.data.scan(keys.Span{Start: start, End: end}, false, func([]byte, Record) bool {
		found = true
		return false
	})
	return found, err
}

func (g *accountGroup) Room(capacity int) []byte {
	return g.data.scratch.take(capacity, chunkBytes)[:0]
}
