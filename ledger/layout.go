package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// What follows REGION/{NNNNNNNN in a merchant's keys. FORMAT.md
// specifies their values.
const (
	// The live keys share one key group, so one batch can use them all.
	headKey     = account.HeadKey
	liveEntries = account.Entries
	liveIDs     = account.IDs
	refusedKey  = account.RefusedKey
	checkedKey  = account.CheckedKey

	// listedKey names the last of the refusalLists. It is missing until there is one.
	listedKey = "}/listed"
	// movedKey has the fingerprint of the entries that have left. It is missing until one has.
	movedKey = "}/moved"
	// leftKeys say where the entries that have left are. retiredKey has the index of those that have left the cluster.
	// shelvedKey has the number of the first that was archived in a block, and each of the shelves that of its last.
	leftKeys   = "}/left/"
	retiredKey = leftKeys + "retired"
	shelvedKey = leftKeys + "shelved"
	shelves    = leftKeys + "shelf/" // + a shelfName
	// sweepKey exists while a client archives in the background.
	sweepKey = "}/sweep"
	// checkingKey is as checkedKey, and is raised when a check begins.
	checkingKey = "}/checking"

	// Format 1 kept the latest entry's number and the archive's mark in keys of
	// their own. Format 2 has no seq, and leaves the fence in the other.
	seqKey      = "}/seq"
	archivedKey = account.FenceKey

	// The archive's keys leave the brace open. Each is then a key group of its
	// own, and ranges can split anywhere among them. '~' sorts after '}', which
	// keeps them next to the live keys and in the merchant's region.
	archiveEntries = "~e/"
	archiveIDs     = account.ArchivedIDs
	archiveBlocks  = archiveEntries + "blocks/" // + a shelfName, the last entry and the first
	// spareIndexes has a copy of retiredKey, in case a recovery takes the group back to before the archive lost its entries.
	spareIndexes = archiveEntries + "retired/" // + the checkpoint, and the last entry
	// stampedIDs has a second copy of each record that is archived after a recovery.
	stampedIDs = "~stamped/" // + the ID in hexadecimal, and a stamp
	// refusalLists have the refused IDs that have left the group.
	refusalLists = "~declined/" // + a listName
)

const (
	fence          = account.Fence
	merchantDigits = account.NumberDigits
	seqDigits      = account.SeqDigits
	maxSeq         = account.MaxSeq
)

// keys is REGION/{NNNNNNNN, which starts every key of one merchant.
type keys string

func (m Merchant) keys() keys { return keys(m.appendKeys(make([]byte, 0, 48))) }

func (m Merchant) appendKeys(b []byte) []byte {
	return account.AppendPadded(append(append(b, m.Region...), "/{"...), int64(m.Number), merchantDigits)
}

func (k keys) of(name string) string { return string(k) + name }

func (k keys) id(place, id string) string { return string(k) + place + id }

// ids returns the span of the IDs from first up to end, or to the last if end is empty.
func (k keys) ids(place, first, end string) client.Span {
	span := client.Prefix(k.of(place))
	span.Start = k.id(place, first)
	if end != "" {
		span.End = k.id(place, end)
	}
	return span
}

// nameIn returns the ID or the entry's number at the end of key.
func (k keys) nameIn(place string, key []byte) string { return string(key[len(k)+len(place):]) }

func (k keys) entry(place string, seq int64) string {
	return string(k) + place + string(account.AppendPadded(make([]byte, 0, seqDigits), seq, seqDigits))
}

// entries returns the span of the entries from first to last.
func (k keys) entries(place string, first, last int64) client.Span {
	return client.Span{Start: k.entry(place, first), End: k.entry(place, last+1)}
}

const entryTag = account.EntryTag

// Where the store puts two numbers into what entryTemplate returns.
const (
	entryBalanceOffset = len(entryTag)
	entryLatestOffset  = entryBalanceOffset + 1
)

// timing says whose time an entry has. It is stored as the width to which TIME is padded with
// zeros, since release 0.2 reads such a number, and would refuse an entry with one more.
type timing int

const (
	timeOfEarlierRelease timing = 0
	timeOfCommit         timing = account.WidthOfCommit
	timeOfLeg            timing = account.WidthOfLeg
	timeOfPoster         timing = account.WidthOfPoster
)

func (t timing) isOfCommit() bool { return t == timeOfCommit || t == timeOfLeg }

// clockOffset is where the store puts its clock into what entryTemplate returns.
func (t timing) clockOffset() int { return entryLatestOffset + len(" ") + int(t) - client.ClockDigits }

// timingOf takes an entry's value from the start of its TIME.
func timingOf(value []byte) timing {
	if width := timing(bytes.IndexByte(value, ' ')); (width.isOfCommit() || width == timeOfPoster) && value[0] == '0' {
		return width
	}
	return timeOfEarlierRelease
}

// templateRoom is the most that entryTemplate puts before the ID of a valid posting.
const templateRoom = len(entryTag + "  0253402300799999 -9223372036854775808 128 ")

const captureMark = account.CaptureMark

func entryTemplate(p Posting, whose timing, ofCapture bool, count legCount) []byte {
	b := append(make([]byte, 0, templateRoom+count.legs+len(p.ID)+len(p.Data)), entryTag+"  "...)
	b = account.AppendPadded(b, max(0, p.Time.UnixMilli()), int(whose))
	b = append(account.AppendCounted(append(b, ' '), p.Amount, count.legs, count.lead), ' ')
	if ofCapture {
		b = append(b, captureMark...)
	}
	b = strconv.AppendInt(b, int64(len(p.ID)), 10)
	return append(append(append(b, ' '), p.ID...), p.Data...)
}

// checkSize refuses an entry that the store would. The error matches the store's too.
func (p Posting) checkSize() error {
	if err := account.CheckSize(p.Amount, len(p.ID), len(p.Data)); err != nil {
		return fmt.Errorf("%w: %w: %w", ErrInvalid, client.ErrInvalid, err)
	}
	return nil
}

// storedEntry is an entry with the part of its value that callers do not see.
type storedEntry struct {
	Entry
	// latest is the highest time of the entries up to this one, in Unix milliseconds.
	// It is 0 in format 1, and stands for the effective date in an entry that has one.
	latest int64
	timing timing
	count  legCount
	// annex and dataHash are as in account.LegData.
	annex, dataHash []byte
	// value is the entry as it is stored. Only walk sets it.
	value []byte
}

func (m Merchant) parseEntry(kv *client.KeyValue) (storedEntry, error) {
	var e storedEntry
	var idLength, unixMilli int64
	var ok bool
	rest, timed := bytes.CutPrefix(kv.Value, []byte(entryTag))
	if timed {
		rest, _ = account.CutNumbers(rest, &e.Balance, &e.latest) // A failure leaves nothing, and so fails the next.
		e.timing = timingOf(rest)
		if rest, _ = account.CutNumbers(rest, &unixMilli); e.timing == timeOfLeg {
			e.count = legCountOf(rest)
		}
		rest, _ = account.CutNumbers(rest, &e.Amount)
		e.Capture = e.timing == timeOfLeg && bytes.HasPrefix(rest, []byte(captureMark))
		rest, ok = account.CutNumbers(rest, &idLength)
		e.Time, e.Effective = time.UnixMilli(unixMilli).UTC(), Date(account.DayIn(e.latest))
	} else {
		rest, ok = account.CutNumbers(rest, &e.Balance, &e.Amount, &idLength)
	}
	key := unstamped(kv.Key)
	seq, err := account.ParseNumber(key[len(key)-seqDigits:])
	if err != nil || !ok || idLength < 0 || idLength > int64(len(rest)) {
		return storedEntry{}, m.damaged("%q is not an entry", kv.Key)
	}
	e.Seq, e.ID, e.Data = seq, string(rest[:idLength]), rest[idLength:]
	if e.timing == timeOfLeg {
		leg, ok := account.SplitLeg(e.Data)
		if !ok {
			return storedEntry{}, m.damaged("%q is a leg that names no transfer", kv.Key)
		}
		e.Transfer, e.Data, e.annex, e.dataHash, e.DataElsewhere = string(leg.Name), leg.Data, leg.Annex, leg.Hash, leg.Elsewhere
	}
	return e, nil
}

type digest = account.Digest

// refusal is why a post made no entry. It starts the record of the post's ID, where
// a reader of format 1 needs a number, so that reader fails and does not post.
type refusal string

const (
	declined   refusal = account.Declined
	overflowed refusal = account.Overflowed
)

func (r refusal) record(content digest) []byte { return append([]byte(r), content[:]...) }

func (r refusal) err() error {
	if r == overflowed {
		return errOverflow
	}
	return ErrDeclined
}

// idRecord is the first answer for an ID. It is stored as "SEQ BALANCE DIGEST", or
// as a refusal and the digest.
type idRecord struct {
	// refusal is empty if the post made an entry, and otherwise seq and balance are 0.
	refusal      refusal
	seq, balance int64
	content      digest
}

// recordOf returns the record that the post of e wrote, if e is as it was posted.
func recordOf(e storedEntry) idRecord {
	if len(e.dataHash) == sha256.Size {
		return idRecord{seq: e.Seq, balance: e.Balance, content: account.DigestOfHash(e.Amount, [sha256.Size]byte(e.dataHash))}
	}
	return idRecord{seq: e.Seq, balance: e.Balance, content: account.DigestOf(e.Amount, e.storedData())}
}

// A check leaves a void record in the archive in place of a lost history's. It reads as the receipt of an
// entry that no merchant can have, and so is never believed.
const (
	voidTag = "lost "
	voidSeq = math.MaxInt64
)

func voidRecord(content digest) []byte { return append([]byte(voidTag), content[:]...) }

func (r idRecord) isVoid() bool { return r.seq == voidSeq }

func (m Merchant) parseIDRecord(id string, value []byte) (idRecord, error) {
	var r idRecord
	if front := len(value) - len(digest{}); front > 0 {
		r.content = digest(value[front:])
		if why := refusal(value[:front]); why == declined || why == overflowed {
			r.refusal = why
			return r, nil
		}
		if string(value[:front]) == voidTag {
			r.seq = voidSeq
			return r, nil
		}
		if rest, ok := account.CutNumbers(value[:front], &r.seq, &r.balance); ok && len(rest) == 0 {
			return r, nil
		}
	}
	return idRecord{}, m.damaged("the record of ID %q cannot be read", id)
}
