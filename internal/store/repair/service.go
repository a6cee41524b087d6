package repair

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/prefetch"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// Service finds and mends damage in a node's stored data, and sends snapshots. The loop owns it,
// apart from Compare, Delay, Measure and ReportDamage.
type Service struct {
	loop      *loop.Loop
	peers     *peer.Set
	applier   *apply.Applier
	replicas  *replicas.Set
	lifecycle *lifecycle.Service

	snapshots snapshots
	delay     delayGauge
	backfill  backfill
	losses    lossWatch
	Borrowers Borrowers

	// damaged lists the local replicas that wait to be refilled, and some that are closed.
	damaged []*Upkeep
	// unnoted counts the reports of untrusted data that the engine has yet to take in.
	// Until it has, it would give that data to a salvage.
	unnoted int
	// These are under way.
	pins []*Pin
	sums []*summing
	// sumBytes is what paced checksums may still read in this tick.
	sumBytes             int
	comparisons          []*comparison
	salvages, pieceReads int
	// pieceRequests counts those ever made.
	pieceRequests uint64

	// holding lists the replicas that hold their logs for a snapshot.
	holding []*Upkeep

	sizes   stats.Sizes
	sizedAt clock.Mono
}

// New takes the parts of the store that it is built on.
func New(l *loop.Loop, peers *peer.Set, applier *apply.Applier, set *replicas.Set, life *lifecycle.Service) *Service {
	return &Service{loop: l, peers: peers, applier: applier, replicas: set, lifecycle: life}
}

// Upkeep is a replica, with what is known about its stored data.
type Upkeep struct {
	*replicas.Replica
	service *Service

	backfill backfillPlace
	// damage is nil unless the replica waits to be refilled.
	damage *damage
	// awaited has the pins at entries that it has yet to apply.
	awaited []*Pin
	holds   holds
}

// NewUpkeep starts to look after a replica that is being opened.
func (s *Service) NewUpkeep(r *replicas.Replica) replicas.Upkeep {
	return &Upkeep{Replica: r, service: s}
}

// Of returns what NewUpkeep made for r, or nil if r is nil.
func Of(r *replicas.Replica) *Upkeep {
	if r == nil {
		return nil
	}
	return r.Upkeep.(*Upkeep)
}

// Prefetch implements replicas.Upkeep.
func (r *Upkeep) Prefetch() { prefetch.Value(r) }

// Close follows the replica's closing.
func (r *Upkeep) Close() {
	if r.Damaged() && r.damage.salvage != nil {
		r.damage.salvage.fail(errUnpinned)
	}
	r.failPins()
}

// TendRepairs runs on each tick.
func (s *Service) TendRepairs() {
	s.gaugeDelay()
	s.tendHolds()
	s.replicas.CheckFollowers()
	s.tendDamaged()
	s.paceSums()
	s.tendBackfill()
	s.sumSizes()
	for _, c := range slices.Clone(s.comparisons) {
		c.advance()
	}
}

// Abandon follows the stopping of the store. The engine cannot be closed with pins open.
func (s *Service) Abandon() {
	for len(s.comparisons) > 0 {
		s.comparisons[0].end(loop.ErrStopped)
	}
	for len(s.pins) > 0 {
		s.pins[0].release()
	}
}

// HearOutOfBand takes a message about stored data. to is the replica that it is for, or nil if that is not on this node.
func (s *Service) HearOutOfBand(about peer.Topic, a *peer.OutOfBand, to *replicas.Replica) {
	switch r := Of(to); {
	case about == peer.AskSumTopic:
		s.hearAskSum(r, a)
	case about == peer.AskPieceTopic:
		s.hearAskPiece(r, a)
	case r == nil:
	case about == peer.SumTopic:
		r.hearSum(a)
	case about == peer.PieceTopic:
		r.hearPiece(a)
	case r.State.Desc.Removed(a.From()):
		// It may have been removed since it was asked, so only its answers count.
	case about == peer.DamagedTopic:
		r.hearDamaged(a.From())
	case about == peer.AskLoanTopic:
		r.hearAskLoan(a)
	case about == peer.LoanTopic:
		s.Borrowers.hearLoan(r, a)
	case about == peer.HoldTopic:
		r.hearHold(a)
	case about == peer.AgreedTopic:
		r.noteAgreed(a.Index)
	case about == peer.OddTopic:
		r.condemn(a.Index)
	default:
		s.loop.Counters.BadFrames++
	}
}

// Start runs once, when every stored replica has been opened.
func (s *Service) Start() {
	for _, e := range s.replicas.All() {
		Of(e.Replica).queueBackfill()
	}
	s.noteLosses()
}

// Describe fills in what status says of damage, sizes and snapshots.
func (s *Service) Describe(status *stats.Status) {
	status.Damaged, status.Stranded = s.countDamage()
	status.Sizes, status.SnapshotsQueued = s.sizes, len(s.snapshots.wanted)
}
