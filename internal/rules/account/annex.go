package account

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"tallybrook.example/leasekeeper/api"
)

// A leg's entry has an annex between its transfer's name and its data, which leads to the other legs.
// So finding a payment costs a transfer no key, and what it takes is archived with the entry.

// What follows the name says what comes next.
const (
	// beforeData is that of a leg with no annex, as in release 0.4.
	beforeData = ' '
	// beforeAnnex precedes the annex's length, the annex and the data.
	beforeAnnex = '+'
	// beforeAnnexAndHash is beforeAnnex for a leg that has only a hash of the data.
	beforeAnnexAndHash = '#'
)

// LegData is what follows the ID in a leg's entry.
type LegData struct {
	Name, Annex, Data []byte
	// Elsewhere means that the data has stayed in another region. Hash is then the SHA-256 of the name, a space and the data.
	Elsewhere bool
	Hash      []byte
}

// SplitLeg reports whether it could read stored. What WithoutData leaves has only a name.
func SplitLeg(stored []byte) (leg LegData, ok bool) {
	if len(stored) <= TransferNameBytes {
		return LegData{}, false
	}
	mark, rest := stored[TransferNameBytes], stored[TransferNameBytes+1:]
	if leg.Name = stored[:TransferNameBytes]; mark != beforeAnnex && mark != beforeAnnexAndHash {
		leg.Data = rest
		return leg, mark == beforeData
	}
	size, n := binary.Uvarint(rest)
	if len(rest) > 0 && (n <= 0 || size > uint64(len(rest)-n)) {
		return LegData{}, false
	}
	if leg.Annex, leg.Data = rest[n:][:size], rest[n:][size:]; mark == beforeAnnexAndHash {
		leg.Elsewhere, leg.Hash, leg.Data = true, leg.Data, leg.Data[:0]
	}
	return leg, len(rest) == 0 || mark == beforeAnnex || len(leg.Hash) == sha256.Size
}

// annexBytes is the most that leg's entry has beside the data of its post. leg may be nil.
func annexBytes(leg *api.LegOp) int {
	if len(leg.GetAnnex()) == 0 {
		return 0
	}
	return binary.MaxVarintLen32 + len(leg.Annex) + len(leg.DataHash)
}

// appendData appends what follows the ID in an entry. leg is nil for a post.
func appendData(entry, data []byte, leg *api.LegOp) []byte {
	if len(leg.GetAnnex()) == 0 {
		return append(entry, data...)
	}
	mark, rest := byte(beforeAnnex), data[TransferNameBytes+1:]
	if len(leg.DataHash) > 0 {
		mark, rest = beforeAnnexAndHash, leg.DataHash
	}
	entry = binary.AppendUvarint(append(append(entry, data[:TransferNameBytes]...), mark), uint64(len(leg.Annex)))
	return append(append(entry, leg.Annex...), rest...)
}

// contentOf returns the digest of a leg, which is the same whether or not it has its transfer's data.
func contentOf(leg *api.LegOp) Digest {
	if len(leg.DataHash) > 0 {
		return DigestOfHash(leg.Post.Amount, [sha256.Size]byte(leg.DataHash))
	}
	return DigestOf(leg.Post.Amount, leg.Post.Data)
}

// ReversalsPart follows REGION/{NNNNNNNN of a transfer's first leg, in the key that lists its reversals. The transfer's name ends
// the key. Unlike an entry the list changes, so it cannot be archived. It is outside the account's key group from the start.
const ReversalsPart = "~reversed/"

// RefKeys starts the key of each reference. The rest is a hash, so that references spread over ranges, and their text stays in its region.
const RefKeys = "_ledger/ref/"

// RefKey returns the key that leads from a reference to its transfer.
func RefKey(ref string) string {
	sum := sha256.Sum256([]byte(ref))
	return RefKeys + hex.EncodeToString(sum[:])
}

// ForeignRef is all that a caller learns of a reference to an account that it may not read. References are easy to guess.
const ForeignRef = "permission denied: the caller has no right to the account of the transfer that has this reference"

func isRefKey(key []byte) bool {
	hash, prefixed := bytes.CutPrefix(key, []byte(RefKeys))
	return prefixed && len(hash) == 2*sha256.Size && isHex(hash)
}

// IsClaim reports whether key is that of a reference, or lists a transfer's reversals.
func IsClaim(key []byte) bool { return isRefKey(key) || bytes.Contains(key, []byte(ReversalsPart)) }

func isHex(text []byte) bool { return len(bytes.TrimLeft(text, "0123456789abcdef")) == 0 }

// MaxRefs is the most references that a transfer has.
const MaxRefs = 4

// MaxClaims is the most parts that a transfer has beside its legs: one for each reference, and one if it is a reversal.
const MaxClaims = MaxRefs + 1
