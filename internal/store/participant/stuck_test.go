package participant

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// prepareIn is a commuting prepare in another group than the usual one.
func (h *holder) prepareIn(group string, began int) *api.Request {
	req := h.prepare(began, true, 1)
	step := batch.StepOf(req.Batch)
	step.Group, step.Groups = []byte(group), [][]byte{[]byte(group)}
	step.Part.Batch.ThenOps[0].GetAdd().Key = []byte(group + "n")
	return req
}

func TestAScanHoldsNoGroupBackWhileItWaitsForAStuckPart(t *testing.T) {
	for scan, waitsForStuck := range map[string]bool{
		`then_ops{scan{start:"a" end:"z"}}`:               true,
		`then_ops{scan{start:"b" end:"z"}}`:               false,
		`overtake:true then_ops{scan{start:"a" end:"z"}}`: false,
	} {
		t.Run(scan, func(t *testing.T) {
			h, began := newHolder(t), clock.Mono(time.Hour)
			h.runs(h.prepare(-2, true, 1))
			h.set.Tend(began)
			h.set.Tend(began.Add(maxWait))
			locking := h.prepareIn("b}", -1)
			batch.StepOf(locking.Batch).Part.Commuting = false
			h.runs(locking)
			h.waits(h.request(scan))
			for i, group := range []string{"c}", "d}"} {
				if ran := h.try(h.prepareIn(group, 1+i), nil); ran != waitsForStuck {
					t.Errorf("a new part in %s passed the scan: %v", group, ran)
				}
			}
		})
	}
}

// Two callers take turns with parts that last a little longer than a request may wait.
func TestSlowPartsThatDoEndCannotKeepAWaiterOut(t *testing.T) {
	const lasts = maxWait + 4*TendEvery
	h, start := newHolder(t), clock.Mono(time.Hour)
	type part struct {
		began int
		ends  clock.Mono
	}
	open, next := []part{{-1, start.Add(lasts)}}, 1
	h.runs(h.prepare(-1, true, 1))
	var read, held *api.Request
	for now := start; now < start.Add(20*maxWait); now = now.Add(TendEvery) {
		h.set.Tend(now)
		if len(open) > 0 && open[0].ends <= now {
			h.runs(commit(open[0].began))
			h.apply()
			open = open[1:]
		}
		if slices.Contains(h.resumed, read) {
			h.runs(read)
			return
		}
		if now.Sub(start) < maxWait/2 {
			continue
		}
		if h.locks.places[read] == nil {
			read = h.waits(h.request(getBalance))
		}
		if len(open) < 2 && (h.locks.places[held] == nil || h.locks.places[held].Awake) {
			if held == nil {
				held = h.prepare(next, true, 1)
			}
			if h.try(held, nil) {
				open, held, next = append(open, part{next, now.Add(lasts)}), nil, next+1
			}
		}
	}
	t.Fatalf("the read was refused %d times, while %d parts passed it", h.refused, next-1)
}

// readsBeside reports whether a read that is repeated gets into a group where a part begins twice a second.
func readsBeside(t *testing.T, lasts time.Duration) bool {
	h, ends := newHolder(t), map[time.Duration][]int{}
	for at := time.Duration(0); at < 20*maxWait; at += TendEvery {
		for _, began := range ends[at] {
			h.runs(commit(began))
			h.apply()
		}
		h.set.Tend(clock.Mono(time.Hour).Add(at))
		due := h.resumed
		if h.resumed = nil; at%(time.Second/2) == 0 {
			due = append(due, h.prepare(1+int(at.Milliseconds()), true, 1))
		}
		if at == 5*time.Second || h.refused > 0 {
			due, h.refused = append(due, h.request(getBalance)), 0
		}
		for _, req := range due {
			if ran := h.try(req, func() {}); ran && batch.StepOf(req.Batch) == nil {
				return true
			} else if ran {
				ends[at+lasts] = append(ends[at+lasts], int(req.Id.UnixMilli-nowUnixMilli))
			}
		}
	}
	return false
}

func TestAStreamOfSlowPartsAndARead(t *testing.T) {
	if !readsBeside(t, maxWait) {
		t.Errorf("parts of %v kept a read out", maxWait)
	}
	var bug error
	if !readsBeside(t, 2*maxWait) {
		bug = errors.New("parts that last twice as long as a request may wait kept a read out")
	}
	known.Failure(t, "slow-parts-keep-a-request-out", bug)
}

func TestAPrepareThatWaitsForAStuckPartAndLaterOnes(t *testing.T) {
	h, began := newHolder(t), clock.Mono(time.Hour)
	h.runs(h.prepare(-1, true, -6))
	h.set.Tend(began)
	h.set.Tend(began.Add(maxWait))
	debit := h.waits(h.prepare(1, true, -6))
	h.runs(h.prepareIn("b}", 3))
	h.runs(h.prepare(2, true, 1))
	later := h.waits(h.prepare(4, true, -1))
	h.runs(h.prepare(5, true, 1))
	h.runs(commit(-1))
	h.expectResumed(debit, later)
}
