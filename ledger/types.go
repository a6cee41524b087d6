package ledger

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// Limits on what a caller may ask for.
const (
	// MaxMerchant is the highest number that fits a key's eight digits.
	MaxMerchant = 99_999_999
	// MaxIDBytes is the longest ID of a post.
	MaxIDBytes = account.MaxIDBytes
	// MaxList is the most entries that one List returns.
	MaxList = 1000
)

var (
	// ErrInvalid means that an argument was refused and nothing was written.
	ErrInvalid = errors.New("invalid ledger call")
	// ErrDeclined means that the post did not happen, and that no post with its
	// ID ever will. To try again, use a new ID.
	ErrDeclined = errors.New("post declined: the balance would fall below the floor")
	// ErrConflict means that the post did not happen, because an earlier call
	// has its ID, and is of another kind or has another amount or other data.
	ErrConflict = errors.New("the ID belongs to a post with other content: use a new ID")
	// ErrNotFound means that no entry has the ID.
	ErrNotFound = errors.New("no entry has this ID")
	// ErrRewritten means that the merchant does not have the entries that a Bookmark has passed,
	// as after a recovery, a restore or an erasure. Go back to the latest bookmark that is still accepted.
	ErrRewritten = errors.New("entries before the bookmark have been lost: issue their statements again, from an earlier bookmark")

	errOverflow error = overflowError{}
)

// overflowError declines a post that the balance cannot hold.
type overflowError struct{}

func (overflowError) Error() string   { return "post declined: the balance would not fit 64 bits" }
func (overflowError) Unwrap() []error { return []error{ErrDeclined, client.ErrOverflow} }

// DamageError means that a merchant's keys do not add up, or do not hold what
// this package writes. Retrying will not help.
type DamageError struct {
	Merchant Merchant
	Problem  string
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("the ledger of %v is damaged: %s", e.Merchant, e.Problem)
}

// Merchant names one account. Region is the first part of its keys, and so
// stays the same when a placement policy moves the merchant elsewhere.
// For an account that has a name in place of a number, use ParseMerchant.
type Merchant struct {
	Region string
	Number uint32
}

// String returns the merchant's key group, such as east/{00000042}.
func (m Merchant) String() string { return m.keys().of("}") }

func (m Merchant) check() error {
	// A '}' would end the key group early, and put a whole region in one group.
	if m.Region == "" || strings.Contains(m.Region, "}") {
		return fmt.Errorf("%w: region %q is empty or has a '}'", ErrInvalid, m.Region)
	}
	if m.Number > MaxMerchant {
		return fmt.Errorf("%w: merchant %d is above %d", ErrInvalid, m.Number, MaxMerchant)
	}
	return nil
}

func (m Merchant) checkID(id string) error {
	if id == "" || len(id) > MaxIDBytes {
		return fmt.Errorf("%w: an ID has 1 to %d bytes, not %d", ErrInvalid, MaxIDBytes, len(id))
	}
	if isNote(id) {
		return fmt.Errorf("%w: an ID may not start with %q", ErrInvalid, notePrefix)
	}
	return m.check()
}

func (m Merchant) damaged(format string, args ...any) error {
	return &DamageError{Merchant: m, Problem: fmt.Sprintf(format, args...)}
}

// Posting asks for one entry.
type Posting struct {
	// ID is chosen by the caller, and is unique among the merchant's posts.
	ID string
	// Amount is in the currency's smallest unit. A debit is negative.
	Amount int64
	Data   []byte
	// Floor, if set, is the least that the post may leave available, which is the balance
	// less any holds. It is not part of the content: a repeat returns the first answer under any floor.
	Floor *int64
	// Time is the entry's time, to the millisecond. Zero means the time of its commit.
	// It is not part of the content either, and has no effect on the entry's dates.
	Time time.Time
	// Effective is the day in the books' time zone from which the entry counts in BalanceAt. Zero means today. A closed
	// day gets ErrPeriodClosed, and one that has yet to come ErrInvalid. It is not part of the content.
	Effective Date
}

func (p Posting) checkTime() error {
	if year := p.Time.UTC().Year(); !p.Time.IsZero() && (year < 1970 || year > 9999) {
		return fmt.Errorf("%w: a post's time is in the years 1970 to 9999, not %d", ErrInvalid, year)
	}
	return nil
}

// Receipt is the result of a post.
type Receipt struct {
	// Seq numbers a merchant's entries from 1, without gaps.
	Seq int64
	// Balance is the balance just after the entry.
	Balance int64
	// Repeat is set if an earlier call made the entry.
	Repeat bool
}

// Entry is a stored post. It never changes.
type Entry struct {
	Seq    int64
	ID     string
	Amount int64
	// Balance is the balance just after the entry.
	Balance int64
	Data    []byte
	// Time is Posting.Time, in UTC. It is zero for an entry of format 1. Entries are
	// ordered by Seq, and a later one can have an earlier time.
	Time time.Time
	// Transfer is the same in every leg of one transfer, and empty in a plain post.
	Transfer string
	// DataElsewhere means that the transfer has data, which has stayed in the region of its first leg. GetTransfer returns it.
	DataElsewhere bool
	// Capture is set in every leg of a transfer that captured a hold, unless release 0.3 posted it.
	Capture bool
	// Effective is the same in every leg of one transfer. It is zero in an entry from before the upgrade to release 0.5 was final.
	Effective Date
}

// Statement is a merchant's account at one instant.
type Statement struct {
	Entries int64
	Balance int64
}
