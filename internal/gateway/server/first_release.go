package server

import (
	"bytes"

	"tallybrook.example/leasekeeper/api"
)

const firstLedgerRefused = "this post is from the ledger package of leasekeeper 0.1, which can post twice after a recovery: " +
	"rebuild the program with the client and ledger packages of this release"

// isFirstLedgersPost reports whether b is the batch with which the ledger package of 0.1 posts. That
// package makes no check after a recovery.
func isFirstLedgersPost(b *api.Batch) bool {
	if len(b.GetConditions()) != 2 || len(b.ThenOps) != 4 || len(b.ElseOps) != 1 {
		return false
	}
	merchant, testsMark := bytes.CutSuffix(b.Conditions[1].GetKey(), []byte("}/archived"))
	is := func(key []byte, name string) bool { return string(key) == string(merchant)+name }
	return testsMark && is(b.ThenOps[0].GetAdd().GetKey(), "}/seq") && is(b.ThenOps[1].GetAdd().GetKey(), "}/balance") &&
		is(b.ThenOps[2].GetPut().GetKey(), "}/e/")
}
