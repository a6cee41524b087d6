// Package batch checks and evaluates atomic batches.
//
// Check decides, from a request alone, whether it is allowed and where it goes.
// An Evaluator runs a batch that passed Check against a View, and returns its
// result and its writes without changing anything. So an undone batch leaves
// nothing behind.
package batch

import "time"

// Limits that Check enforces.
const (
	MaxKeyBytes   = 4 << 10
	MaxValueBytes = 1 << 20
	// MaxRequestBytes bounds the encoded batch.
	MaxRequestBytes = 2 << 20
	// maxEnvelopeBytes is the room beyond that for the rest of a request. Unknown
	// fields could otherwise make a log entry too large for any frame.
	maxEnvelopeBytes = 1 << 10
	// MaxOps and MaxConditions count both branches and every nested batch.
	MaxOps        = 1024
	MaxConditions = 1024
	// MaxDepth counts the outermost batch as 1.
	MaxDepth = 128
	// MaxSplices is for each key and each value.
	MaxSplices     = 8
	MaxSpliceWidth = 32
	// MaxFields bounds the integers in one value.
	MaxFields = 16
	// MaxParts bounds the key groups of one transaction.
	MaxParts = 100
	// MaxTransactionBytes bounds an encoded transaction. It leaves room in a request for one
	// part together with the names of all the groups.
	MaxTransactionBytes = MaxRequestBytes - 512<<10
	// MaxNamesBytes bounds the names of a transaction's key groups, times its parts, since each part is
	// sent and stores them all. It allows 100 names of 524 bytes, or 35 of the longest.
	MaxNamesBytes = 5 << 20
	// NonceBytes is the length of a request ID's nonce.
	NonceBytes = 16
	// MaxIDMilli, in the year 10889, is above the time of every request ID.
	MaxIDMilli = 1 << 48
)

// Limits that depend on the data. A lone Scan or DeleteRange stops at them with
// a resume key, and any Scan that does not count does at MaxResultBytes once it has
// a key to return. Otherwise the batch is undone with CODE_INVALID, unless it is Committing.
// Logs of format 1 were decided under these, so a change to one must leave Format1 as it is.
const (
	// MaxResultBytes bounds the keys and values returned, with their framing. It
	// leaves room for the rest of a response within gRPC's default of 4 MiB.
	MaxResultBytes = 4<<20 - 64<<10
	// MaxSelectedBytes takes its place for a lone Scan with a selection, which is how
	// more than that is read at one instant. It leaves room within a message of 64 MiB.
	MaxSelectedBytes = 60 << 20
	// MaxDeleteKeys bounds the keys that one batch's DeleteRanges remove.
	MaxDeleteKeys = 10_000
	// maxListedBytes is where a lone DeleteRange stops once it has left its first key group. Its
	// log entry then lists the keys, for the shards of a feed.
	maxListedBytes = 4 << 20
	// MaxExaminedKeys and MaxExaminedBytes bound what a batch reads, since every
	// later write on the node waits for it. A lone Scan is exempt, so that it can
	// count a whole range: it is never logged.
	MaxExaminedKeys  = 100_000
	MaxExaminedBytes = 64 << 20
)

// MaxBoundary is the longest key at which a range may split. The directory files a range
// under its end, which leaves the rest of a key for its own prefix.
const MaxBoundary = MaxKeyBytes - 12

// IDLifetime is how long a write may be retried. A holder proposes the cluster's
// time less this as its range's mark.
const IDLifetime = 10 * time.Minute
