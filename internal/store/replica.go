package store

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// localReplica joins one range's Raft group to its state machine. The loop owns
// all of it but the door and writes.
type localReplica struct {
	door   door
	writes writes

	store  *Store
	self   ranges.ReplicaID
	group  *consensus.Group
	closed bool
	// stranger is the last replica to write that the descriptor does not list yet.
	// It may be the leader that has to tell us of itself.
	stranger ranges.Replica

	// state is ahead of the engine by the tasks up to ticket, and by the shelf.
	state  replica.State
	ticket ticket
	// shelf has the writes that are put off, and is nil while the replica leads.
	shelf *shelf
	// saved is the last entry that the applier has been told of, and durable the
	// last that the engine has flushed.
	saved, durable uint64
	// savedIn is the applier's latest commit to save its progress.
	savedIn uint64
	// written counts the bytes of the writes that this process has applied.
	written uint64

	// leaseSeen is when this process appended the lease's latest entry, or opened
	// the replica.
	leaseSeen clock.Mono
	// yielded means that the lease's holder has shown that it left the lease's term.
	yielded bool
	// since is when the leader or the term last changed.
	since clock.Mono
	// tenure is nil unless the replica leads.
	tenure    *tenure
	proposals []proposal
	transfer  transfer
	parked    []request
	// parkedUnder is the descriptor by which the first of them was routed.
	parkedUnder *ranges.Descriptor
	// waiting means that it is in admission.waiting.
	waiting bool

	departure departure
	takeover  takeover
	proving   proving
	holdup    holdup
	keeping   keeping
	upkeep    upkeep
	gap       gap
	history   history
	// cause explains the next change of lease, if this node is behind it.
	cause string
}

// member returns the replica with the given ID, or the zero Replica.
func (r *localReplica) member(id ranges.ReplicaID) ranges.Replica {
	member, ok := r.state.Desc.Replica(id)
	if !ok && id == r.stranger.ID {
		return r.stranger
	}
	return member
}

func (r *localReplica) leader() ranges.Replica { return r.member(r.group.Standing().Leader) }

// Send implements consensus.Owner.
func (r *localReplica) Send(m *consensus.Message) bool {
	if m.Backs() {
		r.holdBack()
	}
	r.askWithVote(m)
	m.RecoveryEpoch, m.Overrides = r.state.Desc.RecoveryEpoch(), replica.Position{}
	if p := &r.proving; m.Kind == consensus.Append && (p.awaitsEpoch || r.state.Applied.Index < p.inheritedEpoch) {
		m.Overrides = p.beforeOverride
	}
	link := r.store.links.find(r.member(m.To).Node)
	if link == nil {
		return false
	}
	if m.Kind == consensus.Append && m.Haste == consensus.Soon && r.tenure != nil {
		m.Haste = r.tenure.followers.quorum.haste(m.To, link.trip())
	}
	return link.enqueue(m, r.state.Desc.System())
}

// notify sends a notice to another replica.
func (r *localReplica) notify(to ranges.ReplicaID, kind consensus.Kind) {
	r.Send(&consensus.Message{Range: r.state.Desc.ID, Kind: kind, From: r.self, To: to, Term: r.group.Standing().Term, Haste: consensus.Urgent})
}

// receive takes a message for this replica from the given node.
func (r *localReplica) receive(m *consensus.Message, from *link) {
	desc, s := r.state.Desc, r.store
	switch sender, known := desc.Replica(m.From); {
	case desc.Removed(m.From):
		if m.AwaitsAnswer() {
			r.tellRemoved(ranges.Replica{ID: m.From, Node: from.node})
		}
		return
	case !known:
		r.stranger = ranges.Replica{ID: m.From, Node: from.node}
	case sender.Node != from.node:
		return
	}
	if r.forked(m) {
		return
	}

	m.Claim = from.claim

	// A holder stops serving before it sends anything from a later term, so any
	// such message is its word that the lease is free.
	if held := r.state.Lease; m.From == held.Holder.Replica && m.LeftTermsBelow() > held.Term && !r.yielded && r.speaksForHolder(from.Latest.Process) {
		r.yielded = true
		r.poke()
	}
	if m.Kind == consensus.PreVoteReply {
		r.noteReply(m.From)
	}
	r.receiveTakeover(m)
	switch {
	case (m.Kind == consensus.Append || m.Kind == consensus.Ping) && m.Term == r.group.Standing().Term &&
		keeper.Shuns(r.keeping.restraint, from.Quiet(s.now.Mono), s.now.Mono):
	case m.Kind == consensus.Absent:
		r.noteAbsent(m.From)
	case m.Kind == consensus.TakeOver && (!r.hearsQuorum() || r.damaged()):
		// Its campaign would depose the holder to no purpose. The holder will call the move off.
	case m.Kind == consensus.PreVote && !keeper.MayDepose(r.facts(), m.From, s.schedule.nodes, s.now.Mono):
		r.doubtLeader()
		// A ping ends the campaign, so a leader that cannot serve must not send one.
		if r.door.grant.Load().valid(s.now) {
			r.group.Ping(m.From) // The candidate has only lost track of its leader.
		}
	default:
		led := r.leadsOn()
		unopposed := led && !r.group.CanWin(m)
		outrun, restraint, heldBackAt := r.group.Outruns(m), r.keeping.restraint, r.keeping.heldBackAt
		if err := r.group.Receive(m); err != nil {
			s.fail(fmt.Errorf("%w: %w", ErrOldDisk, err))
		}
		if unopposed && r.group.Standing().Leader == 0 {
			r.reclaim()
		} else if outrun {
			// That candidate may well lose, so this replica need not hold back for a whole election.
			r.keeping.restraint = max(restraint, s.now.Mono.Add(keeper.VoteTime))
			r.keeping.heldBackAt = heldBackAt // Nor for its syncs, if disks are slow.
			// If it does, no log is longer than that of the leader that it deposed.
			r.keeping.reclaiming = r.keeping.reclaiming || led && r.tenure == nil
		}
		if r.group.WillBack(m) {
			r.holdBack() // Or its own turn could come before its answer has left, and split the vote.
		}
		if r.tenure != nil && r.state.Applied.Term < r.group.Standing().Term {
			r.hastenSnapshot(m.From)
		}
	}
}

// LeaderChanged implements consensus.Owner.
func (r *localReplica) LeaderChanged(was consensus.Standing) {
	if r.leadsOn() {
		// A leader that is deposed learns its writes' fate only once it has been caught up, which
		// waits behind the successor's other work. A retry there is answered sooner.
		r.releaseWaiters()
	}
	r.endTenure()
	r.since = r.store.now.Mono
	r.door.leader.Store(uint32(r.leader().Node))
	switch standing := r.group.Standing(); {
	case standing.Leader != 0:
		r.keeping.campaigns, r.keeping.reclaiming = 0, false
	case standing.Term > was.Term:
		r.holdBack() // An election is under way.
	}
	if r.group.Leading() {
		r.unshelve()
		r.tenure = new(tenure)
		r.watchFollowers()
	}
	r.restartProving()
	r.poke()
}

// Apply implements consensus.Owner. It settles the entry's fate at once, and
// leaves whatever needs the disk to the applier.
func (r *localReplica) Apply(e consensus.Entry) {
	command, err := replica.DecodeCommand(e.Data)
	if err != nil {
		panic(fmt.Sprintf("range %d: entry %d: %v", r.state.Desc.ID, e.Index, err))
	}
	before := r.state
	outcome := r.state.Apply(e.Position, &command)
	r.pinAtMark(&before)
	mine, proposed := r.takeProposal(e.Position)

	if command.Kind == replica.Acquire && outcome.Refused != nil {
		r.checkSuccession(command.Seen, before.Lease)
	}
	if outcome.Prolonged {
		r.leaseSeen = max(r.leaseSeen, e.Appended)
	}
	if before.Format1 && !r.state.Format1 {
		r.enqueue(task{}) // Reads report the saved revision, which must not be older than any that was reported.
	}
	if command.Kind == replica.Prove {
		r.applyNames(&e, command.Names)
	}
	if outcome.Refused == nil {
		switch command.Kind {
		case replica.Write:
			r.applyWrite(command.Data, &mine, &before)
			if command.Loss != nil {
				r.lossChanged()
			}
		case replica.Request:
			r.enqueue(task{request: command.Data})
		case replica.Acquire, replica.Release:
			r.leaseChanged()
		case replica.Split:
			r.applySplit(outcome.Right)
		case replica.Reconfigure:
			r.applyMembership(before.Desc)
		case replica.Outbid:
			r.saveDescriptor()
		case replica.NewEpoch:
			r.applyEpoch()
		case replica.Nothing, replica.Renew, replica.Resize, replica.Prove:
		}
	}
	if t := r.tenure; t != nil && e.Term == r.group.Standing().Term {
		if t.phase == keeper.Elected {
			t.phase = keeper.Vacant
			r.poke()
		}
		if proposed {
			r.advanceTenure(&command, outcome, &mine)
		}
	}
	mine.finish(r, outcome.Refused)
	r.takePins()
}

// applyWrite takes over answering mine, which is zero unless the write was proposed here.
func (r *localReplica) applyWrite(effects state.Effects, mine *proposal, before *replica.State) {
	r.written += uint64(len(effects))
	if mine.write == nil {
		r.door.requests.Add(1) // So that a follower knows which ranges are busy.
	}
	if mine.stopwatch != nil {
		mine.stopwatch.committed = r.store.now.Mono
	}
	t := task{effects: effects, proposed: mine.write, respond: mine.respond}
	mine.respond = nil
	if r.mayShelve(&t) {
		r.shelve(t, before)
	} else {
		r.enqueue(t)
	}
}

// enqueue has the applier do t and save the replica's progress, in one commit.
func (r *localReplica) enqueue(t task) {
	r.unshelve()
	t.state = r.state
	r.submit(&t)
}

// submit is enqueue for a task that has its state, and follows all before it.
func (r *localReplica) submit(t *task) {
	t.replica, r.saved = r, t.state.Applied.Index
	r.ticket = r.store.applier.add(*t)
}

func (r *localReplica) applyMembership(before *ranges.Descriptor) {
	s, desc := r.store, r.state.Desc
	if desc.Removed(r.self) {
		r.state.Desc = before
		if r.tenure != nil {
			r.resign() // Its node stays healthy, so its followers would go on waiting for it.
		}
		s.retire(r)
		s.bury(desc)
		return
	}
	r.group.SetMembership(desc)
	s.share(desc, +1)
	s.share(before, -1)
	r.saveDescriptor()
	if r.tenure == nil {
		return
	}
	r.tenure.followers.quorum = quorum{} // Those that it counted on may no longer make a majority.
	if before.Joint() {
		r.noteDeparture(before)
	}
	for _, gone := range before.Replicas {
		if desc.Removed(gone.ID) {
			r.tellRemoved(gone)
		}
	}
	if added, ok := desc.Replica(before.NextReplica); ok {
		s.wantSnapshot(r, added.ID)
	}
}

func (r *localReplica) saveDescriptor() {
	desc := r.state.Desc
	r.enqueue(task{run: func(w *state.Writer) { w.SaveDescriptor(desc) }})
	r.descriptorChanged()
}

func (r *localReplica) descriptorChanged() {
	r.store.index.update(r)
	r.poke()
	if r.tenure != nil {
		r.store.index.publish()
		signal(r.store.board.changed)
	}
}
