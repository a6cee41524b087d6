package replica

import "tallybrook.example/leasekeeper/internal/rules/lease"

// Signature tells one holder's commands from another's, in two encoded bytes. A term has one holder,
// unless a disk has lost what it acknowledged. Two histories can then have entries at the same
// positions and under the same lease sequence, which nothing else would tell apart.
type Signature uint32

// SignatureOf is never zero. Two holders share one about once in 16,000 times.
func SignatureOf(h lease.Holder) Signature {
	const spread, values = 0x9e3779b97f4a7c15, 1<<14 - 1
	return Signature(1 + (uint64(h.Process)+uint64(h.Replica)<<48)*spread>>32%values)
}
