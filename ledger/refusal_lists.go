package ledger

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

// In the archive, a refusal of a lost history looks like any other, and can make up the count for one that
// is missing. So the refused IDs are listed before they leave the group. Each list names the one before it,
// and the group names the last. A list of a lost history is not in that chain, whenever it arrives.

// idsPerList bounds a list at 52 KB, and the reads that its check has in flight.
const idsPerList = 200

// listName is the group's revision and a part's number, or empty before the first list. No two lists
// have one name, in any history, and names rise along a chain.
type listName string

const partDigits = 3 // For roundIDs / idsPerList.

func nameList(revision int64, part int) listName {
	return listName(appendPadded(append(appendPadded(nil, revision, stampDigits), '.'), int64(part), partDigits))
}

// lastList reads the result of getting listedKey.
func lastList(found *client.OpResult) listName {
	if len(found.Kvs) == 0 {
		return ""
	}
	return listName(found.Kvs[0].Value)
}

// listRefusals adds the refused ones among records to the chain.
func (v move) listRefusals(ctx context.Context, records []*client.KeyValue) error {
	refused := slices.DeleteFunc(slices.Clone(records), func(kv *client.KeyValue) bool { return !v.m.isRefusal(kv) })
	if len(refused) == 0 {
		return nil
	}
	for {
		// An attempt fails only if another archiver's has succeeded.
		if linked, err := v.linkLists(ctx, refused); linked || err != nil {
			return err
		}
	}
}

func (v move) linkLists(ctx context.Context, refused []*client.KeyValue) (bool, error) {
	k := v.m.keys()
	before, err := v.get(ctx, k.of(listedKey))
	if err != nil {
		return false, err
	}
	last, unchanged := lastList(before.Ops[0]), client.Missing(k.of(listedKey))
	if last != "" {
		unchanged = client.Value(k.of(listedKey), client.Equal, []byte(last))
	}
	revision, err := v.touch(ctx)
	if err != nil {
		return false, err
	}
	var lists []*client.KeyValue
	for chunk := range slices.Chunk(refused, idsPerList) {
		value := []byte(last)
		for _, kv := range chunk {
			value = hex.AppendEncode(append(value, ' '), []byte(k.nameIn(liveIDs, kv.Key)))
		}
		last = nameList(revision, len(lists))
		lists = append(lists, &client.KeyValue{Key: []byte(k.list(last)), Value: value})
	}
	copies := copyKeys{}
	if err := v.copyAll(ctx, lists, func(kv *client.KeyValue) string { return string(kv.Key) }, copies); err != nil {
		return false, err
	}
	if err := v.stillHave(ctx, copies); err != nil {
		return false, err
	}
	results, err := v.purge(ctx, revision, client.Nested(client.Batch{
		If: []client.Condition{unchanged}, Then: []client.Op{client.Put(k.of(listedKey), []byte(last))},
	}))
	return err == nil && results[0].Batch.Succeeded, err
}

func (k keys) list(name listName) string { return k.of(refusalLists) + string(name) }

// checkLists checks that the chain from next back is whole, and that each ID in it is still refused.
func (l *Ledger) checkLists(ctx context.Context, m Merchant, next listName) error {
	if next == "" {
		return nil
	}
	k := m.keys()
	for kv, err := range l.kv.All(ctx, client.Span{Start: k.list(""), End: k.list(next) + "\x00"}, client.ScanOptions{Reverse: true}) {
		if err != nil {
			return err
		}
		if string(kv.Key) != k.list(next) {
			continue
		}
		words := bytes.Split(kv.Value, []byte{' '})
		var checks errgroup.Group
		for _, word := range words[1:] {
			checks.Go(func() error {
				id, err := hex.DecodeString(string(word))
				if err != nil {
					return m.damaged("%q is not a list of IDs", kv.Key)
				}
				return l.checkRefused(ctx, m, string(id))
			})
		}
		next = listName(words[0])
		if err := checks.Wait(); err != nil || next == "" {
			return err
		}
	}
	return m.damaged("%q is missing, so the declines that it lists may be too", k.list(next))
}

func (l *Ledger) checkRefused(ctx context.Context, m Merchant, id string) error {
	r, err := l.idRecord(ctx, m, id)
	if errors.Is(err, ErrNotFound) || err == nil && r.refusal == "" {
		return m.damaged("the record that ID %q was declined is missing", id)
	}
	return err
}
