package client

import "tallybrook.example/leasekeeper/api"

// Pair is a key and its value.
type Pair = api.Pair

// PutMany writes up to 1,024 keys of any groups at the cost of one write. They must be in
// order, and it must be alone in its batch. It stops where the first key's range ends, and
// its result's Number counts the keys written, so send the rest again.
func PutMany(pairs []*Pair) Op {
	return Op{&api.Op{Op: &api.Op_PutMany{PutMany: &api.PutMany{Pairs: pairs}}}}
}
