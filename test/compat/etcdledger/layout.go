package etcdledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"tallybrook.example/leasekeeper/ledger"
)

const maxSeq = 999_999_999_998

// layout is a merchant's key group. Each of its values starts with an entry's
// number and the balance after it, of eight bytes each.
type layout string

func (k layout) headKey() string { return string(k) + "/head" }

func (k layout) idKey(id string) string { return string(k) + "/id/" + id }

func (k layout) entryKey(seq int64) string { return fmt.Sprintf("%s/e/%012d", k, seq) }

// head is zero for a merchant with no entries.
type head struct{ seq, balance, revision int64 }

func (h head) encode(room int) []byte {
	return appendNumber(appendNumber(make([]byte, 0, 16+room), h.seq), h.balance)
}

func appendNumber(b []byte, n int64) []byte { return binary.BigEndian.AppendUint64(b, uint64(n)) }

func number(b []byte) int64 { return int64(binary.BigEndian.Uint64(b)) }

// cutHead returns the start of a value, and its rest, of at least the given size.
func cutHead(kv *mvccpb.KeyValue, size int) (h head, rest []byte, err error) {
	if len(kv.Value) < 16+size {
		return head{}, nil, fmt.Errorf("the value of %q is cut short", kv.Key)
	}
	return head{number(kv.Value), number(kv.Value[8:]), kv.ModRevision}, kv.Value[16:], nil
}

func parseHead(found []*mvccpb.KeyValue) (h head, err error) {
	if len(found) > 0 {
		h, _, err = cutHead(found[0], 0)
	}
	return h, err
}

// An entry goes on with its amount, its ID's length in one byte, its ID and its data.
func encodeEntry(h head, p ledger.Posting) string {
	b := append(appendNumber(h.encode(9+len(p.ID)+len(p.Data)), p.Amount), byte(len(p.ID)))
	return string(append(append(b, p.ID...), p.Data...))
}

func parseEntry(kv *mvccpb.KeyValue) (ledger.Entry, error) {
	h, rest, err := cutHead(kv, 9)
	if err != nil {
		return ledger.Entry{}, err
	}
	data := 9 + int(rest[8])
	if data > len(rest) {
		return ledger.Entry{}, fmt.Errorf("the ID in %q is cut short", kv.Key)
	}
	return ledger.Entry{Seq: h.seq, Balance: h.balance, Amount: number(rest), ID: string(rest[9:data]), Data: rest[data:]}, nil
}

// The record of an ID goes on with a digest of its post's content. That of a declined
// post has 0 for its entry's number.
const digestBytes = 16

func digest(p ledger.Posting) []byte {
	sum := sha256.New()
	sum.Write(appendNumber(nil, p.Amount))
	sum.Write(p.Data)
	return sum.Sum(nil)[:digestBytes]
}
