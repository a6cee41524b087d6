// Package closemodel searches every order in which a period can close while transfers are in flight.
//
// Two accounts start in one range, which may split between them. Each transfer has a leg in both. A holder's clock may
// show either side of midnight at any step, holders change, and the terms of an earlier close may arrive late.
// The rules for a range's terms are the real ones of package account.
package closemodel

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// Rule is one that the search can leave out.
type Rule uint8

const (
	// ShareDay gives every leg the same date, and LatestDay makes that the latest of the votes.
	ShareDay Rule = 1 << iota
	LatestDay
	// RefuseClosed has a leg with a closed date vote no, and SkipClosed keeps a default date above the closed ones.
	RefuseClosed
	SkipClosed
	// AwaitMark has a close wait for the legs that voted before their range took its terms.
	AwaitMark
	// LogTerms keeps the terms through a change of holder, and InheritTerms through a split.
	LogTerms
	InheritTerms
	// NeverReopen keeps late terms from lowering the closed day.
	NeverReopen

	AllRules Rule = 1<<iota - 1
)

const (
	// closing is the day that is being closed.
	closing  = 10
	accounts = 2
)

// asked has each transfer's effective date, or 0 for the default.
var asked = [...]int64{0, closing}

type phase uint8

const (
	unsent phase = iota
	voted
	refused
	dropped
	posted
)

type leg struct {
	phase phase
	day   int8
	// early means that it voted before the close had given any range its terms for the last time.
	early bool
}

type state struct {
	legs [len(asked)][accounts]leg
	// closed is what each account's range has. Both are the same until the split.
	closed [accounts]int8
	split  bool
	// told counts the accounts that the close has passed, and marked says whose range has closed a time after that.
	told   int8
	marked [accounts]bool
	// ended means that the close has returned, and reported has the balances that were then read.
	ended    bool
	reported [accounts]int8
}

// balance gives each transfer its own power of two, as a debit in one account and a credit in the other.
func (s *state) balance(a int) (sum int8) {
	for t, legs := range s.legs {
		if legs[a].phase == posted && legs[a].day <= closing {
			sum += int8(1-2*a) << t
		}
	}
	return sum
}

func (s *state) violation() string {
	for _, legs := range s.legs {
		if legs[0].phase == posted && legs[1].phase == posted && legs[0].day != legs[1].day {
			return "the legs of a transfer have two dates"
		}
	}
	switch {
	case !s.ended:
	case s.reported[0]+s.reported[1] != 0:
		return "a closed total is not zero"
	case s.reported != [accounts]int8{s.balance(0), s.balance(1)}:
		return "a closed balance has changed"
	}
	return ""
}

// setClosed changes the terms of an account's range.
func (s *state) setClosed(a int, day int64) {
	if s.closed[a] = int8(day); !s.split {
		s.closed[1-a] = int8(day)
	}
}

// stepper lists the steps from one state.
type stepper struct {
	rules Rule
	from  state
	visit func(step string, to state)
}

func (p stepper) has(r Rule) bool { return p.rules&r != 0 }

func (p stepper) books(a int) *account.Books { return &account.Books{Closed: int64(p.from.closed[a])} }

func (p stepper) take(change func(*state), format string, args ...any) {
	to := p.from
	change(&to)
	p.visit(fmt.Sprintf(format, args...), to)
}

func (p stepper) all() {
	for a := range accounts {
		for t := range asked {
			p.vote(t, a)
			p.resolve(t, a)
		}
		p.give(a, closing-1, "late terms reach the range of account %d")
		if !p.has(LogTerms) {
			p.take(func(s *state) { s.setClosed(a, 0) }, "the range of account %d changes its holder", a)
		}
	}
	if !p.from.split {
		p.take(func(s *state) {
			if s.split = true; !p.has(InheritTerms) {
				s.closed[1] = 0
			}
		}, "the range splits")
	}
	p.close()
}

func (p stepper) vote(t, a int) {
	if p.from.legs[t][a].phase != unsent {
		return
	}
	for _, clock := range []int64{closing, closing + 1} {
		next := leg{phase: voted, day: int8(asked[t]), early: p.from.told < accounts}
		if asked[t] == 0 {
			books := p.books(a)
			if !p.has(SkipClosed) {
				books = nil
			}
			today, _ := books.Today(clock * 86_400_000) // UTC is always known.
			next.day = int8(today)
		} else if p.has(RefuseClosed) && p.books(a).IsClosed(asked[t]) {
			next = leg{phase: refused}
		}
		p.take(func(s *state) { s.legs[t][a] = next }, "account %d votes on transfer %d on day %d", a, t, clock)
	}
}

// resolve ends a leg. A transfer commits exactly when every leg has voted yes, and anybody may make an unsent leg vote no.
func (p stepper) resolve(t, a int) {
	own, other := p.from.legs[t][a], p.from.legs[t][1-a]
	switch {
	case own.phase == unsent:
		p.take(func(s *state) { s.legs[t][a] = leg{phase: refused} }, "account %d is asked about transfer %d first", a, t)
	case own.phase != voted, other.phase == unsent:
	case other.phase == refused:
		p.take(func(s *state) { s.legs[t][a] = leg{phase: dropped} }, "account %d drops transfer %d", a, t)
	default:
		day := own.day
		if p.has(ShareDay) && p.has(LatestDay) {
			day = max(day, other.day)
		} else if p.has(ShareDay) {
			day = min(day, other.day)
		}
		p.take(func(s *state) { s.legs[t][a] = leg{phase: posted, day: day} }, "account %d posts transfer %d", a, t)
	}
}

func (p stepper) give(a int, closed int64, step string) {
	p.take(func(s *state) {
		if p.has(NeverReopen) {
			s.setClosed(a, p.books(a).With(&api.BooksTerms{Closed: closed}).Closed)
		} else {
			s.setClosed(a, closed)
		}
		switch {
		case closed != closing:
		case s.split:
			s.told++
		default:
			s.told = accounts
		}
	}, step, a)
}

func (p stepper) close() {
	s := &p.from
	switch {
	case s.told < accounts:
		p.give(int(s.told), closing, "the close reaches the range of account %d")
	case !s.ended && (!p.has(AwaitMark) || s.marked[0] && s.marked[1]):
		p.take(func(s *state) { s.ended, s.reported = true, [accounts]int8{s.balance(0), s.balance(1)} }, "the close returns")
	case !s.ended:
		// A range closes no time at which one of its open legs could still commit.
		for a := range accounts {
			if !slices.ContainsFunc(s.legs[:], func(legs [accounts]leg) bool { return legs[a].phase == voted && legs[a].early }) {
				p.take(func(s *state) { s.marked[a] = true }, "the mark passes account %d", a)
			}
		}
	}
}

// Result is what a search has found.
type Result struct {
	// Violation is empty if there is none. History is then too, and otherwise a shortest one.
	Violation string
	History   []string
	// States counts those reached, and Closed those in which the close has returned with a transfer in its totals.
	States, Closed int
}

// Search visits every state that the given rules allow, until one breaks a promise.
func Search(rules Rule) (r Result) {
	type origin struct {
		from state
		step string
	}
	seen := map[state]origin{{}: {}}
	for queue := []state{{}}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if r.States++; s.reported[0] != 0 {
			r.Closed++
		}
		if r.Violation = s.violation(); r.Violation != "" {
			for ; s != (state{}); s = seen[s].from {
				r.History = append(r.History, seen[s].step)
			}
			slices.Reverse(r.History)
			return r
		}
		stepper{rules, s, func(step string, to state) {
			if _, known := seen[to]; !known {
				seen[to], queue = origin{s, step}, append(queue, to)
			}
		}}.all()
	}
	return r
}
