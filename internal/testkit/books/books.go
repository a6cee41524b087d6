// Package books is a workload of transactions on plain keys, and its judge. The simulation,
// the model of the protocol, verify and the fault tests all use it.
//
// Money moves between accounts that start empty and may be overdrawn down to a floor. Each write
// numbers itself in its account's journal, so the stored keys show exactly what was applied, and
// in which order. Judge compares that with what the callers were told.
package books

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

// An account's balance must stay within these bounds. Amounts are large enough to meet them often.
const (
	Floor, Ceiling = -100, 150
	maxAmount      = 60
)

// These follow an account's prefix.
const (
	// headKey has the number of the last entry, the balance, and the savings.
	headKey = "head"
	// entryKey, followed by an entry's number, has its operation's number, its count of legs, and its amount.
	entryKey = "entry/"
	// ticketKey, followed by a number, exists once an operation has used that ticket.
	ticketKey = "ticket/"
)

// Kind says what an operation does.
type Kind uint8

const (
	// Transfer is a transaction whose legs add up to zero.
	Transfer Kind = iota
	// Audit is a transaction that reads several accounts.
	Audit
	// Save is a plain write that moves money between one account's balance and its savings.
	Save
	// Peek is a plain read of one account.
	Peek
)

func (k Kind) String() string { return [...]string{"transfer", "audit", "save", "peek"}[k] }

func (k Kind) writes() bool { return k == Transfer || k == Save }

// Outcome is what a caller was told.
type Outcome uint8

const (
	// Unknown means that the operation may or may not have happened.
	Unknown Outcome = iota
	Done
	// OutOfBounds and TicketUsed are declines, for which Op.Declined names the leg.
	OutOfBounds
	TicketUsed
	// Refused means that it had no effect for some other reason.
	Refused
)

func (o Outcome) String() string {
	return [...]string{"unknown", "done", "out of bounds", "ticket used", "refused"}[o]
}

// Leg is what an operation does in one account.
type Leg struct {
	Account int
	Amount  int64
	// Shares means that a part commutes, or that a plain request overtakes.
	Shares bool
	// Ticket, unless it is zero, must be unused in the account, and is then used up.
	Ticket int
	// Entry and Balance are the account's as the operation left it, once it is done.
	Entry, Balance int64
}

// Op is one call, over all its attempts.
type Op struct {
	// Number is its place in the history.
	Number int
	Kind   Kind
	Legs   []Leg

	Began, Ended time.Duration
	Outcome      Outcome
	Declined     int
	// Err is the client's error, if any.
	Err error
	// CommitTime is a transaction's.
	CommitTime int64
}

func (op *Op) String() string {
	return fmt.Sprintf("#%d %v %+v from %.3f to %.3f: %v", op.Number, op.Kind, op.Legs, op.Began.Seconds(), op.Ended.Seconds(), op.Outcome)
}

// Books has the history of some accounts. It is safe for concurrent use.
type Books struct {
	prefixes []string
	opened   time.Time

	mu      sync.Mutex
	history []*Op
}

// New returns the books of accounts whose keys have the given prefixes, each in a key group of its own.
func New(prefixes []string) *Books { return &Books{prefixes: prefixes, opened: time.Now()} }

// Span returns the keys of an account.
func (b *Books) Span(account int) keys.Span { return keys.Prefix([]byte(b.prefixes[account])) }

// Draw returns a random operation.
func (b *Books) Draw(random *rand.Rand) *Op {
	op := &Op{Kind: [...]Kind{Transfer, Transfer, Transfer, Transfer, Audit, Save, Save, Peek, Peek, Peek}[random.IntN(10)]}
	legs := 1
	if op.Kind == Transfer || op.Kind == Audit {
		legs = min(2+random.IntN(3), len(b.prefixes))
	}
	b.mu.Lock()
	ticket := 1 + len(b.history)/8 // Operations that are close in time compete for one.
	b.mu.Unlock()
	var sum int64
	for _, account := range random.Perm(len(b.prefixes))[:legs] {
		leg := Leg{Account: account, Shares: op.Kind != Audit && random.IntN(4) > 0}
		if op.Kind.writes() {
			if leg.Amount = random.Int64N(2*maxAmount+1) - maxAmount; random.IntN(5) == 0 {
				leg.Ticket = ticket
			}
		} else {
			leg.Shares = leg.Shares && random.IntN(2) == 0
		}
		op.Legs, sum = append(op.Legs, leg), sum+leg.Amount
	}
	if op.Kind == Transfer {
		op.Legs[0].Amount -= sum
	}
	return op
}

// Begin adds op to the history, before its first attempt is sent.
func (b *Books) Begin(op *Op, now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	op.Number, op.Began = len(b.history), now
	b.history = append(b.history, op)
}

// Count returns how many operations of a kind have had the given outcome.
func (b *Books) Count(kind Kind, outcome Outcome) (n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, op := range b.history {
		if op.Kind == kind && op.Outcome == outcome {
			n++
		}
	}
	return n
}

// Unanswered returns an operation that has ended with neither a result nor a decline, or nil.
func (b *Books) Unanswered() *Op {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, op := range b.history {
		if op.Err != nil && op.Outcome != OutOfBounds {
			return op
		}
	}
	return nil
}
