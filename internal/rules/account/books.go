package account

import (
	"cmp"
	"fmt"
	"regexp"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// BooksKey has the terms of the books. It is missing until they are first changed.
const BooksKey = "_ledger/{books}"

// RetentionKey has the policies by which old entries leave. Only an admin may write it, since nodes write to the places
// that it names. It has no digit, so no number that a batch splices into a key can make it.
const RetentionKey = "_ledger/{retention}"

// Books is a range's copy of the terms that hold for all accounts. It never changes, and nil stands for those of new books.
//
// The copy is part of the range's replicated state, so a holder needs neither a read of BooksKey nor a clock to
// keep an entry out of a closed day, and its successor knows all that it knew.
type Books struct {
	// Revision is that of BooksKey when the settings were read from it.
	Revision int64
	// Closed is the last day that has been closed, or 0.
	Closed int64
	// Zone is empty for UTC.
	Zone string
	// Strict books refuse plain posts.
	Strict bool
}

// With returns what b becomes when it is given terms, which may be late. No day is ever opened again.
func (b *Books) With(terms *api.BooksTerms) *Books {
	next := *cmp.Or(b, new(Books))
	if terms.GetRevision() > next.Revision {
		next.Revision, next.Zone, next.Strict = terms.Revision, terms.Zone, terms.Strict
	}
	next.Closed = max(next.Closed, terms.GetClosed())
	return &next
}

// Terms returns what With takes to bring another copy up to b.
func (b *Books) Terms() *api.BooksTerms {
	return &api.BooksTerms{Revision: b.Revision, Closed: b.Closed, Zone: b.Zone, Strict: b.Strict}
}

// IsClosed reports whether a day has been closed.
func (b *Books) IsClosed(day int64) bool { return b != nil && day <= b.Closed }

// IsStrict reports whether plain posts are refused.
func (b *Books) IsStrict() bool { return b != nil && b.Strict }

// Today returns the effective date of an entry that gives none. Whatever the clock says, it is open, and above 0.
func (b *Books) Today(unixMilli int64) (int64, error) {
	if b == nil {
		return max(unixMilli/dayMillis, 1), nil
	}
	zone, err := LoadZone(b.Zone)
	if err != nil {
		return 0, err
	}
	_, offset := time.UnixMilli(unixMilli).In(zone).Zone()
	return max((unixMilli+1000*int64(offset))/dayMillis, b.Closed+1), nil
}

var (
	// zones has each *time.Location that has been loaded, by its name.
	zones sync.Map
	// zoneForm leaves out names such as Local and posix/CET, which mean something on only some machines.
	zoneForm = regexp.MustCompile(`^(|UTC|[A-Z][A-Za-z]+(/[A-Z][A-Za-z0-9_+-]+){1,2})$`)
)

// LoadZone returns the time zone with the given name. The empty name is UTC.
func LoadZone(name string) (*time.Location, error) {
	if zone, loaded := zones.Load(name); loaded {
		return zone.(*time.Location), nil
	}
	if zoneForm.MatchString(name) {
		if zone, err := time.LoadLocation(name); err == nil {
			zones.Store(name, zone)
			return zone, nil
		}
	}
	return nil, fmt.Errorf("%.100q is not a time zone: write UTC, or a name such as Europe/Berlin", name)
}

// Append encodes b.
func (b *Books) Append(buf []byte) []byte {
	return append(wire.AppendBool(wire.Append(wire.Append(buf, b.Revision), b.Closed), b.Strict), b.Zone...)
}

// EncodedLen returns how many bytes Append adds.
func (b *Books) EncodedLen() int {
	var room [64]byte
	return len(b.Append(room[:0]))
}

// DecodeBooks is the inverse of Append.
func DecodeBooks(data []byte) (*Books, error) {
	b, r := new(Books), wire.NewReader(data)
	wire.Read(&r, &b.Revision)
	wire.Read(&r, &b.Closed)
	b.Strict = r.Bool()
	b.Zone = string(r.Rest())
	return b, r.Err()
}
