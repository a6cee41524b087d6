package client_test

import (
	"context"
	"fmt"
	"log"

	"tallybrook.example/leasekeeper/client"
)

// An idempotent post: number the entry, move the balance unless that would
// overdraw it, and remember the answer under the post's ID, all in one atomic step.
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

	const merchant = "shop/{42}/"
	const entries = merchant + "e/"
	post := func(id string, amount int64) {
		decide := client.Batch{
			If: []client.Condition{client.Integer(merchant+"balance", client.Greater, -amount-1)},
			Then: []client.Op{
				client.Add(merchant+"seq", 1),
				client.Add(merchant+"balance", amount),
				client.Put(entries, []byte(id), client.InKey(0, len(entries), 4)),
				client.Put(merchant+"id/"+id, nil, client.InValue(1, 0, 0)),
			},
			// Without this record, a delayed attempt could apply after the caller was told no.
			Else: []client.Op{client.Put(merchant+"id/"+id, []byte("declined"))},
		}
		result, err := kv.Do(ctx, client.Batch{
			If:   []client.Condition{client.Missing(merchant + "id/" + id)},
			Then: []client.Op{client.Nested(decide)},
			Else: []client.Op{client.Get(merchant + "id/" + id)},
		})
		switch {
		case err != nil:
			log.Panic(err)
		case !result.Succeeded:
			fmt.Printf("%s was answered before: %s\n", id, result.Ops[0].Kvs[0].Value)
		case result.Ops[0].Batch.Succeeded:
			fmt.Println(id, "left a balance of", result.Ops[0].Batch.Results[1].Number)
		default:
			fmt.Println(id, "declined")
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
	// sale was answered before: 100
	// payout declined
	// shop/{42}/e/0002 refund
	// shop/{42}/e/0001 sale
}
