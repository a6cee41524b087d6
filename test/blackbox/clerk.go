package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	goclient "tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// The fields of a merchant's head.
const (
	headBalance = iota
	headSeq
	headLatest
	headWritten
	headCopied
	headPurged
	headFields
)

// clerk posts and archives for one merchant by ledger/FORMAT.md and journal/ledger-batches.md alone. It races package
// ledger under the same IDs, so a step that they leave out shows as a double post.
// Holders refuse its new entries once the upgrade from 0.4 is final, but not its repeats or declines.
type clerk struct {
	client *client
	prefix string       // The page's M.
	copied atomic.Int64 // The page's C.
}

func newClerk(c *client, m ledger.Merchant) *clerk {
	return &clerk{client: c, prefix: fmt.Sprintf("%s/{%08d", m.Region, m.Number)}
}

func (c *clerk) live(name string) string { return c.prefix + "}/" + name }

func (c *clerk) archived(name string) string { return c.prefix + "~" + name }

func (c *clerk) addTo(field uint32, delta int64, raiseTo *int64) *api.Op {
	return &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte(c.live("balance")), Delta: delta, Field: field, Fields: headFields, RaiseTo: raiseTo}}}
}

func (c *clerk) headIs(field uint32, comparison api.Comparison, number int64) *api.Condition {
	return &api.Condition{Key: []byte(c.live("balance")), Target: api.Target_TARGET_INTEGER, Comparison: comparison, Number: number, Field: field, Fields: headFields}
}

func digestOf(p ledger.Posting) string {
	data := sha256.Sum256(p.Data)
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(p.Amount)), data[:]...))
	return string(sum[:16])
}

// send makes one attempt, with no request ID: the page relies on none.
func (c *clerk) send(ctx context.Context, b *api.Batch) (*api.BatchResult, error) {
	resp := c.client.attempt(ctx, anyNode(), routed, &api.Request{Batch: b}, 15*time.Second)
	if resp.Result == nil {
		return nil, fmt.Errorf("%w: %v", goclient.ErrOutcomeUnknown, resp.Error)
	}
	return resp.Result, nil
}

func (c *clerk) post(ctx context.Context, p ledger.Posting) (ledger.Receipt, error) {
	for {
		copied := c.copied.Load()
		if copied > 0 {
			old, err := c.send(ctx, batch(get(c.archived("id/"+p.ID))))
			if err != nil {
				return ledger.Receipt{}, err
			}
			if kvs := old.Results[0].Kvs; len(kvs) > 0 {
				return firstAnswer(p, string(kvs[0].Value))
			}
		}
		result, err := c.send(ctx, c.posting(p, copied))
		switch {
		case err != nil:
			return ledger.Receipt{}, err
		case result.Succeeded:
			entry := result.Results[2].Batch
			if !entry.Succeeded {
				return ledger.Receipt{}, ledger.ErrDeclined
			}
			return ledger.Receipt{Seq: entry.Results[0].Number, Balance: entry.Results[1].Number}, nil
		case result.FailedCondition == 0:
			return firstAnswer(p, string(result.Results[0].Kvs[0].Value))
		}
		round, err := strconv.ParseInt(strings.Fields(string(result.Results[1].Kvs[0].Value))[headCopied], 10, 64)
		if err != nil {
			return ledger.Receipt{}, &ledger.DamageError{Problem: err.Error()}
		}
		c.copied.Store(round)
	}
}

func (c *clerk) posting(p ledger.Posting, copied int64) *api.Batch {
	id, entries, digest, at := c.live("id/"+p.ID), c.live("e/"), digestOf(p), time.Now().UnixMilli()
	entry, record := put(entries, fmt.Sprintf("v2   %d %d %d %s%s", at, p.Amount, len(p.ID), p.ID, p.Data)), put(id, "  "+digest)
	entry.GetPut().KeySplices = []*api.Splice{{Offset: uint32(len(entries)), Width: 12}}
	entry.GetPut().ValueSplices = []*api.Splice{{Op: 1, Offset: 3}, {Op: 2, Offset: 4}}
	record.GetPut().ValueSplices = []*api.Splice{{}, {Op: 1, Offset: 1}}
	enter := batch(c.addTo(headSeq, 1, nil), c.addTo(headBalance, p.Amount, nil), c.addTo(headLatest, 0, &at), entry, record)
	if p.Floor != nil {
		bound := big.NewInt(*p.Floor)
		bound.Sub(bound, big.NewInt(p.Amount)).Sub(bound, big.NewInt(1))
		if !bound.IsInt64() && bound.Sign() > 0 {
			bound.SetInt64(math.MaxInt64)
		}
		if bound.IsInt64() {
			enter.Conditions = []*api.Condition{c.headIs(headBalance, api.Comparison_COMPARISON_GREATER, bound.Int64())}
			enter.ElseOps = []*api.Op{put(id, "declined "+digest), add(c.live("refused"), 1)}
		}
	}
	mark := &api.Batch{Conditions: []*api.Condition{{Key: []byte(c.live("balance"))}}, ThenOps: []*api.Op{put(c.live("archived"), "v2")}}
	return &api.Batch{
		Conditions: []*api.Condition{{Key: []byte(id)}, c.headIs(headPurged, api.Comparison_COMPARISON_LESS, copied+1)},
		ThenOps:    []*api.Op{nest(mark), c.addTo(headWritten, int64(160+2*len(p.ID)+len(p.Data)), nil), nest(enter)},
		ElseOps:    []*api.Op{get(id), get(c.live("balance"))},
	}
}

// firstAnswer reads an ID's record, which ends with a space and the digest.
func firstAnswer(p ledger.Posting, record string) (ledger.Receipt, error) {
	answer, same := strings.CutSuffix(record, " "+digestOf(p))
	if !same {
		return ledger.Receipt{}, ledger.ErrConflict
	}
	if answer == "declined" || answer == "overflow" {
		return ledger.Receipt{}, ledger.ErrDeclined
	}
	receipt := ledger.Receipt{Repeat: true}
	if _, err := fmt.Sscanf(answer, "%d %d", &receipt.Seq, &receipt.Balance); err != nil {
		return ledger.Receipt{}, &ledger.DamageError{Problem: fmt.Sprintf("the record %q: %v", record, err)}
	}
	return receipt, nil
}

// archive moves a few IDs and no entries. The page allows any set of IDs, and any stopping point.
func (c *clerk) archive(ctx context.Context) error {
	found, err := c.send(ctx, batch(scan(c.live("id/"), c.live("id0"), false, 5)))
	if err != nil || len(found.Results[0].Kvs) == 0 {
		return err
	}
	var deletes []*api.Op
	var declines string
	for _, kv := range found.Results[0].Kvs {
		if _, err := c.send(ctx, batch(put(c.archived(strings.TrimPrefix(string(kv.Key), c.live(""))), string(kv.Value)))); err != nil {
			return err
		}
		deletes = append(deletes, &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: kv.Key}}})
		if answer, _, _ := strings.Cut(string(kv.Value), " "); answer == "declined" || answer == "overflow" {
			declines += fmt.Sprintf(" %x", kv.Key[len(c.live("id/")):])
		}
	}
	revision, err := c.touch(ctx)
	if err != nil {
		return err
	}
	round, err := c.send(ctx, batch(c.addTo(headCopied, 1, nil), c.addTo(headCopied, 0, &revision)))
	if err != nil {
		return err
	}
	if declines != "" {
		if err := c.list(ctx, declines); err != nil {
			return err
		}
	}
	_, err = c.send(ctx, batch(append([]*api.Op{c.addTo(headPurged, 0, &round.Results[1].Number)}, deletes...)...))
	return err
}

// touch returns a new revision of the key group.
func (c *clerk) touch(ctx context.Context) (int64, error) {
	resp := c.client.attempt(ctx, anyNode(), routed, &api.Request{Batch: batch(c.addTo(headCopied, 0, nil))}, 15*time.Second)
	if resp.Result == nil {
		return 0, fmt.Errorf("%w: %v", goclient.ErrOutcomeUnknown, resp.Error)
	}
	return resp.Revision, nil
}

// list adds a list of declines to the chain. Each ID is in hexadecimal, after a space.
func (c *clerk) list(ctx context.Context, declines string) error {
	for {
		last, err := c.send(ctx, batch(get(c.live("listed"))))
		if err != nil {
			return err
		}
		unchanged := &api.Condition{Key: []byte(c.live("listed"))}
		if kvs := last.Results[0].Kvs; len(kvs) > 0 {
			unchanged.Target, unchanged.Value = api.Target_TARGET_VALUE, kvs[0].Value
		}
		revision, err := c.touch(ctx)
		if err != nil {
			return err
		}
		name := fmt.Sprintf("%019d.000", revision)
		if _, err := c.send(ctx, batch(put(c.archived("declined/"+name), string(unchanged.Value)+declines))); err != nil {
			return err
		}
		linked, err := c.send(ctx, &api.Batch{Conditions: []*api.Condition{unchanged}, ThenOps: []*api.Op{put(c.live("listed"), name)}})
		if err != nil || linked.Succeeded {
			return err
		}
	}
}
