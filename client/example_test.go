package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"tallybrook.example/leasekeeper/client"
)

// An idempotent post: number the entry, move the balance unless that would
// overdraw it, and remember the entry's ID, all in one atomic step.
func Example() {
	cluster := newCluster() // stands in for "leasekeeper start"
	defer cluster.close()
	addrs := []string{cluster.nodes[1].addr}

	ctx := context.Background()
	kv, err := client.Dial(ctx, addrs, client.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer kv.Close()

	const merchant = "east/{00000042}/"
	const entries = merchant + "e/"
	post := func(id string, amount int64) {
		result, err := kv.Do(ctx, client.Batch{
			If: []client.Condition{client.Missing(merchant + "id/" + id)},
			Then: []client.Op{
				client.Add(merchant+"seq", 1),
				client.Add(merchant+"balance", amount, client.AtLeast(0)),
				client.Put(entries, []byte(id), client.InKey(0, len(entries), 4)),
				client.Put(merchant+"id/"+id, nil, client.InValue(1, 0, 0)),
			},
			Else: []client.Op{client.Get(merchant + "id/" + id)},
		})
		switch {
		case errors.Is(err, client.ErrOutOfBounds):
			fmt.Println(id, "declined")
		case err != nil:
			log.Panic(err)
		case result.Succeeded:
			fmt.Println(id, "left a balance of", result.Ops[1].Number)
		default:
			fmt.Printf("%s had already left a balance of %s\n", id, result.Ops[0].Kvs[0].Value)
		}
	}
	post("sale", 100)
	post("refund", -30)
	post("sale", 100)
	post("payout", -500)

	for entry, err := range kv.All(ctx, client.Prefix(entries), client.ScanOptions{Reverse: true}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%s %s\n", entry.Key, entry.Value)
	}
	// Output:
	// sale left a balance of 100
	// refund left a balance of 70
	// sale had already left a balance of 100
	// payout declined
	// east/{00000042}/e/0002 refund
	// east/{00000042}/e/0001 sale
}
