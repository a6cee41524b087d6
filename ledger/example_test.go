package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

func Example() {
	ctx := context.Background()
	kv, err := client.Dial(ctx, []string{"127.0.0.1:7001"}, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer kv.Close()

	shop := ledger.Merchant{Region: "east", Number: 42}
	refund := ledger.Posting{ID: "refund-1009", Amount: -2500, Floor: new(int64(0))}
	switch receipt, err := ledger.New(kv).Post(ctx, shop, refund); {
	case err == nil:
		fmt.Println("entry", receipt.Seq, "left a balance of", receipt.Balance)
	case errors.Is(err, ledger.ErrDeclined):
		fmt.Println("not enough funds, and this ID will never apply")
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("it may have happened: post it again with the same ID")
	default:
		fmt.Println("this call made no entry:", err)
	}
}
