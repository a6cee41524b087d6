// Package fanout runs the items of a batch side by side, so that those which are stuck hold up no others.
package fanout

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Width items run at once, which is 22,000 a second at a round trip of 45 ms.
	Width = 1024
	// patience is how long items keep their places. It outlasts a transfer across the continent.
	patience = 500 * time.Millisecond
	// leastShifts lets 10,000 items that are all stuck begin in the first half of the caller's time.
	leastShifts = 20
)

// Each calls do for every number below n, even once ctx has ended, and returns when all those calls have.
//
// Workers come in shifts of Width. When a shift is over, its workers finish the items that they have and take no more.
func Each(ctx context.Context, n int, do func(i int)) {
	if n == 1 {
		do(0)
		return
	}
	length := patience
	if deadline, set := ctx.Deadline(); set {
		length = min(length, max(time.Until(deadline)/leastShifts, time.Millisecond))
	}
	var workers sync.WaitGroup
	var next, shift atomic.Int64
	allBegun := make(chan struct{})
	for ; next.Load() < int64(n); shift.Add(1) {
		own := shift.Load()
		for hired := 0; hired < Width && next.Load() < int64(n); hired++ {
			first := next.Add(1) - 1
			workers.Go(func() {
				for i := first; i < int64(n); i = next.Add(1) - 1 {
					if i == int64(n)-1 {
						close(allBegun)
					}
					if do(int(i)); shift.Load() != own {
						return
					}
				}
			})
		}
		select {
		case <-allBegun:
		case <-time.After(length):
		}
	}
	workers.Wait()
}

// Groups returns the positions of items, gathered by their keys. Both the groups and their positions are in order.
func Groups[Item any, Key comparable](items []Item, keyOf func(Item) (_ Key, has bool)) (groups [][]int) {
	positions, groupOf := make([]int, len(items)), map[Key]int{}
	for i, item := range items {
		key, has := keyOf(item)
		if g, known := groupOf[key]; has && known {
			groups[g] = append(groups[g], i)
			continue
		} else if has {
			groupOf[key] = len(groups)
		}
		positions[i] = i
		groups = append(groups, positions[i:i+1:i+1])
	}
	return groups
}
