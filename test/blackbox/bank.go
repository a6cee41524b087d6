package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tallybrook.example/leasekeeper/api"
)

const (
	accounts       = 6
	openingBalance = 100
)

// bank is a key group whose money moves by bounded adds through our API, and by
// compare-and-swap through etcd's. Each must see the other's revisions.
type bank string

func (b bank) account(i int) string { return fmt.Sprint(b, i) }

func banks(ctx context.Context, r *run) func(context.Context) {
	var all []bank
	var running sync.WaitGroup
	for region := range regions {
		b := bank(merchant(region, 10*bankMerchant))
		all = append(all, b)
		opening := batch()
		for i := range accounts {
			opening.ThenOps = append(opening.ThenOps, put(b.account(i), strconv.Itoa(openingBalance)))
		}
		r.client.settle(ctx, r.client.write(opening))
		for i, step := range []func(context.Context, *run, *rand.Rand){b.transfer, b.transfer, b.swap} {
			random := r.random(300 + 10*region + i)
			running.Go(func() {
				for sleep(ctx, 50*time.Millisecond) {
					step(ctx, r, random)
					b.audit(ctx, r)
				}
			})
		}
	}
	running.Wait()
	return func(ctx context.Context) {
		for _, b := range all {
			b.audit(ctx, r)
		}
	}
}

// transfer credits first, so that a broken floor has something to undo.
func (b bank) transfer(ctx context.Context, r *run, random *rand.Rand) {
	amount := random.Int64N(120)
	debit := add(b.account(random.IntN(accounts)), -amount)
	debit.GetAdd().Min = new(int64(0))
	r.client.attempt(ctx, anyNode(), routed, r.client.write(batch(add(b.account(random.IntN(accounts)), amount), debit)), time.Second)
}

func (b bank) swap(ctx context.Context, r *run, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	found, err := r.client.at(anyNode()).etcd.Range(ctx, &pb.RangeRequest{Key: []byte(b), RangeEnd: []byte(after(string(b)))})
	if err != nil {
		return
	}
	var values []string
	for _, kv := range found.Kvs {
		values = append(values, string(kv.Value))
	}
	if !checkBalances(r.atomic, values) {
		return
	}
	txn, order := &pb.TxnRequest{}, random.Perm(accounts)
	for i := range 2 {
		kv := found.Kvs[order[i]]
		txn.Compare = append(txn.Compare, &pb.Compare{Key: kv.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: kv.ModRevision}})
		txn.Success = append(txn.Success, etcdPut(string(kv.Key), values[order[1-i]]))
	}
	_, _ = r.client.at(anyNode()).etcd.Txn(ctx, txn) // The total must hold whatever became of it.
}

func (b bank) audit(ctx context.Context, r *run) {
	resp := r.client.settle(ctx, read(scan(string(b), after(string(b)), rand.IntN(2) == 0, 0)))
	checkBalances(r.atomic, valuesOf(resp))
}

func valuesOf(resp *api.Response) (values []string) {
	for _, result := range resp.GetResult().GetResults() {
		for _, kv := range result.Kvs {
			values = append(values, string(kv.Value))
		}
	}
	return values
}

func checkBalances(p *promise, values []string) bool {
	total, sound := 0, len(values) == accounts
	for _, v := range values {
		balance, err := strconv.Atoi(v)
		total, sound = total+balance, sound && err == nil && balance >= 0
	}
	return p.check(sound && total == accounts*openingBalance, func() string { return fmt.Sprint("balances ", values) })
}
