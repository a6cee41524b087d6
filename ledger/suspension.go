package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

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
	if _, _, err := (Merchant{}).parseHead(resultOf(head)); err != nil {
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
	// Without a count of entries, a bare balance may be another program's. Format 1 comes first, since a post may convert it meanwhile.
	switch count, err := l.get(ctx, m.keys().of(seqKey)); {
	case errors.Is(err, client.ErrKeysLost), err == nil && len(count.Ops[0].Kvs) > 0:
		if err := l.suspendHead(ctx, m, 1); err != nil {
			return err
		}
	case err != nil:
		return err
	}
	return l.suspendHead(ctx, m, headFields)
}

// suspendHead suspends a head that is missing, or has the given number of fields.
func (l *Ledger) suspendHead(ctx context.Context, m Merchant, fields int) error {
	key := m.keys().of(headKey)
	// A busy head changes between any read and write, so the store puts in its numbers.
	ops, splices := make([]client.Op, fields), make([]client.Splice, fields)
	for i := range ops {
		ops[i], splices[i] = client.Field{Key: key, Index: i, Count: fields}.Add(0), client.InValue(i, len(suspendedTag)+i, 0)
	}
	_, err := l.kv.Do(ctx, client.Batch{
		If:   []client.Condition{client.Exists(key)},
		Then: append(ops, client.Put(key, fmt.Appendf(nil, "%s%*s", suspendedTag, fields-1, ""), splices...)),
		Else: []client.Op{client.Put(key, SuspendedHead(nil))},
	})
	if errors.Is(err, client.ErrNotInteger) {
		return nil // It is suspended already, or is of another format.
	}
	return err
}

// Suspended returns the suspended accounts that have keys in span, in order. It leaves out any whose head is lost.
func (l *Ledger) Suspended(ctx context.Context, span client.Span) ([]Merchant, error) {
	var mu sync.Mutex
	var suspended []Merchant
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(accountsAtOnce)
	read := func(m Merchant) error {
		found, err := l.get(ctx, m.keys().of(headKey))
		if errors.Is(err, client.ErrKeysLost) {
			return nil
		} else if err == nil && len(found.Ops[0].Kvs) > 0 && bytes.HasPrefix(found.Ops[0].Kvs[0].Value, []byte(suspendedTag)) {
			mu.Lock()
			defer mu.Unlock()
			suspended = append(suspended, m)
		}
		return err
	}
	// The span may have none of the keys by which a listing knows an account.
	for _, edge := range []string{span.Start, span.End} {
		if m, _, found := OwnerOfGroup(edge); found && edge != m.keys().of("}") {
			reads.Go(func() error { return read(m) })
		}
	}
	for m, err := range l.merchantsIn(ctx, "", span) {
		if err != nil {
			return nil, cmp.Or(reads.Wait(), err)
		}
		reads.Go(func() error { return read(m) })
	}
	err := reads.Wait()
	slices.SortFunc(suspended, func(a, b Merchant) int { return strings.Compare(a.String(), b.String()) })
	return slices.Compact(suspended), err
}

// readUnlessSuspended is for a call that may go on to end a hold, which does not use the head. A hold of a
// suspended account may have come back from a backup, and ending it again would write over its true end.
func (l *Ledger) readUnlessSuspended(ctx context.Context, m Merchant, ops ...client.Op) ([]*client.OpResult, error) {
	found, err := l.history(m).read(ctx, append(ops, client.Get(m.keys().of(headKey)))...)
	if err == nil {
		_, _, err = m.parseHead(found[len(ops)])
	}
	return found, err
}

// liftSuspension ends any suspension of m's account, unless the account does not add up.
func (l *Ledger) liftSuspension(ctx context.Context, m Merchant) error {
	k := m.keys()
	key := k.of(headKey)
	found, err := l.history(m).read(ctx, client.Get(key), client.Get(k.of(seqKey)), client.Scan(k.ids(liveIDs, "", ""), client.ScanOptions{MaxKeys: 1}))
	if err != nil || len(found[0].Kvs) == 0 {
		return err
	}
	stored := found[0].Kvs[0]
	value, suspended := bytes.CutPrefix(stored.Value, []byte(suspendedTag))
	if !suspended {
		return nil
	}
	h, format1, err := m.parseHead(resultOf(value))
	if err == nil {
		err = l.advanceHead(ctx, m, &h)
	}
	if err != nil {
		return err
	}
	lift := client.Batch{If: []client.Condition{client.ModRevision(key, client.Equal, stored.ModRevision)}}
	head := fmt.Appendf(nil, "%d %d %d %d %d %d", h.balance, h.seq, h.latest, h.written, h.copied, h.purged)
	switch {
	case format1 && h.seq == 0 && !h.holding && len(found[1].Kvs)+len(found[2].Kvs) == 0:
		lift.Then = []client.Op{client.Put(key, value)} // Nothing shows that the number is an account's.
		_, err = l.kv.Do(ctx, lift)
		return err
	case format1:
		lift.Then = []client.Op{client.Put(key, head), client.Delete(k.of(seqKey)), client.Put(k.of(archivedKey), []byte(fence))}
	case len(value) == 0 && h.seq == 0:
		lift.Then = []client.Op{client.Delete(key)}
	default:
		lift.Then = []client.Op{client.Put(key, head)}
	}
	lifted := New(withHead{l.kv, key, head})
	failure := lifted.mendAndCheck(ctx, m, h, lift.If[0])
	advice := fmt.Sprintf("A repeat could apply twice, or get the receipt of a lost entry. To take posts all the same, set %s to '%s'", key, head)
	if failure == nil && !h.closed() {
		failure = lifted.checkNoHoldIsLost(ctx, m)
		advice = fmt.Sprintf("All else adds up. To free the money of every such hold, set %s to '%s'. "+
			"A void or a capture then finds them declined, and a repeat fails, so place any that should be open under a new ID", key, head)
	} else if h.holding {
		// With a head, its holds could pay twice or reserve the wrong amount, and no repeat would put that right.
		advice = "Unless that can be put right, leave the account suspended, since its holds are in doubt. " +
			"Open a new account in its place, with the balance and the open holds that your own records show"
	}
	if failure != nil {
		lift.Then = []client.Op{client.Get(key)}
	}
	// If another call has ended the suspension, posts may have outdated h, and the advice would undo them.
	if result, err := l.kv.Do(ctx, lift); err != nil || !result.Succeeded {
		return err
	}
	if damage, is := errors.AsType[*DamageError](failure); is {
		return m.damaged("a part of its keys was restored or released, and %s. %s", damage.Problem, advice)
	}
	return failure
}

// mendAndCheck is for a ledger that sees h in place of m's suspended head.
func (l *Ledger) mendAndCheck(ctx context.Context, m Merchant, h head, stillSuspended client.Condition) error {
	if h.holding {
		if err := l.mendHolds(ctx, m, h.balance, stillSuspended); err != nil {
			return err
		}
	}
	if !h.closed() {
		if err := l.answerEndedHolds(ctx, m, stillSuspended); err != nil {
			return err
		}
	}
	if _, err := l.audit(ctx, m, func(Entry) {}, l.checkIDs); err != nil {
		return err
	}
	return l.mendToday(ctx, m, stillSuspended)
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
