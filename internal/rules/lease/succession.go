package lease

import "tallybrook.example/leasekeeper/internal/base/ranges"

// Heirs names the replicas that campaign first and second if a lease's holder fails. The
// others follow in the order of the range's policy. The zero value leaves them all in that order.
type Heirs [2]ranges.ReplicaID

// Succession is what a holder tells its followers with each extension, in case it should fail.
// They read it from the log, so they agree on it without a word to each other. It is only
// advice: it is no part of the replicated state, and no rule of safety depends on it.
type Succession struct {
	Heirs Heirs
	// Load is the range's requests a second. Followers see none of its reads.
	Load uint32
}
