package splitmodel

import "slices"

// fate is what the other replicas have made of the split.
type fate uint8

const (
	proposed fate = iota
	committed
	overwritten
)

type state struct {
	disk
	fate fate
	// removed says which halves have committed the node's removal.
	removed [2]bool
	// acknowledged means that the node is one of the three that the right half relies on.
	acknowledged bool
	// hadLog says which logs it has ever had.
	hadLog [2]bool
}

type step struct {
	name     string
	possible func(state) bool
	take     func(*state)
}

func always(state) bool { return true }

func undecided(s state) bool { return s.fate == proposed }

func split(s state) bool { return s.fate == committed }

func removedFrom(h half) func(state) bool {
	return func(s state) bool { return split(s) && s.removed[h] }
}

var steps = []step{
	{"it logs the split", func(s state) bool { return s.hasParent() && s.fate != overwritten }, func(s *state) { s.splitLogged, s.acknowledged = true, true }},
	{"the split commits", undecided, func(s *state) { s.fate = committed }},
	{"the split is overwritten", undecided, func(s *state) { s.fate = overwritten }},
	{"it hears of the commit", split, (*state).applySplit},
	{"it flushes", always, (*state).checkpoint},
	{"it crashes", always, (*state).crash},
	{"a snapshot of the left half comes", split, func(s *state) { s.install(left) }},
	{"a snapshot of the right half comes", split, func(s *state) { s.install(right) }},
	{"a snapshot of the parent comes", always, (*state).installParent},
	{"the left half removes it", split, func(s *state) { s.removed[left] = true }},
	{"the right half removes it", split, func(s *state) { s.removed[right] = true }},
	{"the whole range removes it", func(s state) bool { return s.fate == overwritten }, func(s *state) {
		s.removed = [2]bool{true, true}
		s.removeWhole()
	}},
	{"a peer proves its removal from the left", removedFrom(left), func(s *state) { s.remove(left, true) }},
	{"the directory proves its removal from the left", removedFrom(left), func(s *state) { s.remove(left, false) }},
	{"its removal from the right is proved", removedFrom(right), func(s *state) { s.remove(right, true) }},
}

// violation returns the first promise that s breaks, if any.
func (s state) violation() string {
	for h, removed := range s.removed {
		switch e := s.live; {
		case e.keys[h] == absent && !removed:
			return "keys are deleted without a removal"
		case (e.keys[h] == absent) != (e.owners[h] == nobody):
			return "keys and their owner have parted"
		case s.hadLog[h] && !s.logs[h] && !removed:
			return "a log is dropped without a removal"
		}
	}
	e := s.flushed
	replays := e.owners[right] == parent && s.splitLogged
	switch {
	case split(s) && s.acknowledged && !s.removed[right] && e.keys[right] != current && !replays:
		return "an acknowledged write is gone from the disk"
	case s.logs[right] && s.hasParent() && s.splitLogged && !s.live.tombstone[right]:
		return "the right half has a log and no replica"
	}
	return s.stuck()
}

// stuck tries what the other nodes would do next.
func (s state) stuck() string {
	switch {
	case !split(s):
	case s.removed == [2]bool{true, true}:
		s.remove(right, true)
		s.remove(left, true)
		s.remove(right, true)
		if s.checkpoint(); s.logs != [2]bool{} || s.live.keys != [2]age{} {
			return "a log or keys outlive the proof of their removal"
		}
	case !s.removed[right]:
		if s.install(right); s.live.owners[right] != ownReplica {
			return "the right half cannot get its replica"
		}
	}
	return ""
}

// Result is what a search found.
type Result struct {
	States int
	// Violation is empty if there is none. Otherwise History is a shortest way to it.
	Violation string
	History   []string
}

// Search visits every state that a node which follows the given rules can reach.
func Search(rules Rule) Result {
	whole := engine{keys: [2]age{stale, stale}, owners: [2]owner{parent, parent}}
	start := state{disk: disk{rules: rules, live: whole, flushed: whole, logs: [2]bool{left: true}}, hadLog: [2]bool{left: true}}
	histories := map[state][]string{start: nil}
	for queue := []state{start}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		if violation := from.violation(); violation != "" {
			return Result{len(histories), violation, histories[from]}
		}
		for _, step := range steps {
			if !step.possible(from) {
				continue
			}
			next := from
			step.take(&next)
			next.hadLog[right] = next.hadLog[right] || next.logs[right]
			if _, seen := histories[next]; !seen {
				histories[next], queue = append(slices.Clip(histories[from]), step.name), append(queue, next)
			}
		}
	}
	return Result{States: len(histories)}
}
