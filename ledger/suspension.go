package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"

	"tallybrook.example/leasekeeper/client"
)

// A post trusts its key group to be of one moment. If only some of the group's keys are restored or released, it could
// write over an entry, or miss its ID. So such an account is first suspended, until Reconcile has found it whole.

// suspendedTag starts the head of a suspended account. It is not a number, so no release can post there.
const suspendedTag = "suspended "

var keyOfGroup = regexp.MustCompile(`^([^}]+)/\{(\d{8})\}`)

// OwnerOfGroup returns the merchant whose key group has key, if any, and the key of that account's head.
func OwnerOfGroup(key string) (m Merchant, head string, found bool) {
	match := keyOfGroup.FindStringSubmatch(key)
	if match == nil || archivedID.MatchString(match[1]) {
		return Merchant{}, "", false
	}
	m = matchedMerchant(match)
	return m, m.keys().of(headKey), true
}

// SuspendedHead returns what suspends an account, in place of a head that is empty if it is missing.
// It leaves any other value as it is, since that may be another program's.
func SuspendedHead(head []byte) []byte {
	if _, format1, err := (Merchant{}).parseHead(resultOf(head)); err != nil || format1 {
		return head
	}
	return append([]byte(suspendedTag), head...)
}

// resultOf returns the result of getting a key that has the value, or is missing if that is empty.
func resultOf(value []byte) *client.OpResult {
	if len(value) == 0 {
		return new(client.OpResult)
	}
	return &client.OpResult{Kvs: []*client.KeyValue{{Value: value}}}
}

// Suspend makes every call for m's account fail with a *DamageError, until Reconcile finds that it adds up.
// It is for a program that is about to restore or release a part of the account's key group.
func (l *Ledger) Suspend(ctx context.Context, m Merchant) error {
	key := m.keys().of(headKey)
	// A busy head changes between any read and write, so the store puts in its numbers.
	ops, splices := make([]client.Op, headFields), make([]client.Splice, headFields)
	for i := range ops {
		ops[i], splices[i] = m.keys().head().field(i).Add(0), client.InValue(i, len(suspendedTag)+i, 0)
	}
	_, err := l.kv.Do(ctx, client.Batch{
		If:   []client.Condition{client.Exists(key)},
		Then: append(ops, client.Put(key, fmt.Appendf(nil, "%s%*s", suspendedTag, headFields-1, ""), splices...)),
		Else: []client.Op{client.Put(key, SuspendedHead(nil))},
	})
	if errors.Is(err, client.ErrNotInteger) {
		return nil // It is suspended already, or is not of format 2.
	}
	return err
}

// liftSuspension ends any suspension of m's account, unless the account does not add up.
func (l *Ledger) liftSuspension(ctx context.Context, m Merchant) error {
	key := m.keys().of(headKey)
	found, err := l.get(ctx, key)
	if err != nil || len(found.Ops[0].Kvs) == 0 {
		return err
	}
	stored := found.Ops[0].Kvs[0]
	value, suspended := bytes.CutPrefix(stored.Value, []byte(suspendedTag))
	if !suspended {
		return nil
	}
	h, _, err := m.parseHead(resultOf(value))
	if err == nil {
		err = l.advanceHead(ctx, m, &h)
	}
	if err != nil {
		return err
	}
	head := fmt.Appendf(nil, "%d %d %d %d %d %d", h.balance, h.seq, h.latest, h.written, h.copied, h.purged)
	trial, stillSuspended := New(withHead{l.kv, key, head}), client.ModRevision(key, client.Equal, stored.ModRevision)
	if h.holding {
		err = trial.mendHolds(ctx, m, h.balance, stillSuspended)
	}
	if err == nil {
		_, err = trial.audit(ctx, m, func(Entry) {}, trial.checkIDs)
	}
	if err == nil && !h.closed() {
		err = trial.checkNoHoldIsLost(ctx, m)
	}
	if err == nil {
		err = trial.mendToday(ctx, m, stillSuspended)
	}
	if err != nil {
		// If another call has ended the suspension, posts have outdated the trial, and its head would undo them.
		if now, err := l.kv.Do(ctx, client.Batch{If: []client.Condition{stillSuspended}, Then: []client.Op{client.Get(key)}}); err != nil || !now.Succeeded {
			return err
		}
	}
	if damage, is := errors.AsType[*DamageError](err); is {
		return m.damaged("a part of its keys was restored or released, and %s. A repeat could apply twice, or get the receipt of a lost entry. "+
			"To take posts all the same, set %s to '%s'", damage.Problem, key, head)
	} else if err != nil {
		return err
	}
	lift := client.Put(key, head)
	if len(value) == 0 && h.seq == 0 {
		lift = client.Delete(key)
	}
	_, err = l.kv.Do(ctx, client.Batch{If: []client.Condition{stillSuspended}, Then: []client.Op{lift}})
	return err
}

// withHead shows a ledger another value for one head.
type withHead struct {
	client.Requester
	key   string
	value []byte
}

func (w withHead) Do(ctx context.Context, b client.Batch) (client.Result, error) {
	result, err := w.Requester.Do(ctx, b)
	for _, op := range result.Ops {
		if len(op.Kvs) == 1 && string(op.Kvs[0].Key) == w.key {
			op.Kvs[0].Value = w.value
		}
	}
	return result, err
}
