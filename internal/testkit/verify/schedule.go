package verify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	// lead is how long traffic and operations run before a round's first fault.
	lead = 2 * time.Second
	// maxStrikes is enough to take a majority out of reach.
	maxStrikes = 3
)

// strike is one fault of a round.
type strike struct {
	hazard
	// after is the wait before it.
	after   time.Duration
	victims []lab.NodeID
	faults  []lab.Fault
	// episode is set when the round is played.
	episode episode
}

// begins reports whether the strike's first fault is of a kind.
func (s strike) begins(kind lab.Kind) bool { return len(s.faults) > 0 && s.faults[0].Kind == kind }

// aimed returns a strike of the kind, and how many replicas of one range it can put out of use.
func (h hazard) aimed(a aim) (s strike, cost int) {
	s.hazard = h
	if h.draw == nil {
		s.victims = h.choose(a)
	} else if s.faults, cost = h.draw(a); h.inbound {
		s.victims = s.faults[0].To
	} else {
		s.victims = s.faults[0].Nodes
	}
	s.after = a.between(0, time.Second)
	return s, cost
}

// plan is one round: some faults, a time under them, and a return to health.
type plan struct {
	number int
	// quiet rounds have no client traffic.
	quiet      bool
	strikes    []strike
	operations []Kind
	hold       time.Duration
	// timed is whether every range keeps a live and proved majority, so that the limits on
	// recovery apply.
	timed bool
}

func (p plan) String() string {
	var words []string
	for _, s := range p.strikes {
		words = append(words, fmt.Sprint(s.kind, " ", s.victims))
	}
	for _, op := range p.operations {
		words = append(words, string(op))
	}
	if p.quiet {
		words = append(words, "no traffic")
	}
	return strings.Join(words, ", ")
}

// schedule deals rounds. They depend only on the seed, the menu and who holds the
// system ranges. No round destroys more than one copy of any key, and the caller must
// see the cluster repaired before the next, so a majority's data is never at risk.
type schedule struct {
	seed    uint64
	menu    menu
	cluster *lab.Cluster

	rounds int
	// decks are the kinds yet to come with traffic and without, so that none is
	// left out by chance.
	decks map[bool][]hazard
}

func (s *schedule) next(systemHolder lab.NodeID) plan {
	s.rounds++
	r := rand.New(rand.NewPCG(s.seed, uint64(s.rounds)))
	a := aim{Rand: r, cluster: s.cluster}
	p := plan{number: s.rounds, quiet: s.rounds%3 == 2, hold: a.between(3*time.Second, 10*time.Second)}

	nodes := s.cluster.IDs()
	r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if atSystem := r.IntN(2) == 0; atSystem || p.quiet {
		i := slices.Index(nodes, systemHolder)
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	most := 1 + r.IntN(maxStrikes)
	if p.quiet {
		most = 1
	}
	cost := 0
	hand := s.deal(r, p.quiet, most)
	a.bystanders = nodes[len(hand):]
	for i, h := range hand {
		a.node = s.cluster.Nodes[nodes[i]-1]
		st, price := h.aimed(a)
		p.strikes, cost = append(p.strikes, st), cost+price
	}
	slices.SortStableFunc(p.strikes, func(a, b strike) int { return a.rank() - b.rank() })
	p.timed = cost <= spare

	for _, op := range s.menu.operations {
		if op == merge && slices.Contains(s.menu.operations, split) {
			// Merges are hardest beside splits, which also keep ranges from running out.
			if slices.Contains(p.operations, split) {
				p.operations = append(p.operations, op)
			}
		} else if r.IntN(2) == 0 || len(p.strikes) == 0 {
			p.operations = append(p.operations, op)
		}
	}
	return p
}

// rank puts a clock's step before the fault that it should make dangerous, and a backup
// before the faults that should interrupt it.
func (s strike) rank() int {
	switch {
	case s.begins(lab.Skew):
		return 0
	case s.needsTraffic:
		return 1
	}
	return 2
}

// deal takes the deck's first kind, and up to most-1 others that can go with it.
func (s *schedule) deal(r *rand.Rand, quiet bool, most int) (hand []hazard) {
	if s.decks == nil {
		s.decks = map[bool][]hazard{}
	}
	deck := s.decks[quiet]
	if len(deck) == 0 {
		deck = slices.DeleteFunc(slices.Clone(s.menu.hazards), func(h hazard) bool { return quiet && h.needsTraffic })
		r.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	}
	s.decks[quiet] = slices.DeleteFunc(deck, func(h hazard) bool {
		if len(hand) == most || slices.ContainsFunc(hand, h.clashes) {
			return false
		}
		hand = append(hand, h)
		return true
	})
	return hand
}
