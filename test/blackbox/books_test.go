package main

import (
	"testing"

	goclient "tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

func TestEachFlawInABookBreaksItsPromise(t *testing.T) {
	const credit, decline, unknown, repeat, conflict = 0, 1, 2, 3, 4
	var p *promises
	var b *book
	var entries []ledger.Entry
	for name, spoil := range map[string]func() *promise{
		"honest": func() *promise { return nil },
		"lost post": func() *promise {
			b.posts[unknown].receipt, b.posts[unknown].err = ledger.Receipt{Seq: 2, Balance: 6}, nil
			entries, b.looks = entries[:1], nil
			b.posts = b.posts[:repeat]
			return p.posted
		},
		"stored twice": func() *promise {
			b.posts[unknown].Floor = nil
			entries = append(entries, ledger.Entry{Seq: 3, ID: "b", Amount: -4, Balance: 2})
			return p.posted
		},
		"refused but happened":      func() *promise { b.posts[unknown].err = goclient.ErrUnavailable; return p.posted },
		"balance does not add up":   func() *promise { entries[1].Balance, b.looks = 7, nil; return p.posted },
		"a repeat is called first":  func() *promise { b.posts[repeat].receipt.Repeat = false; return p.posted },
		"a repeat has a new result": func() *promise { b.posts[repeat].receipt.Balance = 6; return p.reposted },
		"other content is accepted": func() *promise { b.posts[repeat].Data = []byte{0}; return p.reposted },
		"same content conflicts":    func() *promise { b.posts[conflict].Amount = 10; return p.conflicts },
		"a declined ID applies":     func() *promise { b.posts[decline].ID = "b"; return p.declined },
		"an honest repeat of a decline": func() *promise {
			b.posts = append(b.posts, post{ledger.Posting{ID: "c", Amount: -11}, 7, 8, ledger.Receipt{}, ledger.ErrDeclined},
				post{ledger.Posting{ID: "c", Amount: 1}, 7, 8, ledger.Receipt{}, ledger.ErrConflict})
			return nil
		},
		"other content is declined": func() *promise {
			b.posts = append(b.posts, post{ledger.Posting{ID: "c", Amount: -12, Floor: new(int64(0))}, 7, 8, ledger.Receipt{}, ledger.ErrDeclined})
			return p.declined
		},
		"a conflict with nothing": func() *promise {
			b.posts[unknown].err, entries, b.looks = ledger.ErrConflict, entries[:1], nil
			return p.conflicts
		},
		"declined at the floor": func() *promise { b.posts[decline].Amount = -10; return p.declined },
		"a repeat is declined": func() *promise {
			b.posts[repeat].Floor, b.posts[repeat].err = new(int64(100)), ledger.ErrDeclined
			return p.declined
		},
		"below the floor":      func() *promise { b.posts[unknown].Floor = new(int64(7)); return p.floorKept },
		"stale read":           func() *promise { b.looks[0].fits = showing(0); return p.ledgerReads },
		"read from the future": func() *promise { b.looks[0].start, b.looks[0].end = 3, 4; return p.ledgerReads },
	} {
		t.Run(name, func(t *testing.T) {
			p = newPromises()
			entries = []ledger.Entry{{Seq: 1, ID: "a", Amount: 10, Balance: 10}, {Seq: 2, ID: "b", Amount: -4, Balance: 6}}
			b = &book{
				posts: []post{
					credit:   {ledger.Posting{ID: "a", Amount: 10}, 1, 2, ledger.Receipt{Seq: 1, Balance: 10}, nil},
					decline:  {ledger.Posting{ID: "c", Amount: -11, Floor: new(int64(0))}, 3, 4, ledger.Receipt{}, ledger.ErrDeclined},
					unknown:  {ledger.Posting{ID: "b", Amount: -4, Floor: new(int64(6))}, 5, 6, ledger.Receipt{}, goclient.ErrOutcomeUnknown},
					repeat:   {ledger.Posting{ID: "a", Amount: 10}, 7, 8, ledger.Receipt{Seq: 1, Balance: 10, Repeat: true}, nil},
					conflict: {ledger.Posting{ID: "a", Amount: 11}, 7, 8, ledger.Receipt{}, ledger.ErrConflict},
				},
				looks: []look{{start: 7, end: 8, fits: showing(6)}},
			}
			want := spoil()
			b.check(p, entries)
			wantBroken(t, p, want)
		})
	}
}

func showing(balance int64) func([]ledger.Entry) bool {
	return func(state []ledger.Entry) bool { return balanceOf(state) == balance }
}
