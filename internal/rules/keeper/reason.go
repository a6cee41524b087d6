package keeper

// Reason says why the keeper did or did not act, in words for an operator.
type Reason string

const (
	// A holder's reasons.
	AtHome        Reason = "holding the lease where it belongs"
	Renewing      Reason = "renewing the lease"
	NoFitTarget   Reason = "no replica in a better region is on a fit node"
	NoRoom        Reason = "a node in a better region is away, and the others there have no room"
	TargetLagging Reason = "the replica that should hold the lease is still catching up"
	LastResort    Reason = "no other replica can take the lease"
	GoingHome     Reason = "sending the lease to a preferred region"
	Leaving       Reason = "giving the lease away: the node is draining, full, clogged or off time, or the replica is being removed"
	Balancing     Reason = "balancing leases"
	Shedding      Reason = "giving the lease away: the node is slower than its peers"
	Ordered       Reason = "moving the lease on command"

	// A leader's, while it has no lease.
	Committing  Reason = "waiting for an entry to commit"
	Damaged     Reason = "no sound replica can lead, and this one is being repaired from parts of the others"
	WaitingOut  Reason = "waiting until a majority no longer vouches for the last holder"
	HandingOver Reason = "handing the lease over"
	MoveFailed  Reason = "the target did not take over in time"

	// A follower's.
	Following     Reason = "following the holder"
	Learning      Reason = "catching up as a learner"
	CatchingUp    Reason = "catching up on the log"
	NoLeader      Reason = "no leader is known"
	LeaderSilent  Reason = "the leader's node is silent"
	AwaitingProof Reason = "some replicas are silent, and too many of the others have rebooted and may have lost writes: see `leasekeeper status`"
	SealInDoubt   Reason = "the range was being merged, which a confirmation cannot settle: bring its silent nodes back, or run `leasekeeper recover`"

	// Anyone's.
	DiskStalled Reason = "this node's disk makes no progress"
	NoMajority  Reason = "a majority of the replicas cannot be heard"
	Stuck       Reason = "the lease lapsed under a leader that looks healthy"
)
