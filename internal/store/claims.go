package store

import "tallybrook.example/leasekeeper/internal/rules/proof"

// claims is a node's part in telling its peers which incarnation it is.
type claims struct {
	own proof.Claim
}
