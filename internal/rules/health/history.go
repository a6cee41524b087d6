package health

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// maxStarts bounds a history, which rides on every call between nodes.
const maxStarts = 32

// Start is a process of a node, and the position at which it found the log.
type Start struct {
	Process  ranges.ProcessID   `json:"process"`
	Position ranges.LogPosition `json:"position"`
}

// History lists the latest starts of one data directory, ending with the running
// process. Two directories that were copied from one share the starts before the
// copy and no later one. Positions alone could not tell them apart, because the
// copy that has written more would pass for the other's future.
type History []Start

// With returns the history after one more start. A process that wrote nothing was
// never witnessed and is left out, so a crash loop does not push out the rest.
func (h History) With(s Start) History {
	if len(h) > 0 && h[len(h)-1].Position == s.Position {
		h = h[:len(h)-1]
	}
	return append(slices.Clone(h[max(0, len(h)+1-maxStarts):]), s)
}

// Latest returns the process of the last start, or zero.
func (h History) Latest() ranges.ProcessID {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].Process
}

// covers reports whether the directory has every write that w saw, and whether w
// saw one of the directory's own processes.
func (h History) covers(w ranges.HighWater) (covered, own bool) {
	switch i := slices.IndexFunc(h, func(s Start) bool { return s.Process == w.Process }); {
	case i >= 0:
		return i == len(h)-1 || w.Position <= h[i+1].Position, true
	case len(h) > 0 && w.Process < h[0].Process:
		return w.Position <= h[0].Position, false
	}
	return w == ranges.HighWater{}, false
}

// Party is one of two nodes that meet.
type Party struct {
	History History
	// Saw is the furthest that this node has seen the other's log reach.
	Saw ranges.HighWater
	// Voting means that the running process takes part in its ranges.
	Voting bool
}

// Trusts reports whether other has all that p has seen it write. Two nodes deal with
// each other only if each trusts the other.
func (p Party) Trusts(other Party) bool {
	covered, _ := other.History.covers(p.Saw)
	return covered
}

// ProvesOld reports whether other must stop being its node. A process that other
// never ran is proof only on the word of a peer that other trusts. Otherwise the
// nodes of a copied cluster would each prove the originals old.
func (p Party) ProvesOld(other Party) bool {
	covered, own := other.History.covers(p.Saw)
	return !covered && (own || other.Trusts(p))
}

// NextHighWater returns what a peer remembers of a node, given what it remembered and the
// node's latest header. Only a process that has written is remembered, so a copy that
// merely asks to be proved does not displace its original.
func NextHighWater(last ranges.HighWater, h *Header) ranges.HighWater {
	if h.Synced > max(last.Position, h.Started) {
		return ranges.HighWater{Process: h.Process, Position: h.Synced}
	}
	return last
}

// Encode appends p to buf.
func (p Party) Encode(buf []byte) []byte {
	var voting uint8
	if p.Voting {
		voting = 1
	}
	buf = wire.Append(buf, voting)
	buf = wire.Append(wire.Append(wire.Append(buf, p.Saw.Process), p.Saw.Position), len(p.History))
	for _, s := range p.History {
		buf = wire.Append(wire.Append(buf, s.Process), s.Position)
	}
	return buf
}

// Decode is the inverse of Encode.
func (p *Party) Decode(r *wire.Reader) error {
	var voting uint8
	wire.Read(r, &voting)
	p.Voting = voting != 0
	wire.Read(r, &p.Saw.Process)
	wire.Read(r, &p.Saw.Position)
	p.History = make(History, r.Count())
	for i := range p.History {
		wire.Read(r, &p.History[i].Process)
		wire.Read(r, &p.History[i].Position)
	}
	return r.Err()
}
