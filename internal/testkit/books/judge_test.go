package books

import (
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
)

// story is two overlapping transfers between two accounts, with an audit between them.
type story struct {
	first, audit, second *Op
	// applied has each account's writes, in order.
	applied [2][]*Op
}

func newStory() *story {
	s := &story{
		first:  &Op{Kind: Transfer, CommitTime: 1, Legs: []Leg{{Amount: -5, Entry: 1, Balance: -5}, {Account: 1, Amount: 5, Entry: 1, Balance: 5}}},
		audit:  &Op{Kind: Audit, CommitTime: 2, Legs: []Leg{{Entry: 1, Balance: -5}, {Account: 1, Entry: 1, Balance: 5}}},
		second: &Op{Kind: Transfer, Legs: []Leg{{Amount: 2, Entry: 2, Balance: -3}, {Account: 1, Amount: -2, Entry: 2, Balance: 3}}},
	}
	for _, op := range []*Op{s.first, s.audit, s.second} {
		op.Outcome, op.Began, op.Ended = Done, 10, 20
	}
	s.applied = [2][]*Op{{s.first, s.second}, {s.first, s.second}}
	return s
}

func (s *story) judge() error {
	b, stored := New([]string{"a}", "b}"}), make([][]*api.KeyValue, 2)
	for _, op := range []*Op{s.first, s.audit, s.second} {
		b.Begin(op, op.Began)
	}
	for account, ops := range s.applied {
		var balance int64
		store := func(name string, value ...any) {
			stored[account] = append(stored[account], &api.KeyValue{Key: []byte(b.prefixes[account] + name), Value: fmt.Append(nil, value...)})
		}
		for i, op := range ops {
			balance += op.Legs[account].Amount
			store(fmt.Sprintf("%s%08d", entryKey, i+1), op.Number, 2, op.Legs[account].Amount)
		}
		store(headKey, len(ops), balance, 0)
	}
	return b.Judge(stored)
}

func TestTheJudgeNoticesEachBrokenPromise(t *testing.T) {
	for want, spoil := range map[string]func(*story){
		"<nil>":                      func(*story) {},
		"money was made or lost":     func(s *story) { s.second.Outcome, s.applied[1] = Unknown, s.applied[1][:1] },
		"acknowledged write is lost": func(s *story) { s.applied = [2][]*Op{{s.first}, {s.first}} },
		"applied twice":              func(s *story) { s.applied[0] = append(s.applied[0], s.second) },
		"told that it had not":       func(s *story) { s.second.Outcome = Refused },
		"breaks a bound":             func(s *story) { s.first.Legs[0].Amount = Floor - 1 },
		"was told otherwise":         func(s *story) { s.second.Legs[0].Balance++ },
		"declined for no reason":     func(s *story) { s.second.Outcome, s.applied = OutOfBounds, [2][]*Op{{s.first}, {s.first}} },
		"call that saw otherwise":    func(s *story) { s.audit.Began, s.audit.Ended = 30, 40 },
		"no serial order":            func(s *story) { s.audit.Legs[1].Entry, s.audit.Legs[1].Balance = 2, 3 },
		"has the commit time":        func(s *story) { s.audit.CommitTime = 1 },
	} {
		s := newStory()
		spoil(s)
		if err := s.judge(); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
