package audit

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"time"
)

// period is how long repeats of a record are counted before their count is written.
const period = 10 * time.Second

// maxCallers bounds the callers that have an allowance of their own. The others share one.
const maxCallers = 1024

// allowance is how many different records of one kind a caller gets: burst at once, and then
// refill each period. Past that its records are only counted.
type allowance struct{ burst, refill int }

// A caller that is refused all day writes three records a period, or about 8 MB. What is committed
// needs no allowance, because each has a record of its own.
var allowances = map[Kind]allowance{Command: {10_000, 1000}, Query: {200, 10}, Refusal: {200, 1}}

// textPerRecord is how many bytes of a caller's text count as one more record.
const textPerRecord = 128

// cost returns how much of an allowance r uses. Files are bounded in bytes, so a long record costs more.
func cost(r Record) int { return 1 + (len(r.Action)+len(r.Detail)+len(r.Error))/textPerRecord }

const (
	manyActions = "(various)"
	leftOut     = "too many to list one by one"
)

// thinning decides which records of one kind are written in full, and counts the others.
type thinning struct {
	allowance allowance
	// spent is how much of its burst each caller has used.
	spent map[string]int
	// counted has what each record of this period stands for since it was written, by sameness.
	counted map[Record]*Record
}

func newThinning(kind Kind) *thinning {
	return &thinning{allowance: allowances[kind], spent: map[string]int{}, counted: map[Record]*Record{}}
}

// sameness returns what repeats of r have in common. Each new connection has another port.
func sameness(r Record) Record {
	if host, _, err := net.SplitHostPort(r.From); err == nil {
		r.From = host
	}
	r.UnixNano, r.Count = 0, 0
	return r
}

// admit reports whether r is to be written now. If not, it has been counted.
func (t *thinning) admit(r Record) bool {
	same := sameness(r)
	if t.counted[same] == nil {
		caller := r.caller()
		if _, known := t.spent[caller]; !known && len(t.spent) >= maxCallers {
			caller, r.Who, r.Key = "", "", ""
		}
		if t.spent[caller] < t.allowance.burst {
			t.spent[caller] += cost(r)
			t.counted[same] = &Record{}
			return true
		}
		r.Action, r.Detail, r.Error = manyActions, leftOut, ""
		same = Record{Key: caller}
	}
	if before := t.counted[same]; before != nil {
		r.Count += before.Count
	}
	t.counted[same] = &r
	return false
}

// admitUnlessRepeat is admit for a record that must be written even if its caller has no allowance left.
func (t *thinning) admitUnlessRepeat(r Record) bool {
	if same := sameness(r); t.counted[same] == nil {
		t.counted[same] = &Record{}
		return true
	}
	return t.admit(r)
}

// counts returns a record for all that has been counted, dated by the last of each, and counts again from zero.
func (t *thinning) counts() (records []Record) {
	for _, r := range t.counted {
		if r.Count > 0 {
			records, r.Count = append(records, *r), 0
		}
	}
	slices.SortFunc(records, func(a, b Record) int { return cmp.Compare(a.UnixNano, b.UnixNano) })
	return records
}

// endPeriod returns the counts, and forgets the period's records.
func (t *thinning) endPeriod() []Record {
	records := t.counts()
	clear(t.counted)
	for caller := range t.spent {
		t.spent[caller] -= t.allowance.refill
	}
	maps.DeleteFunc(t.spent, func(_ string, spent int) bool { return spent <= 0 })
	return records
}
