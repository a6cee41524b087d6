package raft

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/planted"
)

// plantedBugs breaks each rule in turn. This package's tests must catch all that could cost a right answer.
// The tests of package consensus may be the ones to catch a bug that only costs time.
var plantedBugs = []struct {
	name, file, sound, broken string
	costsTime                 bool
}{
	{"a stale message is heeded", "node.go", "case m.Term < n.hard.Term:", "case m.Term+1 < n.hard.Term:", false},
	{"a stale leader is not told", "node.go", "case Append, Ping:\n\t\tn.reply", "case TakeOver:\n\t\tn.reply", false},
	{"a stale pre-candidate is not told", "node.go", "case PreVote:\n\t\tn.reply", "case TakeOver:\n\t\tn.reply", false},
	{"a pre-vote raises the term", "node.go", "return m.Kind != PreVote && (", "return (", false},
	{"a pre-vote's grant raises the term", "node.go", "m.Kind != PreVoteReply && m.Kind != VoteReply)", "m.Kind != VoteReply)", false},
	{"a vote outlasts its term", "node.go", "n.hard.Term, n.hard.Vote, n.pinger = term, 0, 0", "n.hard.Term, n.pinger = term, 0", false},
	{"a vote is not logged", "node.go", " || saved.Vote != n.hard.Vote {", " {", false},
	{"a vote outlasts a snapshot's term", "node.go", "hard = raftlog.HardState{Term: applied.Term}", "hard.Term = applied.Term", false},
	{"a reply does not wait for the disk", "node.go", "n.host.Hold(answer)", "n.host.Send(answer)", false},
	{"an entry applies before it is synced", "node.go", " || !n.log.Synced(n.applied+1)", "", false},
	{"a longer log beats a later term", "node.go", "a.Term > b.Term || a.Term == b.Term && a.Index > b.Index", "a.Index > b.Index", false},
	{"a shorter log of the same term will do", "node.go", "a.Term == b.Term && a.Index > b.Index", "false", false},
	{"an heir stands without the last entry", "node.go", "m.Index != 0 && n.Position(m.Index).Term != m.Term", "false", false},

	{"a vote is repeated", "election.go", "if n.hard.Vote != 0 {", "if n.hard.Vote != 0 && n.hard.Vote != m.From {", false},
	{"a vote is not remembered", "election.go", "n.hard.Vote = m.From\n", "", false},
	{"a candidate keeps its vote free", "election.go", "n.hard.Vote = n.self\n", "", false},
	{"a follower votes against its leader", "election.go", "n.hard.Vote == 0 && n.leader == 0", "n.hard.Vote == 0", false},
	{"a request for votes does not wait for the disk", "election.go", "n.host.Hold(n.request(Vote", "n.host.Send(n.request(Vote", false},
	{"a learner campaigns", "election.go", "self != nil && self.votes()", "self != nil", false},
	{"a campaign ignores a committed change", "election.go", "; e.Conf {", "; e.Conf && false {", false},
	{"a pre-candidate takes over", "election.go", "n.role == Follower && n.eligible()", "n.role != Leader && n.eligible()", false},
	{"ballots outlast their campaign", "election.go", "n.members[i].ballot = ballot{}", "n.members[i].refused = false", false},
	{"an old pre-vote counts", "election.go", "n.role == PreCandidate && m.Term == n.hard.Term+1", "n.role == PreCandidate && !m.Reject", false},
	{"a pre-vote counts as a vote", "election.go", "standing := m.Kind == VoteReply &&", "standing :=", false},
	{"an unproved vote counts", "election.go", "voter.weight = n.host.Weigh(voter.id, claim)", "voter.weight = proof.Proved", false},
	{"a candidate that has lost goes on", "election.go", "return !voter.refused }", "return true }", false},

	{"an append fits any term", "follower.go", " || n.Position(m.Index).Term != m.LogTerm:", ":", false},
	{"an append goes back past the commit", "follower.go", "case m.Index < n.hard.Commit:", "case false:", false},
	{"a partial append commits what follows it", "follower.go", "min(m.Commit, agreed)", "min(m.Commit, max(agreed, n.last.Index))", false},
	{"a partial append acknowledges what follows it", "follower.go", "Term: m.Term, Index: agreed}", "Term: m.Term, Index: n.last.Index}", false},
	{"a late append cuts the log", "follower.go", "n.Position(fresh[0].Index).Term == fresh[0].Term", "false", false},
	{"a conflicting entry is kept", "follower.go", "n.Position(fresh[0].Index).Term == fresh[0].Term", "true", false},
	{"a ping lowers the commit", "follower.go", "max(n.hard.Commit, m.Commit), m.From", "m.Commit, m.From", false},
	{"word of a commit fits any term", "follower.go", " || n.Position(at.Index) != at", "", false},
	{"a refusal hints at a later term", "follower.go", "for at.Term > term {", "for false {", false},
	{"entries are logged without the commit", "node.go", "n.log.Append(n.hard, entries)", "n.log.Append(raftlog.HardState{Term: n.hard.Term, Vote: n.hard.Vote}, entries)", false},

	{"an earlier term's entry commits by itself", "commit.go", " && index >= n.first", "", false},
	{"an unproved acknowledgement counts", "commit.go", "index = harmless //", "_ = harmless //", false},
	{"a held acknowledgement counts without a quorum", "commit.go", "index = min(index, agreed)", "_ = agreed", false},
	{"an incarnation inherits an acknowledgement", "commit.go", "heldAck{index, claim}, true", "heldAck{max(index, m.held.index), claim}, true", false},
	{"the old voters are not needed", "members.go", "before > 0 && after > 0", "after > 0", false},
	{"the new voters are not needed", "members.go", "before > 0 && after > 0", "before > 0", false},
	{"half is a majority", "members.go", "before > 0 && after > 0", "before >= 0 && after >= 0", false},
	{"a learner counts", "members.go", "m.before, m.after = r.Votes() && r.Role != api.Role_ROLE_INCOMING, r.Votes() &&", "m.before, m.after = r.Role != api.Role_ROLE_INCOMING,", false},
	{"a removed leader leads on", "members.go", "n.role == Leader && (!member || !self.Votes())", "member && self.ID == 0", false},
	{"a smaller quorum commits nothing", "members.go", "n.commitAgreed()\n", "", false},
	{"two changes overlap", "leader.go", "n.lastChange = n.last.Index + 1\n", "", false},
	{"a new leader forgets inherited changes", "leader.go", ", lastChange: n.last.Index}", "}", false},
	{"matches outlast a term", "leader.go", "progress{next: n.first, mode: opening}", "progress{match: min(n.members[i].match, n.first), next: n.first, mode: opening}", false},
	{"a sole voter steps down", "leader.go", "return m.id == n.self })", "return false })", false},
	{"a withheld entry is sent", "leader.go", "return n.withheld.from - 1", "return n.last.Index", false},
	{"one sync frees later withheld entries", "leader.go", "w.from > w.through {", "true {", false},
	{"an heir that is behind is called", "leader.go", "case m.match == n.last.Index:", "case m.match > 0:", false},
	{"a refusal counts as an acknowledgement", "replication.go", "case m.Reject:", "case false:", false},
	{"a ping commits past the match", "replication.go", "Commit: min(m.match, n.hard.Commit)", "Commit: n.hard.Commit", false},
	{"a lost probe is never repeated", "replication.go", "\tm.probed = false\n\tif m.match", "\tif m.match", false},
	{"a lost opening is never repeated", "replication.go", "m.probe(n.first)\n", "", false},
	{"a commit is never announced", "commit.go", "n.members[i].owedNotice = true", "_ = i", false},

	{"the window is endless", "replication.go", "return p.inFlight < window", "return true", true},
	{"the window never opens", "replication.go", "m.inFlight -= uint32(bytes + entries*EntryOverhead)", "_, _ = bytes, entries", true},
	{"a refusal's commit index is ignored", "replication.go", "at.Index = min(at.Index, refusal.Commit)", "_ = at", true},
	{"a dropped append is forgotten", "replication.go", "m.skipped = true", "", true},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			args := []string{".", "-skip=Planted"}
			if bug.costsTime {
				args = []string{"../consensus"}
			}
			planted.Bug{File: bug.file, Sound: bug.sound, Broken: bug.broken}.Check(t, args...)
		})
	}
}
