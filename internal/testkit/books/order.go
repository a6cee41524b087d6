package books

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// precedence is a graph of what must come before what in a serial order. Its first nodes are the
// operations. The rest are instants, which spare it an edge for every pair of operations.
type precedence [][]int

func (p *precedence) instants(n int) (first int) {
	first = len(*p)
	*p = append(*p, make([][]int, n)...)
	return first
}

func (p precedence) add(before, after int) { p[before] = append(p[before], after) }

// checkOrder looks for a serial order that agrees with real time and with every account. Legs that
// share their account may have applied there in any order among themselves.
func (b *Books) checkOrder(journals []journal, posted postings) error {
	p := make(precedence, len(b.history))
	// In an account, the instant upTo+i follows the entries up to i, and from+i precedes those from i on.
	upTo, from := make([]int, len(journals)), make([]int, len(journals))
	for account, j := range journals {
		upTo[account], from[account] = p.instants(len(j)), p.instants(len(j)+1)
		for i := 1; i < len(j); i++ {
			p.add(upTo[account]+i-1, upTo[account]+i)
			p.add(j[i].op, upTo[account]+i)
			p.add(from[account]+i, from[account]+i+1)
			p.add(from[account]+i, j[i].op)
		}
	}
	var ended []*Op
	for _, op := range b.history {
		for _, leg := range op.Legs {
			switch at := posted[op.Number][leg.Account]; {
			case leg.Shares:
			case at != 0:
				p.add(upTo[leg.Account]+at-1, op.Number)
				p.add(op.Number, from[leg.Account]+at+1)
			case op.Outcome == Done:
				p.add(upTo[leg.Account]+int(leg.Entry), op.Number)
				p.add(op.Number, from[leg.Account]+int(leg.Entry)+1)
			}
		}
		if op.Outcome == Done {
			ended = append(ended, op)
		}
	}
	p.addRealTime(b.history, ended)
	if cycle := p.cycle(); cycle != nil {
		var story []string
		for _, node := range cycle {
			if node < len(b.history) {
				story = append(story, b.history[node].String())
			}
		}
		return fmt.Errorf("no serial order exists, since each of these must precede the next, and the last the first:\n%s", strings.Join(story, "\n"))
	}
	return b.checkCommitTimes(journals)
}

func (p *precedence) addRealTime(all, ended []*Op) {
	slices.SortFunc(ended, func(a, b *Op) int { return cmp.Compare(a.Ended, b.Ended) })
	ends := p.instants(len(ended) + 1)
	for i, op := range ended {
		p.add(ends+i, ends+i+1)
		p.add(op.Number, ends+i+1)
	}
	for _, op := range all {
		p.add(ends+sort.Search(len(ended), func(i int) bool { return ended[i].Ended >= op.Began }), op.Number)
	}
}

// cycle returns the nodes of some cycle, or nil.
func (p precedence) cycle() []int {
	const unseen, onPath, cleared = 0, 1, 2
	state := make([]uint8, len(p))
	var path []int
	var visit func(node int) []int
	visit = func(node int) []int {
		switch state[node] {
		case onPath:
			return path[slices.Index(path, node):]
		case unseen:
			state[node], path = onPath, append(path, node)
			for _, next := range p[node] {
				if found := visit(next); found != nil {
					return found
				}
			}
			state[node], path = cleared, path[:len(path)-1]
		}
		return nil
	}
	for node := range p {
		if found := visit(node); found != nil {
			return found
		}
	}
	return nil
}

// checkCommitTimes requires a transaction to be stamped after the one whose write its locked part saw.
func (b *Books) checkCommitTimes(journals []journal) error {
	for _, op := range b.history {
		for _, leg := range op.Legs {
			saw := int(leg.Entry)
			if op.Kind.writes() {
				saw--
			}
			if op.CommitTime == 0 || leg.Shares || saw < 1 {
				continue
			}
			if writer := b.history[journals[leg.Account][saw].op]; writer.CommitTime >= op.CommitTime {
				return fmt.Errorf("%v has the commit time %d, and saw %v, which has %d", op, op.CommitTime, writer, writer.CommitTime)
			}
		}
	}
	return nil
}
