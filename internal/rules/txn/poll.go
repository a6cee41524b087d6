package txn

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// heard is a set of the answers that one part has given.
type heard uint8

const (
	heardPrepared  = heard(1) << Prepared
	heardFenced    = heard(1) << Fenced
	heardCommitted = heard(1) << Committed
	heardRefused   = heard(1) << Refused
	heardLost      = heard(1) << Lost
	// heardConfirmed is Committed as the answer to a fence. An earlier Committed may have come
	// from replicas that a recovery has since lost, and which another driver will never hear.
	heardConfirmed = heardLost << 1

	heardFinished = heardCommitted | heardRefused | heardLost
	// heardStopped are the answers after which no ordinary commit can run the part.
	heardStopped = heardFenced | heardRefused | heardLost
)

// Poll gathers the answers that one driver has had about one transaction, and says what
// it may send next. Any number of drivers may poll at once, and they never disagree.
type Poll struct {
	parts []heard
	// some is every answer that any part has given.
	some heard
	time clock.Timestamp
	day  int64
}

// NewPoll starts a poll of the given number of parts.
func NewPoll(parts int) Poll { return Poll{parts: make([]heard, parts)} }

// Hear takes a part's answer to a step.
func (p *Poll) Hear(part int, asked api.Verb, vote *api.Vote) {
	answer := heard(1) << vote.Standing
	if asked == api.Verb_VERB_FENCE && vote.Standing == Committed {
		answer |= heardConfirmed
	}
	switch {
	case p.some&heardConfirmed != 0:
	case answer&heardConfirmed != 0:
		// A recovery may have replaced another part's vote by one with another time and day.
		p.time, p.day = clock.Timestamp(vote.Time), vote.Day
	default:
		p.time = max(p.time, clock.Timestamp(vote.Time))
		p.day = max(p.day, vote.Day)
	}
	p.parts[part] |= answer
	p.some |= answer
}

// CommitTime returns the time of the latest prepare, which is known once the verdict is to commit.
func (p *Poll) CommitTime() clock.Timestamp { return p.time }

// CommitDay returns the day that all the legs of a transfer share, which is known when CommitTime is.
func (p *Poll) CommitDay() int64 { return p.day }

func (p *Poll) all(oneOf heard) bool {
	for _, answers := range p.parts {
		if answers&oneOf == 0 {
			return false
		}
	}
	return true
}

// Verdict returns the step that the answers so far call for. That is an inquiry while votes are missing.
func (p *Poll) Verdict() api.Verb {
	switch doubtful := p.some&(heardLost|heardFenced) != 0; {
	case p.all(heardFinished):
		return api.Verb_VERB_FORGET
	case p.some&heardConfirmed != 0:
		return api.Verb_VERB_SETTLE_COMMIT
	case doubtful && p.all(heardStopped):
		return api.Verb_VERB_SETTLE_ABORT
	case doubtful:
		// The votes no longer show the outcome. Once no part can move, what the parts have done does.
		return api.Verb_VERB_FENCE
	case p.some&heardRefused != 0:
		return api.Verb_VERB_ABORT
	case p.some&heardCommitted != 0 || p.all(heardPrepared):
		return api.Verb_VERB_COMMIT
	}
	return api.Verb_VERB_INQUIRE
}

// Needs reports whether a verdict is to be sent to the given part.
func (p *Poll) Needs(part int, verdict api.Verb) bool {
	switch answers := p.parts[part]; verdict {
	case api.Verb_VERB_INQUIRE:
		return answers == 0
	case api.Verb_VERB_FENCE:
		return answers&(heardStopped|heardConfirmed) == 0
	case api.Verb_VERB_FORGET:
		return answers&heardCommitted != 0
	default:
		return answers&heardFinished == 0
	}
}

// Untouched reports whether every part has answered, and only ever with Lost.
func (p *Poll) Untouched() bool { return p.some == heardLost && p.all(heardLost) }
