package mergemodel

import "slices"

type step struct {
	name     string
	possible func(*state) bool
	take     func(*state)
}

// writable reports whether a write of the key can be proposed.
func writable(s *state) bool {
	return s.writes < maxWrites && s.spans[s.owner].time < maxTime && (s.owner != right || s.seal == serving)
}

func merged(s *state) bool { return s.owner != right }

func steps() []step {
	all := []step{
		{"the key is written", func(s *state) bool { return writable(s) && s.part == 0 }, func(s *state) { s.write(0) }},
		{"a transaction prepares", func(s *state) bool { return writable(s) && s.part == 0 && s.owner == right }, func(s *state) {
			s.log(right)
			s.spans[right].time++
			s.part = s.spans[right].time
		}},
		{"it commits", func(s *state) bool { return writable(s) && s.part != 0 }, func(s *state) { s.write(s.part); s.part = 0 }},
		{"the seal is proposed", func(s *state) bool { return s.seal == serving }, func(s *state) { s.seal = proposed }},
		{"the seal is overwritten", func(s *state) bool { return s.seal == proposed }, func(s *state) { s.seal = serving }},
		{"the seal commits", func(s *state) bool { return s.seal == proposed }, func(s *state) { s.log(right); s.seal = committed }},
		{"its holder hears of that", func(s *state) bool { return s.seal == committed }, func(s *state) { s.seal = known }},
		{"the contents arrive", func(s *state) bool {
			return s.seal >= committed && (s.owner == right || s.owner == third && !s.follows(CheckEnd))
		}, (*state).merge},
		{"the key is split off again", func(s *state) bool { return s.owner == left }, func(s *state) {
			s.log(left)
			s.spans[third], s.owner = s.spans[left], third
		}},
		{"a backup chooses its instant", func(s *state) bool { return !s.cut }, func(s *state) { s.cut, s.atCut = true, s.writes }},
		{"the sealed range is overridden", func(s *state) bool { return s.sealed(right) && !s.follows(NoOverride) }, func(s *state) {
			s.check(!merged(s), "a range that has lost nothing is fenced")
		}},
		{"a recovery compares the copies", merged, (*state).recover},
		{"the node logs the merge", func(s *state) bool { return merged(s) && !s.node.absent && !s.node.logged }, (*state).logMerge},
		{"it applies the merge", func(s *state) bool { return s.node.logged && !s.node.absent && !s.node.applied }, func(s *state) {
			s.check(s.node.other != third, "a node cannot apply a merge that it has acknowledged")
			s.node.applied, s.node.other = true, nobody
		}},
		{"the right range moves to it", func(s *state) bool { return s.node.other == nobody && !s.node.logged }, func(s *state) { s.install(right) }},
		{"the third range moves to it", func(s *state) bool { return s.owner == third && !s.node.applied }, func(s *state) { s.install(third) }},
	}
	for n, called := range []string{right: "right", left: "left", third: "third"} {
		n := name(n)
		exists := func(s *state) bool { return n != nobody && (n != third || s.owner == third) }
		all = append(all,
			step{"the " + called + " range is read", func(s *state) bool { return exists(s) && s.serves(n) }, func(s *state) { s.read(n) }},
			step{"the " + called + " range renews", func(s *state) bool { return exists(s) && s.spans[n].time < maxTime }, func(s *state) { s.renew(n) }},
			step{"the " + called + " range gets a new holder", func(s *state) bool { return n == right && s.spans[n].lease < maxLease }, func(s *state) { s.spans[n].lease++ }},
			// A feed may follow the right range for as long as it has a replica.
			step{"a feed hears from the " + called + " range", func(s *state) bool { return n == right || n == s.owner }, func(s *state) { s.mark = max(s.mark, s.spans[n].closed) }},
		)
	}
	return all
}

// Result is what a search found.
type Result struct {
	States int
	// Violation is empty if there is none. Otherwise History is a shortest way to it.
	Violation string
	History   []string
}

// Search visits every state that a cluster which follows the given rules can reach.
func Search(rules Rule) Result {
	start, all := state{rules: rules, owner: right}, steps()
	histories := map[state][]string{start: nil}
	for queue := []state{start}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		if from.broken != "" {
			return Result{len(histories), from.broken, histories[from]}
		}
		for _, step := range all {
			next := from
			if !step.possible(&next) {
				continue
			}
			step.take(&next)
			if _, seen := histories[next]; !seen {
				histories[next], queue = append(slices.Clip(histories[from]), step.name), append(queue, next)
			}
		}
	}
	return Result{States: len(histories)}
}
