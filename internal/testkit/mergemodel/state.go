// Package mergemodel searches every order in which one merge can meet writes, reads, a transaction, a later split at
// the same key, a feed, a backup, overrides, and one node that lags. It models the rules in the store's merge.go files,
// and not their code. Each rule can be left out, to show the history that it prevents.
//
// It follows one key, which starts in the right range, is merged into the left one, and may be split off again into a
// third. Nothing ever deletes the right range, and its contents can be delivered at any time, any number of times.
package mergemodel

// Rule is one of the store's, or a set of them.
type Rule uint16

const (
	// StopAtProposal has the holder stop serving when it proposes the seal, and not when it hears of the commit.
	StopAtProposal Rule = 1 << iota
	// Reopen takes the closed timestamp back to the right range's, if that has an open transaction.
	Reopen
	// FreezeTime keeps a sealed range's renewals from closing time.
	FreezeTime
	// NoMark keeps them from being a backup's mark.
	NoMark
	// NoOverride has a sealed range refuse a recovery epoch.
	NoOverride
	// CheckEnd refuses a sealed range that is older than the end of the left one.
	CheckEnd
	// LaterTime, LaterLease and LaterCut have the merged range go on from the higher of the two.
	LaterTime
	LaterLease
	LaterCut
	// Vet keeps a node from logging a merge that it could not apply.
	Vet
	// Claim stands a replica with a logged merge down when a later owner of the keys is installed.
	Claim
	// OrderByMerge has a recovery prefer the copy with the later merge, whatever the positions of the logs.
	OrderByMerge

	// AllRules is what the store does.
	AllRules = OrderByMerge<<1 - 1
)

// These bound the search.
const maxWrites, maxTime, maxLease = 2, 3, 1

type name uint8

const (
	nobody name = iota
	right
	left
	third
)

// span is one range. writes is how many of the key's writes it has.
type span struct {
	writes, time, closed, lease uint8
	// marked means that it has passed the backup's cut.
	marked bool
}

type phase uint8

const (
	serving phase = iota
	proposed
	// committed is not yet known to the holder that proposed it.
	committed
	known
)

// pin is what a backup could take for the key.
type pin struct {
	taken  bool
	writes uint8
}

// laggard is a node with a replica of the left range.
type laggard struct {
	// absent means that the replica waits for a snapshot.
	absent bool
	// logged means that its log has the merge, and applied that it has applied it.
	logged, applied bool
	// other is the range of its other replica of the key.
	other name
}

type state struct {
	rules Rule
	spans [third + 1]span
	// owner is the range that has the key.
	owner name
	seal  phase
	// part is the time at which an open transaction will commit, or zero.
	part uint8
	// writes counts those that have been acknowledged, lease is the highest that has served the key, and mark the highest that a feed has been given.
	writes, lease, mark uint8
	// cut means that the backup's instant has passed, when there had been atCut writes.
	cut   bool
	atCut uint8
	pins  [third + 1]pin
	node  laggard
	// broken is the first promise that a step has broken.
	broken string
}

func (s *state) follows(r Rule) bool { return s.rules&r != 0 }

func (s *state) check(ok bool, promise string) {
	if !ok && s.broken == "" {
		s.broken = promise
	}
}

func (s *state) sealed(n name) bool { return n == right && s.seal >= committed }

// serves reports whether the range would answer a read of the key.
func (s *state) serves(n name) bool {
	if n == right {
		return s.seal == serving || s.seal != known && !s.follows(StopAtProposal)
	}
	return s.owner == n
}

func (s *state) read(n name) {
	r := &s.spans[n]
	s.check(r.writes == s.writes, "a read misses an acknowledged write")
	s.check(r.lease >= s.lease || n != s.owner, "a key's lease sequence falls")
	s.lease = max(s.lease, r.lease)
}

// log follows each entry. The first one after the backup's instant is the range's mark, which pins it as it was before.
func (s *state) log(n name) {
	r := &s.spans[n]
	if !s.cut || r.marked || s.sealed(n) && s.follows(NoMark) {
		return
	}
	if r.marked = true; n == right || s.owner == n {
		s.pins[n] = pin{true, r.writes}
		// Any other pin may be lost with its node, so each must be right by itself.
		s.check(r.writes >= s.atCut, "a backup lacks a write from before its instant")
		s.check(r.writes <= s.atCut, "a backup has a write from after its instant")
	}
}

// write commits at the given time, or at the range's next if that is zero.
func (s *state) write(at uint8) {
	s.log(s.owner)
	r := &s.spans[s.owner]
	if r.time++; at == 0 {
		at = r.time
	}
	s.check(at > s.mark, "a feed's mark passes a write")
	r.writes, s.writes = r.writes+1, s.writes+1
}

// renew closes time, but not past an open part. Only the range that has the part knows of it.
func (s *state) renew(n name) {
	s.log(n)
	if r := &s.spans[n]; !s.sealed(n) || !s.follows(FreezeTime) {
		if r.time++; s.part == 0 || n != s.owner {
			r.closed = r.time
		}
	}
}

// merge takes the right range's contents to the left one. A holder that the backup has not named stamps no mark.
func (s *state) merge() {
	l, r := &s.spans[left], s.spans[right]
	l.writes, s.owner = r.writes, left
	if s.follows(LaterTime) {
		l.time = max(l.time, r.time)
	}
	if s.part != 0 && s.follows(Reopen) {
		l.closed = min(l.closed, r.closed)
	}
	if s.follows(LaterLease) {
		l.lease = max(l.lease, r.lease)
	}
	l.marked = l.marked || r.marked && s.follows(LaterCut)
	s.check(l.writes == s.writes, "an acknowledged write is lost")
}

// logMerge is the lagging node's getting the merge. Its acknowledgements count for the later splits too.
func (s *state) logMerge() {
	if n := &s.node; n.other == third && s.follows(Vet) {
		n.absent = true
	} else {
		n.logged = true
	}
}

func (s *state) install(other name) {
	n := &s.node
	if n.other = other; other == third && n.logged && s.follows(Claim) {
		n.absent = true
	}
}

// recover chooses between the right range's copy and the owner's. The right one's log may well be the longer.
func (s *state) recover() {
	s.check(s.follows(OrderByMerge) || s.spans[right].writes == s.writes, "a recovery prefers an older copy")
}
