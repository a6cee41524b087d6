package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Bookmark is where a merchant's statements have got to. A number alone cannot say that, since a
// recovery, a restore or an erasure gives the numbers of lost entries to others. Store all of its fields.
//
// The zero Bookmark is before the first entry. Before gives one for another number.
type Bookmark struct {
	// Hash stands for the entries from First to Last. First is 0 until there is one.
	First, Last, Hash int64
	// LeaseSequence stands for the merchant, and for the history in which it was last known
	// to have those entries. It is below 2^63, and has no other meaning for callers.
	LeaseSequence uint64
}

func (b Bookmark) fingerprint() fingerprint {
	return fingerprint{first: b.First, last: b.Last, hash: b.Hash}
}

// pass moves b past the next entry.
func (b *Bookmark) pass(e Entry) {
	passed := b.fingerprint()
	passed.add(e)
	b.First, b.Last, b.Hash = cmp.Or(b.First, e.Seq), passed.last, passed.hash
}

// isBare reports whether b is past some entries, and knows nothing of them.
func (b Bookmark) isBare() bool { return b.First == 0 && b.Last > 0 }

// seal is the value of a bookmark's LeaseSequence. While a merchant's seal stays the same, its entries
// are only added to, so a bookmark with that seal needs no other check.
//
// From the top, its bits are 0, 1, a hash of the merchant and a hash of the history. Release 0.2 stored
// a plain lease sequence, which is far too small to have that 1. Each release takes the other's value for
// that of another history, and so checks the bookmark against the entries.
type seal uint64

const (
	sealHistoryBits = 38
	sealMark        = seal(1) << 62
	sealHistory     = seal(1)<<sealHistoryBits - 1
	sealMerchant    = (sealMark - 1) &^ sealHistory
)

// sealOf takes the revision at which m's head was created, which an erasure changes, and a
// number that every recovery or restore of its key group changes. Both can be the same in another cluster.
func sealOf(m Merchant, created int64, era uint64, cluster string) seal {
	hash := func(text string) seal {
		sum := sha256.Sum256([]byte(text))
		return seal(binary.BigEndian.Uint64(sum[:]))
	}
	return sealMark | hash(m.String())&sealMerchant | hash(fmt.Sprintf("%v %d %d%s", m, created, era, cluster))&sealHistory
}

// isOfAnotherMerchant is false for a value that 0.2 stored, which names no merchant.
func (s seal) isOfAnotherMerchant(own seal) bool { return s&sealMark != 0 && (s^own)&sealMerchant != 0 }
