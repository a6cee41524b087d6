package participant

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

var markets = flag.Uint64("markets", 300, "how many random orders of transfers between accounts near their floors to try")

func abort(began int) *api.Request {
	return txn.Request(id(began), &api.Step{Verb: api.Verb_VERB_ABORT, Group: []byte("a}")})
}

func TestCreditsPassADebitUntilTheOlderCreditsHaveEnded(t *testing.T) {
	h := newHolder(t)
	h.runs(h.prepare(1, true, 5))
	debit := h.waits(h.prepare(2, true, -14))
	behind := h.waits(h.prepare(3, true, -1))
	h.runs(h.prepare(4, true, 5))
	h.runs(h.prepare(5, true, 5))

	// The debit is still undecided, and would stay so for as long as credits came and aborted.
	h.runs(abort(1))
	h.expectResumed(debit, behind)
	held := h.waits(h.prepare(6, true, 5))
	h.waits(debit)
	h.waits(behind)
	if !slices.Equal(h.finished, []txn.ID{id(4), id(5)}) {
		t.Errorf("the debit wounded %v, and not the credits that passed it", h.finished)
	}
	h.runs(abort(4))
	h.runs(abort(5))
	h.expectResumed(debit, behind)
	if h.runs(debit); h.logged[len(h.logged)-1].Response.Vote.Standing != txn.Refused {
		t.Error("the debit was not refused")
	}
	h.runs(behind)
	h.expectResumed(held)
}

// transfer is the driver of one transaction in a market.
type transfer struct {
	id txn.ID
	// prepares and votes are by leg. A vote is zero until it has been given.
	prepares [2]*api.Request
	votes    [2]api.Standing
	wounded  bool
}

// market delivers the steps of transfers between three accounts in any order. No time passes, so nothing gives up
// waiting and no holder finishes an overdue part. Only the order of the queue and its wounds can break a circle.
type market struct {
	*holder
	dice      *rand.Rand
	transfers map[txn.ID]*transfer
	inFlight  []*api.Request
}

func (m *market) begin(began int) {
	x, payer, amount := &transfer{id: id(began)}, m.dice.IntN(3), 1+m.dice.IntN(12)
	x.prepares = [2]*api.Request{m.prepare(began, m.dice.IntN(10) > 0, -amount), m.prepare(began, true, amount)}
	groups := [][]byte{fmt.Appendf(nil, "%d}", payer), fmt.Appendf(nil, "%d}", (payer+1+m.dice.IntN(2))%3)}
	for i, req := range x.prepares {
		step := batch.StepOf(req.Batch)
		step.Group, step.Groups, step.Part.Batch.ThenOps[0].GetAdd().Key = groups[i], groups, fmt.Appendf(nil, "%sn", groups[i])
	}
	m.transfers[x.id], m.inFlight = x, append(m.inFlight, x.prepares[:]...)
}

func (m *market) tell(x *transfer, verb api.Verb) {
	for _, prepare := range x.prepares {
		m.inFlight = append(m.inFlight, txn.Request(x.id, &api.Step{Verb: verb, Group: batch.StepOf(prepare.Batch).Group}))
	}
}

func (m *market) deliver() {
	i := m.dice.IntN(len(m.inFlight))
	req := m.inFlight[i]
	m.inFlight = slices.Delete(m.inFlight, i, i+1)
	if x := m.transfers[txn.IDOf(req.Id)]; m.try(req, nil) {
		leg := slices.IndexFunc(x.prepares[:], func(p *api.Request) bool {
			return slices.Equal(batch.StepOf(p.Batch).Group, batch.StepOf(req.Batch).Group)
		})
		if x.votes[leg] == 0 {
			// A driver waits for every vote, unless its transaction is wounded.
			if x.votes[leg] = m.logged[len(m.logged)-1].Response.Vote.Standing; x.votes == [2]api.Standing{txn.Prepared, txn.Prepared} {
				m.tell(x, api.Verb_VERB_COMMIT)
			} else if x.votes[1-leg] != 0 {
				m.tell(x, api.Verb_VERB_ABORT)
			}
		}
	}
	for _, wounded := range m.finished {
		if x := m.transfers[wounded]; !x.wounded {
			x.wounded = true
			m.tell(x, api.Verb_VERB_INQUIRE)
		}
	}
	m.inFlight, m.resumed, m.finished = append(m.inFlight, m.resumed...), nil, nil
}

func TestTransfersNearTheirFloorsNeverWaitInACircle(t *testing.T) {
	h, committed := newHolder(t), 0
	for seed := range *markets {
		h.logged = nil // Nothing is ever applied, so this empties the accounts.
		h.acquire(false)
		m := &market{holder: h, dice: rand.New(rand.NewPCG(seed, 0)), transfers: map[txn.ID]*transfer{}}
		for began, steps := 1, 0; began <= 20 || len(m.inFlight) > 0; steps++ {
			if steps > 100_000 {
				t.Fatalf("seed %d: the steps never end", seed)
			}
			if began <= 20 && (len(m.inFlight) == 0 || m.dice.IntN(4) == 0) {
				m.begin(began)
				began++
			} else {
				m.deliver()
			}
		}
		if waiting := len(h.locks.queue.Places()); waiting > 0 || h.locks.table.HasLocks() {
			t.Fatalf("seed %d: nothing is on its way, and %d requests still wait", seed, waiting)
		}
		committed += h.locks.table.Len() / 2
	}
	if t.Logf("%d transfers committed", committed); committed == 0 {
		t.Error("the test shows nothing")
	}
}
