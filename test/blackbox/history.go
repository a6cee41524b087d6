package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// fact is an answer: by that time, the sequence had reached that number and revision.
type fact struct {
	at               time.Duration
	number, revision int64
}

// known returns a function that gives the most that any answer had shown before a time.
func (s *sequence) known() func(time.Duration) fact {
	facts := []fact{{at: -1}}
	for _, a := range s.Appends {
		if len(a.Numbers) > 0 {
			facts = append(facts, fact{a.End, a.Numbers[0], a.Revision})
		}
	}
	for _, g := range s.Reads {
		facts = append(facts, fact{g.End, g.Number, g.Revision})
	}
	slices.SortFunc(facts, func(a, b fact) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(facts); i++ {
		facts[i].number = max(facts[i].number, facts[i-1].number)
		facts[i].revision = max(facts[i].revision, facts[i-1].revision)
	}
	return func(t time.Duration) fact {
		return facts[sort.Search(len(facts), func(i int) bool { return facts[i].at >= t })-1]
	}
}

// check holds the record against the group's final entries.
func (s *sequence) check(p *promises, entries []*api.KeyValue) {
	known := s.known()
	sent := map[string]*appended{}
	for _, a := range s.Appends {
		sent[a.Token] = a
	}
	places := map[string][]int64{}
	for i, kv := range entries {
		number, a := int64(i+1), sent[string(kv.Value)]
		places[string(kv.Value)] = append(places[string(kv.Value)], number)
		why := func() string { return fmt.Sprintf("entry %d is %v, from %+v", number, kv, a) }
		p.ordered.check(a != nil && string(kv.Key) == fmt.Sprintf("%se/%012d", s.Group, number) && number > known(a.Start).number, why)
		p.revisions.check(kv.Version == 1 && kv.CreateRevision == kv.ModRevision && (i == 0 || kv.ModRevision > entries[i-1].ModRevision) &&
			(a == nil || kv.ModRevision > known(a.Start).revision), why)
	}
	for _, a := range s.Appends {
		at := places[a.Token]
		why := func() string { return fmt.Sprintf("%s %+v is stored at %v", s.Group, *a, at) }
		p.once.check(len(at) <= 1, why)
		if a.Refusal != "" {
			p.refused.check(len(at) == 0, why)
		}
		for i, number := range a.Numbers {
			if i == 0 {
				p.durable.check(slices.Contains(at, number), why)
			} else {
				p.firstResult.check(number == a.Numbers[0], why)
			}
		}
	}
	for _, g := range s.Reads {
		before := known(g.Start)
		ok := g.Number >= before.number && g.Number <= int64(len(entries))
		if ok && g.Number > 0 {
			a := sent[g.Token]
			ok = g.Token == string(entries[g.Number-1].Value) && a != nil && a.Start < g.End
		}
		why := func() string { return fmt.Sprintf("%s read %+v, after %+v", s.Group, g, before) }
		p.fresh.check(ok, why)
		if g.Failed {
			p.deposed.check(ok, why)
		}
		p.revisions.check(g.Revision >= before.revision, why)
	}
}
