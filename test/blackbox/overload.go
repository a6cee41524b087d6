package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// overwhelm finds the cluster's capacity, and offers several times that: once with
// every node up, and once with a crash. Between floods the load is half of capacity.
func (r *run) overwhelm(ctx context.Context) error {
	if err := r.awaitWhole(ctx); err != nil {
		return err
	}
	sleep(ctx, 5*time.Second)
	f := newFlood(r)
	traffic, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { f.pour(traffic) })
	err := f.floods(ctx)
	stop()
	running.Wait()
	if err != nil {
		return err
	}
	if err := r.round(ctx, blackout, 1, r.random(0), idle); err != nil {
		return err
	}
	const auditors = 256
	for first := range auditors {
		running.Go(func() {
			for i := first; i < len(f.tills); i += auditors {
				t := &f.tills[i]
				t.check(r.floodExact, sumOf(r.client.settle(ctx, read(get(t.key)))))
			}
		})
	}
	running.Wait()
	r.lab.checkLogs(r.noPanic)
	return ctx.Err()
}

func (f *flood) floods(ctx context.Context) error {
	capacity := f.capacity
	if capacity == 0 {
		capacity = f.findCapacity(ctx)
	}
	if capacity == 0 {
		return errors.New("the nodes could not keep up with the lowest rate: give --overload more CPUs")
	}
	f.shed.note(fmt.Sprintf("capacity %d a second", capacity))
	from, to := f.offer(ctx, capacity/2, 10*time.Second)
	log.Printf("half of capacity, before any flood: %+v", f.between(from+4*time.Second, to-promptly))

	leases, moves := f.leases.leasesSeen(), f.lab.metric("leasekeeper_lease_moves_total")
	f.leases.takeGaps(now())
	t := &trial{run: f.run, ctx: ctx, victim: f.leases.systemHolder()}
	f.surge(ctx, capacity, func() {
		if f.lie {
			t.signal(t.victim, syscall.SIGSTOP)
			t.wait(5 * time.Second)
			t.signal(t.victim, syscall.SIGCONT)
		}
	})
	f.checkKept(f.leases.leasesSeen()-leases, f.lab.metric("leasekeeper_lease_moves_total")-moves)
	log.Printf("    longest that a range was not seen with a lease: %+v", f.leases.takeGaps(now()))

	t.victim = f.leases.systemHolder()
	f.surge(ctx, capacity, func() {
		f.leases.takeGaps(now())
		t.sigkill(t.victim)
		t.wait(12 * time.Second)
		gap, what := f.leases.takeGaps(now()), fmt.Sprint("sigkill of n", t.victim)
		f.floodUser.within(gap.user, 10*time.Second, what)
		f.floodSystem.within(gap.system, 3*time.Second, what)
		t.heal()
	})
	return t.err
}

// offer sets the rate, which stays afterwards, and returns when it has lasted for d.
func (f *flood) offer(ctx context.Context, rate int64, d time.Duration) (from, to time.Duration) {
	from = now()
	f.rate.Store(rate)
	sleep(ctx, d)
	return from, now()
}

// findCapacity returns the highest rate at which 99% were served promptly. It takes two
// misses in a row to end the search, so that a hiccup cannot make the flood a small one.
func (f *flood) findCapacity(ctx context.Context) (capacity int64) {
	f.offer(ctx, 2000, 2*time.Second)
	for rate, misses := int64(4000), 0; misses < 2 && ctx.Err() == nil; rate += rate / 4 {
		from, to := f.offer(ctx, rate, 2*time.Second+promptly)
		t := f.between(from, to-promptly)
		log.Printf("%d a second: %+v", rate, t)
		if misses++; t.promptShare() >= 0.99 {
			capacity, misses = rate, 0
		}
	}
	return capacity
}

// surge offers a multiple of capacity for 30 s, and then half of it for 25 s. It calls meanwhile 8 s in.
func (f *flood) surge(ctx context.Context, capacity int64, meanwhile func()) {
	start, _ := f.offer(ctx, int64(f.times*float64(capacity)), 8*time.Second)
	meanwhile()
	sleep(ctx, start+30*time.Second-now())
	eased, end := f.offer(ctx, capacity/2, 25*time.Second+promptly)
	var since []tally
	for at := start; at+time.Second <= end-promptly; at += time.Second {
		t := f.between(at, at+time.Second)
		log.Printf("    %2.0f s: %+v", (at - start).Seconds(), t)
	}
	for at := eased; at+time.Second <= end-promptly; at += time.Second {
		since = append(since, f.between(at, at+time.Second))
	}
	f.checkShed(f.between(start, eased), eased-start)
	f.checkRecovery(since)
	f.recovered.note(fmt.Sprintf("%.1f%% served within 1 s from the 10th second to the 25th", 100*f.between(eased+10*time.Second, end-promptly).promptShare()))
}

func (p *promises) checkShed(t tally, d time.Duration) {
	p.shed.check(t.overloaded > 0 && t.final == 0, func() string { return fmt.Sprintf("%+v", t) })
	p.shed.note(fmt.Sprintf("of %.0f a second, %.0f served within 1 s, %.0f written and %.0f refused as overloaded",
		float64(t.offered)/d.Seconds(), float64(t.prompt)/d.Seconds(), float64(t.written)/d.Seconds(), float64(t.overloaded)/d.Seconds()))
}

// checkKept excuses the leases that their holders gave away.
func (p *promises) checkKept(newLeases, moves int) {
	figures := fmt.Sprintf("%d new leases, %d moves", newLeases, moves)
	p.kept.check(newLeases <= moves, func() string { return figures })
	p.kept.note(figures)
}

// checkRecovery takes a tally for each second since the load fell. Service is
// normal from the start of five in a row that each served 99% promptly.
func (p *promises) checkRecovery(seconds []tally) {
	from := 0
	for i, t := range seconds {
		if t.promptShare() < 0.99 {
			from = i + 1
		} else if i-from == 4 {
			break
		}
	}
	p.recovered.within(time.Duration(from)*time.Second, 10*time.Second, "in whole seconds")
}

// metric adds up a counter over the nodes that answer.
func (l *lab) metric(name string) (sum int) {
	for _, n := range l.nodes {
		resp, err := web.Get("http://" + n.HTTP + "/metrics")
		if err != nil {
			continue
		}
		for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
			if text, ok := strings.CutPrefix(lines.Text(), name+" "); ok {
				value, _ := strconv.ParseFloat(text, 64)
				sum += int(value)
			}
		}
		resp.Body.Close()
	}
	return sum
}
