package main

import "testing"

func TestEachFlawInATickerBreaksItsPromise(t *testing.T) {
	for name, spoil := range map[string]func(*ticker, *promises) *promise{
		"honest": func(k *ticker, p *promises) *promise {
			k.added(p.tickWrites, k.beginAdd(), 2, 1)
			k.sawSum(p.tickReads, 1, 1, "")
			return nil
		},
		"stale read": func(k *ticker, p *promises) *promise {
			k.sawSum(p.tickReads, k.floor(), 0, "")
			return p.tickReads
		},
		"applied twice": func(k *ticker, p *promises) *promise {
			k.added(p.tickWrites, k.beginAdd(), 3, 1)
			return p.tickWrites
		},
		"two holders give one sum": func(k *ticker, p *promises) *promise {
			first, second := k.beginAdd(), k.beginAdd()
			k.added(p.tickWrites, first, 2, 1)
			k.added(p.tickWrites, second, 2, 2)
			return p.tickWrites
		},
		"refused but happened": func(k *ticker, p *promises) *promise {
			k.beginAdd()
			k.refused()
			k.sawSum(p.tickReads, k.floor(), 2, "")
			return p.tickReads
		},
	} {
		t.Run(name, func(t *testing.T) {
			k, p := newTicker(0), newPromises()
			k.added(p.tickWrites, k.beginAdd(), 1, 1)
			wantBroken(t, p, spoil(k, p))
		})
	}
}
