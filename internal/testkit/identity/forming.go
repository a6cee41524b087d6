package identity

import "fmt"

const waitingNodes = 4

// Forming is four empty nodes, on which init is run at any node and any time, and whose
// directories may be emptied. All name one balancer, which may pass each call anywhere.
type Forming struct {
	// Anchored has them all name node 0 as well.
	Anchored     bool
	Inits, Wipes uint8
	Without      Rule
}

// nodeSet has a bit for each node.
type nodeSet uint8

// Clusters are numbered from 1, by the call of init that planned them.
type founder struct {
	promised, member uint8
	// rumour is a cluster that the node has heard of, and is not in.
	rumour uint8
}

// attempt is a call of init, with the nodes of its plan and those that it has yet to ask.
type attempt struct{ planned, unasked nodeSet }

type field struct {
	nodes        [waitingNodes]founder
	attempts     [3]attempt
	inits, wipes uint8
}

func (m Forming) keeps(r Rule) bool { return m.Without&r == 0 }

// Check searches every order of events.
func (m Forming) Check() Result { return search(field{}, m.moves) }

func (m Forming) moves(s field) (moves []move[field]) {
	try := func(does string, step func(*field) (wrong string)) {
		next := s
		wrong := step(&next)
		moves = append(moves, move[field]{does, wrong, next})
	}
	for found := nodeSet(1); found < 1<<waitingNodes && s.inits < m.Inits; found++ {
		// The balancer decides who else is found.
		if !m.Anchored || found&1 != 0 {
			try(fmt.Sprintf("init finds nodes %04b", found), func(s *field) string { return m.plan(s, found) })
		}
	}
	for i, a := range s.attempts {
		if a.unasked != 0 {
			try(fmt.Sprintf("init %d offers its plan to its next node", i+1), func(s *field) string { return m.offer(s, uint8(i+1)) })
		}
	}
	for n, node := range s.nodes {
		if s.wipes < m.Wipes && node != (founder{}) {
			try(fmt.Sprintf("node %d is emptied", n), func(s *field) string {
				s.nodes[n], s.wipes = founder{}, s.wipes+1
				return ""
			})
		}
		for _, other := range s.nodes {
			if node.member == 0 && other.member != 0 && !m.keeps(OnlyMembersTell) {
				try(fmt.Sprintf("node %d hears of cluster %d", n, other.member), func(s *field) string {
					s.nodes[n].rumour = other.member
					return ""
				})
			}
		}
	}
	return moves
}

func (s *field) hasMember(cluster uint8) bool {
	for _, node := range s.nodes {
		if node.member == cluster {
			return true
		}
	}
	return false
}

func (m Forming) plan(s *field, found nodeSet) (wrong string) {
	s.inits++
	for n, node := range s.nodes {
		if told := max(node.member, node.rumour); found&(1<<n) != 0 && told != 0 {
			if !s.hasMember(told) {
				return "init says that a cluster exists which has no member"
			}
			return ""
		}
	}
	if m.Anchored || !m.keeps(NoPlanThroughBalancer) {
		s.attempts[s.inits-1] = attempt{found, found}
	}
	return ""
}

// offer asks the lowest node that is left. A call that meets a rival stops, since the
// rival's own steps stand for finishing it.
func (m Forming) offer(s *field, cluster uint8) (wrong string) {
	a, n := &s.attempts[cluster-1], 0
	for a.unasked&(1<<n) == 0 {
		n++
	}
	if node := s.nodes[n]; node.member != 0 || node.promised != 0 && m.keeps(PromiseOnce) {
		*a = attempt{}
		return ""
	}
	s.nodes[n].promised = cluster
	if a.unasked &^= 1 << n; a.unasked != 0 {
		return ""
	}
	for n := range s.nodes {
		// An operator who empties a founder's directory has erased its promise too.
		if s.nodes[n].member != 0 && s.nodes[n].member != cluster && s.wipes == 0 {
			return "there are two clusters"
		}
		if a.planned&(1<<n) != 0 && s.nodes[n].promised == cluster {
			s.nodes[n].member = cluster
		}
	}
	return ""
}
