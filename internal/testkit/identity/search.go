// Package identity checks the rules that decide who a node is and which cluster it is
// in, by visiting every state of two small models. Each rule can be left out, so that a
// test can show it to be needed. Package node states the rules.
//
// Histories and high-water marks are judged by the product's own functions. Calls are atomic,
// a mark is never lost, and there is no Raft: a write stands for a vote or an entry.
package identity

import (
	"slices"
	"strings"
)

// Rule is a set of rules.
type Rule uint16

const (
	// SuccessionBarsNothing lets a node return after another has taken its place.
	SuccessionBarsNothing Rule = 1 << iota
	// CallBack admits a newcomer only if its advertised address reaches it.
	CallBack
	// CompareHistories judges a directory by its starts, and not by its position alone.
	CompareHistories
	// TrustTheAccuser takes a process that a directory never ran as proof only from a
	// peer that the directory trusts.
	TrustTheAccuser
	// WitnessOnlyWriters remembers no process until it has written.
	WitnessOnlyWriters
	// WriteFirst has a process answer nothing until it has written, and so can be witnessed.
	WriteFirst
	// HearEveryPeer keeps a copy from writing until all its peers have accepted it.
	HearEveryPeer
	// AwaitEveryWitness keeps it from taking part until all have seen it write.
	AwaitEveryWitness
	// NoMajorityOfCopies keeps it from writing while unproved copies are a majority.
	NoMajorityOfCopies
	// WitnessEveryPeer takes a peer's word only once the copy has seen that process write.
	WitnessEveryPeer
	// VouchOnceWitnessed keeps an unproved copy from witnessing another until each of its
	// other peers has witnessed it.
	VouchOnceWitnessed

	// PromiseOnce has a waiting node promise itself to one plan.
	PromiseOnce
	// NoPlanThroughBalancer refuses to plan with a node that names no node directly.
	NoPlanThroughBalancer
	// OnlyMembersTell keeps a waiting node from repeating that a cluster exists.
	OnlyMembersTell

	allRules Rule = 1<<iota - 1
)

// Result is what a search found.
type Result struct {
	States int
	// Wrong is empty if every state is safe. Otherwise Steps is a shortest way to it.
	Wrong, Steps string
}

// move is one step from a state, and what it does wrong, if anything.
type move[S comparable] struct {
	does, wrong string
	next        S
}

// search goes breadth first through all that moves leads to.
func search[S comparable](start S, moves func(S) []move[S]) Result {
	type arrival struct {
		from S
		by   string
	}
	arrivals := map[S]arrival{start: {}}
	for queue := []S{start}; len(queue) > 0; queue = queue[1:] {
		for _, m := range moves(queue[0]) {
			if m.wrong != "" {
				steps := []string{m.does}
				for at := queue[0]; at != start; at = arrivals[at].from {
					steps = append(steps, arrivals[at].by)
				}
				slices.Reverse(steps)
				return Result{len(arrivals), m.wrong, strings.Join(steps, "\n")}
			}
			if _, seen := arrivals[m.next]; !seen {
				arrivals[m.next] = arrival{queue[0], m.does}
				queue = append(queue, m.next)
			}
		}
	}
	return Result{States: len(arrivals)}
}
