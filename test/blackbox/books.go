package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	goclient "tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// book is every call for one merchant. Its final entries give the one order
// that must explain them all. State k is the merchant after k entries.
type book struct {
	merchant ledger.Merchant

	mu    sync.Mutex
	posts []post
	looks []look
}

// post is one call of Post.
type post struct {
	ledger.Posting
	start, end time.Duration
	receipt    ledger.Receipt
	err        error
}

func (c post) String() string {
	floor := "none"
	if c.Floor != nil {
		floor = fmt.Sprint(*c.Floor)
	}
	return fmt.Sprintf("post %s of %d with %.20q (%d bytes) and floor %s, %v to %v: %+v, %v", c.ID, c.Amount, c.Data, len(c.Data), floor, c.start, c.end, c.receipt, c.err)
}

func (c post) hasContentOf(e ledger.Entry) bool {
	return c.Amount == e.Amount && bytes.Equal(c.Data, e.Data)
}

func (c post) sameContent(other post) bool {
	return c.hasContentOf(ledger.Entry{Amount: other.Amount, Data: other.Data})
}

func (c post) allows(balance int64) bool { return c.Floor == nil || balance >= *c.Floor }

func (c post) isFirst() bool { return c.err == nil && !c.receipt.Repeat }

// look is an answered read. fits reports whether a state, given by its entries, explains it.
type look struct {
	start, end time.Duration
	answer     string
	fits       func([]ledger.Entry) bool
}

func balanceOf(entries []ledger.Entry) int64 {
	if len(entries) == 0 {
		return 0
	}
	return entries[len(entries)-1].Balance
}

func sameEntry(a, b ledger.Entry) bool {
	return a.Seq == b.Seq && a.ID == b.ID && a.Amount == b.Amount && a.Balance == b.Balance && bytes.Equal(a.Data, b.Data)
}

// verdict holds a book against its final entries.
type verdict struct {
	*promises
	entries []ledger.Entry
	byID    map[string]int  // An entry's index.
	sent    []time.Duration // For each entry, a time before which it cannot have been made.
	shown   []fact          // In order of time: the highest state in any receipt so far.
}

func (b *book) check(p *promises, entries []ledger.Entry) {
	v := &verdict{promises: p, entries: entries, byID: map[string]int{}, shown: []fact{{at: -1}}}
	calls := map[string][]post{}
	for _, c := range b.posts {
		calls[c.ID] = append(calls[c.ID], c)
		if c.err == nil {
			v.shown = append(v.shown, fact{at: c.end, number: c.receipt.Seq})
		}
	}
	slices.SortFunc(v.shown, func(a, b fact) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(v.shown); i++ {
		v.shown[i].number = max(v.shown[i].number, v.shown[i-1].number)
	}
	for i, e := range entries {
		v.checkEntry(i, calls[e.ID])
	}
	for _, c := range b.posts {
		v.checkPost(c, calls[c.ID])
	}
	for _, l := range b.looks {
		p.ledgerReads.check(v.during(l.start, l.end, l.fits), func() string { return fmt.Sprintf("%v, %v to %v: %s", b.merchant, l.start, l.end, l.answer) })
	}
}

func (v *verdict) shownBefore(t time.Duration) int {
	return int(v.shown[sort.Search(len(v.shown), func(i int) bool { return v.shown[i].at >= t })-1].number)
}

// during reports whether any state that can have been current between two times fits.
func (v *verdict) during(start, end time.Duration, fits func([]ledger.Entry) bool) bool {
	for k := v.shownBefore(start); k <= len(v.entries) && (k == 0 || v.sent[k-1] < end); k++ {
		if fits(v.entries[:k]) {
			return true
		}
	}
	return false
}

// checkEntry looks for the call that made an entry: the one that was told so, or else one that was told nothing.
func (v *verdict) checkEntry(i int, calls []post) {
	e := v.entries[i]
	makers := slices.DeleteFunc(slices.Clone(calls), func(c post) bool { return !c.isFirst() })
	firsts := len(makers)
	if firsts == 0 {
		makers = slices.DeleteFunc(slices.Clone(calls), func(c post) bool { return !errors.Is(c.err, goclient.ErrOutcomeUnknown) })
	}
	makers = slices.DeleteFunc(makers, func(c post) bool { return !c.hasContentOf(e) || v.shownBefore(c.start) > i })
	_, twice := v.byID[e.ID]
	v.byID[e.ID] = i
	why := func() string { return fmt.Sprintf("entry %d is %+v, from %v", i+1, e, calls) }
	v.posted.check(!twice && firsts <= 1 && len(makers) > 0 && e.Seq == int64(i+1) && e.Balance == balanceOf(v.entries[:i])+e.Amount, why)
	v.sent = append(v.sent, 0)
	if len(makers) == 0 {
		return
	}
	v.sent[i] = slices.MinFunc(makers, func(a, b post) int { return cmp.Compare(a.start, b.start) }).start
	if !slices.ContainsFunc(makers, func(c post) bool { return c.Floor == nil }) {
		v.floorKept.check(slices.ContainsFunc(makers, func(c post) bool { return c.allows(e.Balance) }), why)
	}
}

func (v *verdict) checkPost(c post, siblings []post) {
	i, stored := v.byID[c.ID]
	var e ledger.Entry
	if stored {
		e = v.entries[i]
	}
	why := func() string { return fmt.Sprintf("%v; the entry is %+v, from %v", c, e, siblings) }
	met := stored && v.sent[i] < c.end
	switch {
	case c.err == nil:
		row := v.posted
		if c.receipt.Repeat {
			row = v.reposted
		}
		row.check(met && c.hasContentOf(e) && c.receipt.Seq == e.Seq && c.receipt.Balance == e.Balance, why)
	case errors.Is(c.err, ledger.ErrConflict):
		otherDeclined := func(first post) bool { return !first.sameContent(c) && v.canBeDeclined(first, c.end) }
		v.conflicts.check(met && !c.hasContentOf(e) || !stored && slices.ContainsFunc(siblings, otherDeclined), why)
	case errors.Is(c.err, ledger.ErrDeclined):
		sameDeclined := func(first post) bool { return first.sameContent(c) && v.canBeDeclined(first, c.end) }
		// An ID has one decline, so all who are told of it sent the same content.
		disagrees := func(other post) bool {
			return errors.Is(other.err, ledger.ErrDeclined) && !other.sameContent(c) ||
				errors.Is(other.err, ledger.ErrConflict) && other.sameContent(c)
		}
		v.declined.check(!stored && slices.ContainsFunc(siblings, sameDeclined) && !slices.ContainsFunc(siblings, disagrees), why)
	}
}

// canBeDeclined reports whether c can be the call whose decline was recorded before a given time.
func (v *verdict) canBeDeclined(c post, before time.Duration) bool {
	if errors.Is(c.err, ledger.ErrDeclined) {
		before = min(before, c.end)
	} else if !errors.Is(c.err, goclient.ErrOutcomeUnknown) {
		return false
	}
	return c.start < before && v.during(c.start, before, func(state []ledger.Entry) bool { return !c.allows(balanceOf(state) + c.Amount) })
}

// figures counts the repeats of declines, and finds the latest repeat.
func (b *book) figures() (repeated int, latest time.Duration) {
	first, declined := map[string]time.Duration{}, map[string]bool{}
	for _, c := range b.posts {
		switch {
		case errors.Is(c.err, ledger.ErrDeclined):
			if declined[c.ID] {
				repeated++
			}
			declined[c.ID] = true
		case c.isFirst():
			first[c.ID] = c.end
		case c.err == nil && first[c.ID] > 0:
			latest = max(latest, c.start-first[c.ID])
		}
	}
	return repeated, latest
}
