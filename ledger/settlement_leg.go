package ledger

import (
	"context"
	"crypto/sha256"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// Each account's leaseholder judges and posts its own leg, by the rules of package account.

// proto returns g as it would be posted.
func (s *settlement) proto(g *leg) *api.LegOp {
	post := &api.Post{Id: []byte(g.ID), Amount: g.Amount, Data: g.Data, Writer: g.writer, Effective: int64(s.effective)}
	if g.Floor != nil {
		post.Floor = new(*g.Floor) // The request can outlast the call.
	}
	leg := &api.LegOp{
		Post: post, Currency: g.currency, Upkeep: &api.Upkeep{Copied: g.copied, Checked: int64(g.checked)},
		OfCapture: g.ofCapture, Count: uint32(g.count.legs), Lead: g.count.lead, Mends: s.mending,
	}
	s.annex(g, leg)
	if g.holding && !g.tentative {
		leg.Upkeep.HoldsEnded = api.HoldsEnded_HOLDS_ENDED_ALL
	}
	if g.capturing != nil {
		leg.Hold, leg.HoldTrace, leg.KeepOpen = []byte(g.capturing.id), g.trace, s.order.keepOpen
	}
	return leg
}

// annex gives the home leg the record, and any other the way there. It keeps the data from leaving the home's region.
func (s *settlement) annex(g *leg, op *api.LegOp) {
	switch {
	case s.home == nil:
	case g == s.home:
		op.Annex = s.order.record()
	default:
		op.Annex = encoded(&api.TransferRecord{Home: s.home.m.group()})
		if len(s.order.Data) > 0 && !g.m.sharesRegionWith(s.home.m) {
			hash := sha256.Sum256(g.Data)
			op.Post.Data, op.DataHash = g.Data[:len(g.Data)-len(s.order.Data)], hash[:]
		}
	}
}

// transact posts the given legs, and makes the claims. If it returns nil and they have no answers, the accounts must be read.
func (s *settlement) transact(ctx context.Context, legs []*leg, claims ...client.Part) error {
	if s.short = nil; !s.typed {
		if err := s.transactGeneral(ctx, legs); !s.l.mustRetype(err) {
			return err
		}
		s.typed = true
	}
	results, err := s.send(ctx, legs, s.proto, claims...)
	s.claimed = results != nil && !s.mending
	for i, posted := range results {
		g := legs[i]
		g.answer = &Answer{Receipt: firstAnswerOf(posted.Answers[0]).Receipt}
		s.l.currencies.set(g.m, g.currency)
	}
	return err
}

// record stores in each of legs' accounts that the transfer has been refused, for why or else for o. It reports whether it has.
func (s *settlement) record(ctx context.Context, legs []*leg, why refusal, o obstacle) (bool, error) {
	results, err := s.send(ctx, legs, func(g *leg) *api.LegOp {
		leg := s.proto(g)
		if g == s.home {
			leg.Annex = nil // It makes no entry.
		}
		switch leg.Stopped, leg.Hold, leg.HoldTrace = string(o), nil, 0; why {
		case declined:
			leg.Refusal = api.Verdict_VERDICT_DECLINED
		case overflowed:
			leg.Refusal = api.Verdict_VERDICT_OVERFLOWED
		}
		return leg
	})
	return results != nil, err
}

// send runs a transaction of the legs, and learns what it shows of their accounts. It returns no results unless that commits.
func (s *settlement) send(ctx context.Context, legs []*leg, proto func(*leg) *api.LegOp, claims ...client.Part) ([]*api.Posted, error) {
	parts, ops := make([]client.Part, len(legs)), make([]client.Op, len(legs))
	for i, g := range legs {
		ops[i] = client.Ledger(&api.LedgerOp{Account: g.m.group(), Call: &api.LedgerOp_Leg{Leg: proto(g)}})
		parts[i] = client.Part{Commuting: true, Batch: client.Batch{Then: ops[i : i+1]}}
	}
	result, err := s.l.transactor.Transact(ctx, append(parts, claims...)...)
	if err != nil {
		return nil, err
	}
	if !result.Committed && result.FailedPart >= len(legs) {
		return nil, nil
	} else if !result.Committed {
		return nil, s.refusedBy(legs[result.FailedPart], postedIn(result.Parts[result.FailedPart]))
	}
	results := make([]*api.Posted, len(legs))
	for i, g := range legs {
		posted := postedIn(result.Parts[i])
		if results[i] = posted; len(posted.GetAnswers()) != 1 {
			return nil, errUnreadable
		}
		s.l.holding.set(g.m, posted.Holding)
		s.l.rounds.set(g.m, posted.Copied) // A caller that keeps up with the rounds is not turned away when one is purged.
		s.l.noteWritten(g.m, posted.Written, posted.Added)
	}
	return results, nil
}

func postedIn(part client.Result) *api.Posted {
	if len(part.Ops) != 1 {
		return nil
	}
	return part.Ops[0].Posted
}

// refusedBy takes the judgement of a leg that has voted no. Reading the accounts shows all that it leaves out.
func (s *settlement) refusedBy(g *leg, judged *api.Posted) error {
	switch {
	case judged == nil || account.Accepted(judged):
		return errUnreadable
	case len(judged.Answers) > 0 && judged.Answers[0].Verdict == api.Verdict_VERDICT_PERIOD_CLOSED:
		// The vote has waited for any earlier copy of the leg, and no later one can vote yes. Reading the accounts finds one that has committed.
		s.barred = ErrPeriodClosed
	case judged.Obstacle == api.Obstacle_OBSTACLE_FROZEN:
		s.barred = g.m.because(ErrFrozen)
	case judged.Obstacle == api.Obstacle_OBSTACLE_FUTURE:
		s.barred = errFuture
	case len(judged.Answers) > 0 && judged.Answers[0].Verdict == api.Verdict_VERDICT_OVERFLOWED:
		s.short, s.why = g, overflowed
	case len(judged.Answers) > 0:
		s.short, s.why, g.tentative = g, declined, false
	case judged.Obstacle == api.Obstacle_OBSTACLE_SHORT:
		g.tentative = false
	case judged.Obstacle == api.Obstacle_OBSTACLE_CHECK:
		s.l.checked.set(g.m, 0)
	case judged.Obstacle == api.Obstacle_OBSTACLE_DAMAGE && g.head.exists():
		return g.m.notNumbers(string(g.keys.head()))
	}
	return nil
}
