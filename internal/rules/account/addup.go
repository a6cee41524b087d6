package account

import (
	"bytes"
	"fmt"
	"math/big"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// keysPerSum ends one AddUp, after a few milliseconds if its keys are in memory. An account takes about five.
const keysPerSum = 10_000

// Scan shows visit the keys of a span in order, as they are at one instant, until it returns false. visit must keep neither argument.
type Scan func(span keys.Span, visit func(key, value []byte) bool) error

// AddUp adds up the entries that are effective by a day, in the accounts of a first part of span. It returns the start
// of the rest, or nil. It reads a few keys of each account, and one more for each later day that has entries.
func AddUp(scan Scan, span keys.Span, through int64) (sums []*api.AccountSum, resume []byte, _ error) {
	a := adder{scan: scan, through: through, totals: map[[2]string]*runningSum{}}
	rest := span.Clone()
	for more := true; more; {
		if a.read >= keysPerSum {
			resume = rest.Start
			break
		}
		first, next, err := a.next(rest)
		if err == nil && first.stem != nil {
			first.cut = !span.ContainsBefore(next)
			err = a.count(&first)
		}
		if err != nil {
			return nil, nil, err
		}
		rest.Start = next
		more = next != nil && span.Contains(next)
	}
	for _, s := range a.order {
		s.Total = s.total.String()
		sums = append(sums, s.AccountSum)
	}
	return sums, resume, nil
}

// adder is one call of AddUp.
type adder struct {
	scan    Scan
	through int64
	// read counts keys.
	read int
	// totals is by region and currency.
	totals map[[2]string]*runningSum
	order  []*runningSum
}

type runningSum struct {
	*api.AccountSum
	total big.Int
}

// firstKeys has what an account's keys up to its currency say.
type firstKeys struct {
	// stem is REGION/{NNNNNNNN.
	stem     []byte
	currency string
	head     [HeadFields]int64
	hasHead  bool
	// cut means that the span ends among the account's keys. The caller may have no right to the others.
	cut bool
}

// next reads up to the end of the first account or archive in span, or of the first few of other programs'
// keys. It returns where to go on, which is nil at the end of the span.
func (a *adder) next(span keys.Span) (first firstKeys, next []byte, _ error) {
	err := a.scan(span, func(key, value []byte) bool {
		if a.read++; first.stem == nil {
			switch start, isAccount := Place(key); {
			case isAccount:
				first.stem, next = bytes.Clone(start[:len(start)-len("}")]), keys.Prefix(start).End
			case start != nil:
				next = keys.Prefix(start).End
				return false
			case a.read >= keysPerSum:
				next = keys.Next(key)
				return false
			default:
				return true
			}
		}
		name, same := bytes.CutPrefix(key, first.stem)
		switch {
		case !same:
		case string(name) == HeadKey:
			// Format 1 had only the balance there.
			first.hasHead = parseCounters(value, first.head[:]) || parseCounters(value, first.head[:1])
		case string(name) == CurrencyKey:
			first.currency = string(value)
		}
		return same && string(name) < CurrencyKey
	})
	return first, next, err
}

func (a *adder) count(first *firstKeys) error {
	digits := len(first.stem) - NumberDigits
	name := [2]string{string(first.stem[:digits-len("/{")]), first.currency}
	s := a.totals[name]
	if s == nil {
		s = &runningSum{AccountSum: &api.AccountSum{Region: []byte(name[0]), Currency: []byte(name[1])}}
		a.totals[name], a.order = s, append(a.order, s)
	} else if s.Damage != "" {
		return nil
	}
	number, _ := ParseNumber(first.stem[digits:]) // Place has checked it.
	s.Numbers, s.Seqs = append(s.Numbers, uint32(number)), append(s.Seqs, first.head[SeqField])
	switch {
	case first.cut:
		s.Damage = "the scan has only some of its keys"
		return nil
	case !first.hasHead:
		s.Damage = "its balance is missing, or cannot be read"
		return nil
	}
	undated, err := a.addEffective(first, s)
	if undated != 0 {
		s.Undated = append(s.Undated, &api.UndatedEntries{Number: uint32(number), Last: undated})
	}
	return err
}

// addEffective adds an account's entries that are effective by the day to s. It leaves out
// those up to undated, if they have no effective date and some may have committed later.
func (a *adder) addEffective(first *firstKeys, s *runningSum) (undated int64, err error) {
	key := func(name string) []byte { return append(first.stem[:len(first.stem):len(first.stem)], name...) }
	running := DayIn(first.head[LatestField])
	whole := a.through >= LastDay || running != 0 && a.through >= running
	if !whole && running == 0 {
		var marked [1]int64
		err = a.scan(keys.Span{Start: key(TodayKey), End: keys.Next(key(TodayKey))}, func(_, value []byte) bool { return parseCounters(value, marked[:]) })
		if whole = a.through >= lastUndatedDay(first.head[LatestField], marked[0]); !whole {
			return first.head[SeqField], err
		}
	}
	if whole {
		s.total.Add(&s.total, big.NewInt(first.head[BalanceField]))
		return 0, err
	}
	later := keys.Span{Start: AppendPadded(key(DaySums), max(a.through, 0)+1, DayDigits), End: keys.Next(key(UndatedKey))}
	err = a.scan(later, func(key, value []byte) bool {
		a.read++
		var sum big.Int
		var aside [3]int64
		switch name := string(key[len(first.stem):]); {
		case name == UndatedKey && parseCounters(value, aside[:]):
			if a.through < aside[2] {
				undated = aside[0]
				s.total.Sub(&s.total, big.NewInt(aside[1]))
			}
		case name == UndatedKey || sum.UnmarshalText(value) != nil:
			s.Damage = fmt.Sprintf("%q does not hold a sum", key)
		case name == PastKey:
			s.total.Add(&s.total, &sum)
		default:
			s.total.Sub(&s.total, &sum)
		}
		return s.Damage == ""
	})
	return undated, err
}

// The names that only the ledger's keys have after REGION/{NNNNNNNN, in an account's group and in its archive.
var (
	accountNames = []string{HeadKey, CurrencyKey}
	accountParts = []string{Entries, IDs}
	archiveParts = []string{"~e/", "~id/", "~stamped/", "~declined/", ReversalsPart}
)

// Place returns the key group of the account that key shows, or else the start that key shares with a whole part of an
// archive, or else nil. The region is the shortest that fits, since an archived ID may itself look like an account.
func Place(key []byte) (start []byte, isAccount bool) {
	for region := 1; region+len("/{")+NumberDigits < len(key) && key[region-1] != '}'; region++ {
		stem := region + len("/{") + NumberDigits
		if key[region] != '/' || key[region+1] != '{' || len(bytes.TrimLeft(key[region+2:stem], "0123456789")) > 0 {
			continue
		}
		name := key[stem:]
		for _, part := range archiveParts {
			if bytes.HasPrefix(name, []byte(part)) {
				return key[:stem+len(part)], false
			}
		}
		for i := range accountNames {
			if string(name) == accountNames[i] || bytes.HasPrefix(name, []byte(accountParts[i])) {
				return key[:stem+len("}")], true
			}
		}
	}
	return nil, false
}
