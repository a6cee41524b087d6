// Command app is a user's program, built in a module of its own. It posts 100
// once for each ID that it is given, and prints the balance.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

func main() {
	ctx := context.Background()
	kv, err := client.Dial(ctx, strings.Split(os.Getenv("LEASEKEEPER_ADDR"), ","), client.Options{Certs: os.Args[1]})
	if err != nil {
		log.Fatal(err)
	}
	defer kv.Close()
	books, shop := ledger.New(kv), ledger.Merchant{Region: "east", Number: 42}
	for _, id := range os.Args[2:] {
		if _, err := books.Post(ctx, shop, ledger.Posting{ID: id, Amount: 100}); err != nil {
			log.Fatal(err)
		}
	}
	balance, err := books.Balance(ctx, shop)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("balance", balance)
}
