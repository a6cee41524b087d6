// Package account has the ledger's rules for one account, and the layout of its keys.
//
// The account's leaseholder runs these rules on the key group, between the range's other writes.
// They decide all that the group alone can. For the rest they name an obstacle and change nothing,
// and package ledger clears it. ledger/FORMAT.md specifies what is stored.
package account

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"strconv"
	"time"
)

// What follows REGION/{NNNNNNNN in the keys of an account's key group.
const (
	HeadKey = "}/balance" // the balance, and the account's other counters
	Entries = "}/e/"      // + seq: the entry
	IDs     = "}/id/"     // + ID: the first answer

	// RefusedKey counts the first answers that made no entry. It is missing until there is one.
	RefusedKey = "}/refused"
	// CheckedKey exists once the group has been checked against its archive after a recovery.
	CheckedKey = "}/checked"
	// FenceKey had the archive's mark in format 1, and now has Fence.
	FenceKey = "}/archived"

	// CurrencyKey is missing until the account is opened with a currency, and then never changes.
	CurrencyKey = "}/currency"

	// TodayKey has the day of the latest mark.
	TodayKey = "}/today"
	DayMarks = "}/day/" // + the day: the number of the latest entry when the mark was made

	// FundsKey has a holding account's counters.
	FundsKey = "}/funds"
	// OpenHolds has "AMOUNT EXPIRES". A capture of release 0.4 cannot delete, so it leaves an amount of 0 for a moment.
	OpenHolds = "}/hold/" // + ID
	// DueHolds has the amounts in the order in which the holds expire. Such a capture leaves 0 there too.
	DueHolds = "}/due/" // + EXPIRES + ID
)

// IsHead reports whether key is the head of an account.
func IsHead(key []byte) bool {
	return bytes.HasSuffix(key, []byte(HeadKey)) && IsGroup(key[:len(key)-len(HeadKey)+len("}")])
}

// Fence is not a number, so an archiver of format 1 stops at it. That one would delete IDs without telling posts of format 2.
const Fence = "v2"

// The widths of the numbers in keys.
const (
	NumberDigits = 8
	// SeqDigits last six years at 5,000 posts a second.
	SeqDigits   = 12
	DayDigits   = 7
	ClockDigits = 13
)

// The fields of the head. They share one key, so a post looks up and writes only that one.
const (
	BalanceField = iota
	SeqField
	LatestField
	WrittenField
	CopiedField
	PurgedField
	HeadFields
)

// The fields of FundsKey.
const (
	AvailableField = iota
	HeldField
	OpenHoldsField
	// FundsWrittenField goes on with the count that the head's WrittenField had.
	FundsWrittenField
	FundsFields
)

// These take the place of the head's count of bytes written. A batch of general operations that adds
// to the count is then undone by an overflow, so a program that knows nothing of the mark cannot post.
const (
	ClosedMark  = math.MaxInt64
	HoldingMark = ClosedMark - 1
)

// Limits on a call.
const (
	MaxIDBytes  = 128
	MaxSeq      = 999_999_999_998
	MaxHoldTime = 366 * 24 * time.Hour
	// MaxOpenHolds take about 15 MB of the key group.
	MaxOpenHolds = 100_000
	// MaxUnixMilli is the end of the year 9999.
	MaxUnixMilli = 253_402_300_799_999
)

// ArchivedFrom is the count of bytes written from which an account's history is moved to its archive.
// It leaves 40 MiB of slack under the size at which a range should split.
const ArchivedFrom = 24 << 20

// Size is roughly what an entry and the record of its ID add to a key group.
func Size(idBytes, dataBytes int) int64 {
	const keysOverhead = 160
	return int64(keysOverhead + 2*idBytes + dataBytes)
}

// An entry's value is "v2 BALANCE LATEST TIME AMOUNT IDLENGTH IDDATA". In format 1
// it was "BALANCE AMOUNT IDLENGTH IDDATA". The tag is not a number, so a reader of
// format 1 refuses the entry, and does not take a time for an amount.
const EntryTag = "v2 "

// TIME is padded with zeros to a width that says whose time it is.
const (
	WidthOfCommit = 1 + ClockDigits
	// WidthOfLeg is a time of commit too. It also says that the data starts with the name of a transfer.
	WidthOfLeg = 2 + ClockDigits
	// WidthOfPoster leaves a 0 in front of MaxUnixMilli.
	WidthOfPoster = 16
)

// CaptureMark starts the IDLENGTH of each leg of a capture.
const CaptureMark = "0"

// AppendCounted appends the AMOUNT of a leg, with a + if it is the lead and a 0 for each leg that it counts.
func AppendCounted(b []byte, amount int64, legs int, lead bool) []byte {
	magnitude := uint64(amount)
	if amount < 0 {
		b, magnitude = append(b, '-'), -magnitude
	} else if lead {
		b = append(b, '+')
	}
	for range legs {
		b = append(b, '0')
	}
	return strconv.AppendUint(b, magnitude, 10)
}

// The record of an ID is "SEQ BALANCE DIGEST", or one of these and the digest.
const (
	Declined   = "declined "
	Overflowed = "overflow "
)

// NotePrefix starts the ID of every note, and may start no post's. A note is something other than
// a post's first answer that an account must remember for good. It is stored like a declined post.
const NotePrefix = "\x00hold"

// What precedes the ID of a call in the IDs of its notes.
const (
	// KindNote says whether a declined call was a post or a leg, if its data does not show that.
	KindNote = NotePrefix + "="
	// HoldAnswerNote has a hold's first answer, as a digest of its amount and its state.
	HoldAnswerNote  = NotePrefix + "?"
	HoldDeclineNote = NotePrefix + "-"
	HoldEndNote     = NotePrefix + "."
	// StopNote says what has stopped a transfer for good. It precedes the leg's digest, in hexadecimal.
	StopNote = NotePrefix + "!"
)

// The words of those notes.
const (
	WordPost     = "post"
	WordLeg      = "leg"
	WordOpen     = "open"
	WordCaptured = "captured"
	WordDeclined = "declined"
	WordExpired  = "expired"
)

// Digest stands for a post's content in the record of its ID, so that a repeat
// is judged without a second copy of the data or a second read.
type Digest [16]byte

// DigestOf returns the digest of a post's content.
func DigestOf(amount int64, data []byte) Digest { return DigestOfHash(amount, sha256.Sum256(data)) }

// DigestOfHash is DigestOf, given the SHA-256 of the data.
func DigestOfHash(amount int64, hash [sha256.Size]byte) Digest {
	var b [8 + sha256.Size]byte
	binary.BigEndian.PutUint64(b[:], uint64(amount))
	*(*[sha256.Size]byte)(b[8:]) = hash
	sum := sha256.Sum256(b[:])
	return Digest(sum[:])
}

// TransferNameBytes is the length of the name that starts the stored data of each leg.
const TransferNameBytes = 2 * len(Digest{})

// StartsWithName reports whether data could be that which is stored for a leg.
func StartsWithName(data []byte) bool {
	return len(data) > TransferNameBytes && data[TransferNameBytes] == ' ' && isHex(data[:TransferNameBytes])
}

// AppendPadded appends n, which is not negative, with zeros in front up to the given width.
func AppendPadded(b []byte, n int64, width int) []byte {
	var buf [20]byte
	digits := strconv.AppendInt(buf[:0], n, 10)
	for range width - len(digits) {
		b = append(b, '0')
	}
	return append(b, digits...)
}

// CutNumbers fills numbers from the start of b, where a space follows each.
func CutNumbers(b []byte, numbers ...*int64) (rest []byte, ok bool) {
	for _, number := range numbers {
		space := bytes.IndexByte(b, ' ')
		if space < 0 {
			return nil, false
		}
		n, err := ParseNumber(b[:space])
		if err != nil {
			return nil, false
		}
		*number, b = n, b[space+1:]
	}
	return b, true
}

// ParseNumber is strconv.ParseInt, and is quicker for a number that is too short to overflow. A list has hundreds.
func ParseNumber(text []byte) (n int64, _ error) {
	const safeDigits = 18
	digits, negative := bytes.CutPrefix(text, []byte{'-'})
	plain := 0 < len(digits) && len(digits) <= safeDigits
	for _, c := range digits {
		n, plain = 10*n+int64(c-'0'), plain && c-'0' <= 9
	}
	switch {
	case !plain:
		return strconv.ParseInt(string(text), 10, 64)
	case negative:
		return -n, nil
	}
	return n, nil
}

// parseCounters fills counters from a value that has just so many, with a space between each two.
func parseCounters(value []byte, counters []int64) bool {
	last := len(counters) - 1
	for i := range last {
		var ok bool
		if value, ok = CutNumbers(value, &counters[i]); !ok {
			return false
		}
	}
	n, err := ParseNumber(value)
	counters[last] = n
	return err == nil
}

// maxNumberBytes is the most that a number takes, with the space after it.
const maxNumberBytes = len("-9223372036854775808 ")

func appendCounters(b []byte, counters ...int64) []byte {
	for i, n := range counters {
		if i > 0 {
			b = append(b, ' ')
		}
		b = strconv.AppendInt(b, n, 10)
	}
	return b
}
