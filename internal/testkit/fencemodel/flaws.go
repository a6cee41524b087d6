// Package fencemodel is a randomised model of one range: Raft, promises, fenced commits, dated answers,
// and moves during which the holder goes on serving.
//
// It has five voters and a spare, with real logs and messages that are delayed, lost and reordered.
// Nodes pause, restart, and reboot from an old disk, and one voter is replaced through a joint configuration.
// It checks that no two nodes serve at once, that committed logs agree, and that no read misses a write that has been seen.
//
// It leaves out what the other models cover. Clocks run at one rate and never freeze. A voter
// remembers whom it was asked about, where the store ends a streak. An old disk keeps its term and vote.
// A split only takes one key away. There are no snapshots, transactions or recovery epochs.
package fencemodel

// Flaw weakens one rule. The zero value is the store's design.
type Flaw string

const (
	// The fence.
	AnswersHeld      Flaw = "a leader commits early, and holds back only its answers"
	NotInherited     Flaw = "a leader commits an earlier leader's early acquisition at once"
	OverAcquisition  Flaw = "an early acquisition replaces one that has not applied"
	NoCommitIndex    Flaw = "entries may travel without their leader's commit index"
	NamesBehindFence Flaw = "names are logged behind the fence"
	TwoAnswers       Flaw = "two answers lift the fence"

	// Dated answers.
	OlderHeartbeat  Flaw = "an answer is dated from an older heartbeat"
	OnlyLastPromise Flaw = "a dated answer forgets a longer, earlier promise"
	DatedAfterStart Flaw = "a voter that has just started dates its answer"

	// Moves.
	HandoverIsFree  Flaw = "the target of a move does not wait for the holder's word"
	ServesAfterWord Flaw = "the holder gives its word and serves on"
)
