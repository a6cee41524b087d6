package format1

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strconv"

	"tallybrook.example/leasekeeper/client"
)

// What follows REGION/{NNNNNNNN in a merchant's keys.
const (
	// The live keys share one key group, so one batch can use them all.
	balanceKey  = "}/balance"  // the sum of every entry's amount
	seqKey      = "}/seq"      // the latest entry's number
	archivedKey = "}/archived" // entries up to this one may have left the group
	liveEntries = "}/e/"       // + seq: the entry
	liveIDs     = "}/id/"      // + ID: the first result

	// The archive's keys leave the brace open. Each is then a key group of its
	// own, and ranges can split anywhere among them. '~' sorts after '}', which
	// keeps them next to the live keys and in the merchant's region.
	archiveEntries = "~e/"
	archiveIDs     = "~id/"
)

const (
	merchantDigits = 8
	// Twelve digits last six years at 5,000 posts a second.
	seqDigits = 12
	maxSeq    = 999_999_999_998
)

// keys is REGION/{NNNNNNNN, which starts every key of one merchant.
type keys string

func (m Merchant) keys() keys {
	b := append(append(make([]byte, 0, 32), m.Region...), "/{"...)
	return keys(appendPadded(b, int64(m.Number), merchantDigits))
}

func (k keys) of(name string) string { return string(k) + name }

func (k keys) id(place, id string) string { return string(k) + place + id }

func (k keys) entry(place string, seq int64) string {
	return string(k) + place + string(appendPadded(make([]byte, 0, seqDigits), seq, seqDigits))
}

// entries returns the span of the entries from first to last.
func (k keys) entries(place string, first, last int64) client.Span {
	return client.Span{Start: k.entry(place, first), End: k.entry(place, last+1)}
}

func appendPadded(b []byte, n int64, width int) []byte {
	var buf [20]byte
	digits := strconv.AppendInt(buf[:0], n, 10)
	for range width - len(digits) {
		b = append(b, '0')
	}
	return append(b, digits...)
}

// An entry's value is "BALANCE AMOUNT IDLENGTH IDDATA". The store puts the
// balance in front of what entryTail returns.
func entryTail(id string, amount int64, data []byte) []byte {
	b := make([]byte, 0, len(" -9223372036854775808 128 ")+len(id)+len(data))
	b = strconv.AppendInt(append(b, ' '), amount, 10)
	b = strconv.AppendInt(append(b, ' '), int64(len(id)), 10)
	return append(append(append(b, ' '), id...), data...)
}

func (m Merchant) parseEntry(kv *client.KeyValue) (Entry, error) {
	seq, err := strconv.ParseInt(string(kv.Key[len(kv.Key)-seqDigits:]), 10, 64)
	var numbers [3]int64
	rest, ok := cutNumbers(kv.Value, numbers[:])
	idLength := numbers[2]
	if err != nil || !ok || idLength < 0 || idLength > int64(len(rest)) {
		return Entry{}, m.damaged("%q is not an entry", kv.Key)
	}
	return Entry{Seq: seq, Balance: numbers[0], Amount: numbers[1], ID: string(rest[:idLength]), Data: rest[idLength:]}, nil
}

// digest stands for a post's content in the record of its ID, so that a repeat
// is judged without a second copy of the data or a second read.
type digest [16]byte

func digestOf(amount int64, data []byte) digest {
	var b [8 + sha256.Size]byte
	binary.BigEndian.PutUint64(b[:], uint64(amount))
	*(*[sha256.Size]byte)(b[8:]) = sha256.Sum256(data)
	sum := sha256.Sum256(b[:])
	return digest(sum[:])
}

// idRecord is stored as "SEQ BALANCE DIGEST".
type idRecord struct {
	seq, balance int64
	content      digest
}

func (r idRecord) encode() []byte {
	b := append(strconv.AppendInt(nil, r.seq, 10), ' ')
	b = append(strconv.AppendInt(b, r.balance, 10), ' ')
	return append(b, r.content[:]...)
}

func (m Merchant) parseIDRecord(id string, value []byte) (idRecord, error) {
	var numbers [2]int64
	rest, ok := cutNumbers(value, numbers[:])
	if !ok || len(rest) != len(digest{}) {
		return idRecord{}, m.damaged("the record of ID %q cannot be read", id)
	}
	return idRecord{seq: numbers[0], balance: numbers[1], content: digest(rest)}, nil
}

// parseNumber reads the result of getting a counter, which is 0 until first added to.
func (m Merchant) parseNumber(found *client.OpResult) (int64, error) {
	if len(found.Kvs) == 0 {
		return 0, nil
	}
	n, err := strconv.ParseInt(string(found.Kvs[0].Value), 10, 64)
	if err != nil {
		return 0, m.damaged("%q is not a number", found.Kvs[0].Key)
	}
	return n, nil
}

// cutNumbers fills numbers from the start of b, where a space follows each.
func cutNumbers(b []byte, numbers []int64) (rest []byte, ok bool) {
	for i := range numbers {
		digits, after, found := bytes.Cut(b, []byte{' '})
		n, err := strconv.ParseInt(string(digits), 10, 64)
		if !found || err != nil {
			return nil, false
		}
		numbers[i], b = n, after
	}
	return b, true
}
