package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
)

// relayKeys is how many keys the relay goes round. Each is in a range of its own, or soon will be.
const relayKeys = 9

func relayKey(n int) string { return merchant(n%3, 75*(n%relayKeys/3)+31) + "relay" }

// relay puts 1, 2, 3 and so on into its keys by turns, and starts each write once
// the last is acknowledged. At any one instant the keys hold consecutive numbers,
// so a backup that has its ranges from different moments shows a gap.
func relay(ctx context.Context, r *run) func(context.Context) {
	for n := 1; ctx.Err() == nil; {
		if r.client.settle(ctx, r.client.write(batch(put(relayKey(n), strconv.Itoa(n))))).Result != nil {
			r.relayed.Store(int64(n))
			n++
		}
	}
	return func(context.Context) {}
}

// checkRelay takes the numbers in a backup, and the last that was acknowledged before it began.
func checkRelay(p *promise, numbers []int64, floor int64) {
	top := slices.Max(numbers)
	p.check(top >= floor && slices.Min(numbers) >= top-relayKeys+1, func() string {
		return fmt.Sprintf("the relay's keys hold %v, and it had passed %d", numbers, floor)
	})
}
