package allocator

import (
	"cmp"
	"math/rand/v2"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// redrawEvery is long enough for the moves of one draw to show in the counts.
const redrawEvery = 2 * membership.HeartbeatEvery

// flow corrects nodes' counts, bytes and loads, which are seconds old, for the moves since.
//
// A holder sees only its own moves. But its peers see the same counts and decide
// alike. So if it holds an eighth of the ranges on a region's nodes, each of its
// moves there has a weight of eight. It counts that twice, since some holders are
// faster. They all stop short, and the next counts show what is left.
type flow struct {
	// holders is how many nodes may be moving replicas to or from any one.
	holders int
	// weights is by region, for those where the ranges held here have replicas.
	// byteWeights is the same for bytes, most of which a few holders may have.
	weights, byteWeights map[string]int
	// margin is the least gap between two nodes that this holder acts on. It is
	// random, so that a gap too small for every holder to make a move is closed by
	// a few of them.
	margin   int
	redrawAt clock.Mono

	moves map[ranges.ID][]shift
	// net sums the moves that those counts may lack.
	net map[ranges.NodeID]effect
	// begun has the moves for load or bytes that are under way.
	begun map[ranges.ID]placement.Move
}

// effect is a change in what a node has.
type effect struct {
	replicas int
	placement.Weight
}

func (e effect) plus(other effect, times int) effect {
	return effect{e.replicas + times*other.replicas, placement.Weight{Bytes: e.Bytes + int64(times)*other.Bytes, Load: e.Load + times*other.Load}}
}

// shift is one move's effect on one node.
type shift struct {
	node ranges.NodeID
	by   effect
	// ended is clock.Never until the move has.
	ended clock.Mono
}

// recount forgets the moves that the counts include. countedAt gives when a node
// last counted its replicas, or an earlier time.
func (f *flow) recount(holders int, countedAt func(ranges.NodeID) clock.Mono, now clock.Mono) {
	f.holders, f.net = holders, map[ranges.NodeID]effect{}
	if f.begun == nil {
		f.begun = map[ranges.ID]placement.Move{}
	}
	if now >= f.redrawAt {
		// A gap of g then draws g/4 moves, which halve it.
		f.margin, f.redrawAt = rand.N(4*holders), now.Add(redrawEvery)
	}
	moves := map[ranges.ID][]shift{}
	for id, shifts := range f.moves {
		for _, s := range shifts {
			// A silent node's count never catches up.
			if s.ended >= max(countedAt(s.node), now.Add(-maxCountAge)) {
				moves[id] = append(moves[id], s)
				f.net[s.node] = f.net[s.node].plus(s.by, 1)
			}
		}
	}
	f.moves = moves
}

// weigh works out what part of its peers' replicas this holder speaks for. With equal
// parts, a new node would get too few of the ranges whose home it is in, since those
// have few holders, and so too few leases.
func (f *flow) weigh(reports []stats.Report, c *cluster) {
	held, all, seen := map[string]effect{}, map[string]effect{}, map[ranges.NodeID]bool{}
	for i := range reports {
		if !reports[i].Serving {
			continue
		}
		for _, member := range reports[i].Desc.Replicas {
			held[member.Region] = held[member.Region].plus(effect{1, placement.Weight{Bytes: reports[i].Size}}, 1)
			if node := c.nodes[member.Node]; !seen[member.Node] {
				all[member.Region] = all[member.Region].plus(effect{node.Replicas, node.Weight}, 1)
				seen[member.Node] = true
			}
		}
	}
	f.weights, f.byteWeights = map[string]int{}, map[string]int{}
	for region, own := range held {
		f.weights[region] = (all[region].replicas + own.replicas - 1) / own.replicas
		f.byteWeights[region] = min(int(all[region].Bytes/max(own.Bytes, 1))+1, f.holders)
	}
}

// weight returns how many moves one of this holder's stands for.
func (f *flow) weight(move placement.Move) int { return cmp.Or(f.weights[move.Add.Region], f.holders) }

func (f *flow) byteWeight(move placement.Move) int {
	return cmp.Or(f.byteWeights[move.Add.Region], f.holders)
}

// expect notes the move that a range has under way, in place of any noted before.
// The zero Move calls that off.
func (f *flow) expect(r *stats.Report, move placement.Move) {
	id := r.Desc.ID
	if delete(f.begun, id); move.Reason == placement.Hot || move.Reason == placement.Heavy {
		f.begun[id] = move
	}
	var shifts []shift
	for _, s := range f.moves[id] {
		if s.ended == clock.Never {
			f.net[s.node] = f.net[s.node].plus(s.by, -1)
		} else {
			shifts = append(shifts, s)
		}
	}
	gain := effect{2 * f.weight(move), placement.Weight{Bytes: 2 * int64(f.byteWeight(move)) * r.Size}}
	loss := effect{}.plus(gain, -1)
	if move.Reason == placement.Hot {
		// Only this holder gives its own load away, but the other at home is probably as busy, and picks the same node.
		gain.Load, loss.Load = 2*r.Load, -r.Load
	}
	for _, s := range []shift{{move.Add.ID, gain, clock.Never}, {move.Remove, loss, clock.Never}} {
		if s.node != 0 {
			shifts = append(shifts, s)
			f.net[s.node] = f.net[s.node].plus(s.by, 1)
		}
	}
	f.moves[id] = shifts
}

// end notes that the range's move is over.
func (f *flow) end(id ranges.ID, now clock.Mono) {
	delete(f.begun, id)
	for i := range f.moves[id] {
		s := &f.moves[id][i]
		s.ended = min(s.ended, now)
	}
}

// evens reports whether this holder should make a Hot, Heavy or Uneven move. A correction may
// hold one back, but is too rough to be the reason for one.
func (f *flow) evens(r *stats.Report, move placement.Move, c *cluster) bool {
	from, to := c.nodes[move.Remove], c.nodes[move.Add.ID]
	likelyFrom, likelyTo := f.correct(move.Remove, from), f.correct(move.Add.ID, to)
	switch move.Reason {
	case placement.Hot:
		return placement.Cools(from.Load, to.Load, r.Load, c.limits)
	case placement.Heavy:
		margin := r.Size * int64(f.margin*f.byteWeight(move)/max(f.holders, 1))
		return placement.Lightens(from, to, r.Size, c.limits) && min(likelyFrom.Bytes-likelyTo.Bytes, from.Bytes-to.Bytes) > margin
	}
	gap := likelyFrom.Replicas - likelyTo.Replicas
	return c.topology.Lopsided(move.Add.Region, from.Replicas, to.Replicas) && min(gap, from.Replicas-to.Replicas) > f.margin
}

// correct returns a node's standing as it is likely to be.
func (f *flow) correct(id ranges.NodeID, reported placement.Standing) placement.Standing {
	likely := effect{reported.Replicas, reported.Weight}.plus(f.net[id], 1)
	reported.Replicas, reported.Weight = likely.replicas, likely.Weight
	return reported
}
