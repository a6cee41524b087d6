package model

// Rule is a set of safety rules.
type Rule uint32

const (
	// Margin stops a holder counting a peer early, before the peer's promise ends.
	Margin Rule = 1 << iota
	// WallClock and MonotonicClock each end what the holder times.
	WallClock
	MonotonicClock

	// OwnTermFirst has a new leader apply an entry of its term before it judges the lease.
	OwnTermFirst
	// ExactSwap refuses an acquisition that has missed a change to the lease.
	ExactSwap
	// DataFirst has a new holder wait until its engine has every earlier write.
	DataFirst

	// EndWithTerm ends a tenure when the holder sees a later term.
	EndWithTerm
	// EndWithProcess ends it when the holder restarts.
	EndWithProcess
	// StopBeforeResigning ends it before the holder says that it has resigned.
	StopBeforeResigning
	// ForgetWord keeps a holder's word about one lease from freeing its next.
	ForgetWord
	// StopBeforeRelease ends it when a release is proposed.
	StopBeforeRelease
	// AcquireAfterAbort has a holder whose move failed acquire a new lease.
	AcquireAfterAbort
	// StopRightHalf gives up the right half when a split is proposed.
	StopRightHalf

	// CountFromSend times a promise from when its heartbeat was sent.
	CountFromSend
	// SameFrame takes a heartbeat's two times from the same one of its halves.
	SameFrame
	// CountOnceApplied counts a streak only once an entry has applied, and
	// ProposeAfterLearning only if that was proposed after learning of the streak.
	CountOnceApplied
	ProposeAfterLearning
	// LapseEndsStreak starts a new streak whenever a voter answers without naming the range.
	LapseEndsStreak
	// StreakNamesProcess tells apart the streaks of a peer's processes.
	StreakNamesProcess
	// SupportAfterStart has a node support everyone for a period after it starts.
	SupportAfterStart
	// AskOnceStanding puts no question before the rival has stood, as a pre-vote would.
	AskOnceStanding
	// AnswerInItsTerm forgets the answers of a campaign that has failed.
	AnswerInItsTerm
	// NameLaterPromises has a voter that was asked name the range in the rest of its streak.
	NameLaterPromises
	// WaitForEarlierPromises makes its answer due only when those without the name have run out.
	WaitForEarlierPromises
	// ForgetBeforeReceipt has the holder stop counting a voter before it gives a receipt.
	ForgetBeforeReceipt
	// HolderNeverDenies keeps the holder, which counts itself, out of the answers.
	HolderNeverDenies
	// MajorityOfStreaks and MajorityOfAnswers accept nothing less.
	MajorityOfStreaks
	MajorityOfAnswers

	// StreaksOfEachHalf and AnswersOfEachHalf need both halves of a joint configuration.
	StreaksOfEachHalf
	AnswersOfEachHalf
	// OneStepAtATime applies one step of a membership change before proposing the next.
	OneStepAtATime

	allRules Rule = 1<<iota - 1
)

func (m *Model) keeps(rules Rule) bool { return m.Without&rules == 0 }
