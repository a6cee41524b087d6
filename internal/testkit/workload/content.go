package workload

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/ledger"
)

// A post's amount and data are a function of its merchant and ID. So any run
// can check any run's entries, and none has to remember what it sent.

const (
	minData, maxData = 128, 1024
	largeData        = 25 << 10
	largeOneIn       = 200

	// Every amount is 1 more than a multiple of 1<<countBits. The low bits of a
	// balance therefore count the posts in it, which places a bare balance in
	// the merchant's history although amounts have both signs.
	countBits = 24

	idMark      = "wl-"
	runIDLength = len(idMark) + 10
	idLength    = runIDLength + 8
	// A payment's ID is used in several accounts, so it also has its merchant's number.
	paymentIDLength = idLength + 8
)

// noise is where data is cut from. It does not compress.
var noise = sync.OnceValue(func() []byte {
	b := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // never fails
	return b
})

// runID starts the ID of every post of one run.
type runID string

func newRunID(mark string) runID {
	return runID((mark + hex.EncodeToString(binary.BigEndian.AppendUint64(nil, rand.Uint64())))[:runIDLength])
}

// nth returns the ID that the numbers stand for.
func (r runID) nth(numbers ...uint32) string {
	id := append(make([]byte, 0, paymentIDLength), r...)
	for _, n := range numbers {
		// An odd factor keeps IDs distinct and takes them out of order, as real ones are.
		var number [4]byte
		binary.BigEndian.PutUint32(number[:], n*0x9e3779b1)
		id = hex.AppendEncode(id, number[:])
	}
	return string(id)
}

// posting returns the run's nth post to m.
func (r runID) posting(m ledger.Merchant, n uint32) ledger.Posting { return postingWithID(m, r.nth(n)) }

func (r runID) made(id string) bool { return strings.HasPrefix(id, string(r)) }

func postingWithID(m ledger.Merchant, id string) ledger.Posting {
	var r rand.PCG
	r.Seed(xxhash.Sum64String(id), uint64(m.Number))
	data := drawData(&r)
	return ledger.Posting{ID: id, Amount: int64(int16(r.Uint64()))<<countBits + 1, Data: data}
}

func drawData(r *rand.PCG) []byte {
	size := uint64(largeData)
	if r.Uint64()%largeOneIn != 0 {
		size = minData + r.Uint64()%(maxData-minData+1)
	}
	start := r.Uint64() % uint64(len(noise())-largeData)
	return noise()[start : start+size : start+size]
}

// intact reports whether e holds what was posted. It cannot tell for an entry
// that no run made, and passes it.
func intact(m ledger.Merchant, e ledger.Entry) bool {
	if isPayment(e.ID) {
		amount, fee, data := paymentWithID(e.ID)
		return slices.Contains([]int64{-amount, amount, amount - fee, fee}, e.Amount) && (bytes.Equal(e.Data, data) || e.DataElsewhere && e.Amount >= 0)
	}
	if len(e.ID) != idLength || !strings.HasPrefix(e.ID, idMark) {
		return true
	}
	p := postingWithID(m, e.ID)
	return e.Amount == p.Amount && bytes.Equal(e.Data, p.Data)
}

// postsBetween returns how many posts lead from one balance to the other. It is
// negative if to came first.
func postsBetween(from, to int64) int64 {
	return (to - from) << (64 - countBits) >> (64 - countBits)
}

// tally sums up a set of entries, whatever their order.
type tally struct {
	count int64
	hash  uint64
}

func (t *tally) add(id string, seq, balance int64) {
	var r rand.PCG
	r.Seed(xxhash.Sum64String(id)+uint64(seq), uint64(balance))
	t.count++
	t.hash += r.Uint64()
}
