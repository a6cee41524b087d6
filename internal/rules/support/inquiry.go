package support

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// Subject is a process that held a lease.
type Subject struct {
	Node    ranges.NodeID
	Process ranges.ProcessID
}

// Question asks a voter to stop supporting a process in one range. Asker must already
// have stood in Term, which fixes the log that it can win with. A pre-vote is too soon:
// the holder could prove a later streak, and the asker win afterwards with that entry.
type Question struct {
	Range ranges.ID
	Term  uint64
	Asker ranges.ReplicaID
	About Subject
}

// Date says that a voter's promises all end within Length of when their holder sent Heartbeat, which is a
// time on the holder's clock. An asker that has heard the holder since then need not count the voter's round trip.
type Date struct {
	Heartbeat clock.Mono
	Length    time.Duration
}

// Due returns when the promises will have run out, on the clock of an asker at which something that
// the holder sent has arrived. It returns clock.Never if that shows nothing.
//
// An earlier heartbeat is no use, however little earlier: the holder's clock may have stopped between the two.
func (d Date) Due(sent, arrived clock.Mono) clock.Mono {
	if d.Heartbeat == 0 || arrived == 0 || sent < d.Heartbeat {
		return clock.Never
	}
	return arrived.Add(d.Length)
}

// Inquiry gathers the answers to one replica's question in one term.
type Inquiry struct {
	Question
	answers []answer
}

type answer struct {
	voter ranges.ReplicaID
	due   clock.Mono
}

// Hear takes a voter's answer to q, which comes due at the given time on the asker's
// clock. It reports whether that is sooner than any which the voter has given.
func (in *Inquiry) Hear(q Question, voter ranges.ReplicaID, due clock.Mono) bool {
	if q != in.Question || due >= in.Due(voter) {
		return false
	}
	in.Forget(voter)
	if in.answers == nil {
		in.answers = make([]answer, 0, 5)
	}
	in.answers = append(in.answers, answer{voter, due})
	return true
}

// Forget drops the voter's answer, if there is one.
func (in *Inquiry) Forget(voter ranges.ReplicaID) {
	in.answers = slices.DeleteFunc(in.answers, func(a answer) bool { return a.voter == voter })
}

// Due returns when the voter's answer comes due, or clock.Never if there is none.
func (in *Inquiry) Due(voter ranges.ReplicaID) clock.Mono {
	for _, a := range in.answers {
		if a.voter == voter {
			return a.due
		}
	}
	return clock.Never
}

// Free returns when the answers of a quorum of desc's voters will have come due, or
// clock.Never if too few have answered.
func (in *Inquiry) Free(desc *ranges.Descriptor, doubts proof.Doubts) clock.Mono {
	free := clock.Never
	for _, a := range in.answers {
		if a.due < free && doubts.Quorum(desc, func(member ranges.Replica) bool { return in.Due(member.ID) <= a.due }) {
			free = a.due
		}
	}
	return free
}
