package raft

import (
	"io"
	"log"
	"math"
	"slices"

	etcd "go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// library is etcd's Raft, set up and guarded as release 0.4 has it. It is either a replica of its own, or the oracle of one of ours.
type library struct {
	node    *etcd.RawNode
	storage memory
	self    ranges.ReplicaID
	// write, if set, is given each change to the log.
	write func(raftlog.HardState, []raftlog.Entry)
	// prompt has the messages that may leave at once, and held those that must wait for the disk.
	prompt, held []Message
}

type memory struct{ *etcd.MemoryStorage }

func (memory) Snapshot() (pb.Snapshot, error) {
	return pb.Snapshot{}, etcd.ErrSnapshotTemporarilyUnavailable
}

var libraryTypes = []pb.MessageType{
	Append: pb.MsgApp, AppendReply: pb.MsgAppResp, Ping: pb.MsgHeartbeat, PingReply: pb.MsgHeartbeatResp,
	PreVote: pb.MsgPreVote, PreVoteReply: pb.MsgPreVoteResp, Vote: pb.MsgVote, VoteReply: pb.MsgVoteResp, TakeOver: pb.MsgTimeoutNow,
}

var libraryRoles = map[etcd.StateType]Role{
	etcd.StateFollower: Follower, etcd.StatePreCandidate: PreCandidate, etcd.StateCandidate: Candidate, etcd.StateLeader: Leader,
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func newLibrary(self ranges.ReplicaID, at state, hard raftlog.HardState, base replica.Position, entries []raftlog.Entry) *library {
	l := &library{self: self, storage: memory{etcd.NewMemoryStorage()}}
	var members pb.ConfState
	for _, r := range at.desc.Replicas {
		if !r.Votes() {
			members.Learners = append(members.Learners, uint64(r.ID))
			continue
		}
		if r.Role != api.Role_ROLE_OUTGOING {
			members.Voters = append(members.Voters, uint64(r.ID))
		}
		if at.desc.Joint() && r.Role != api.Role_ROLE_INCOMING {
			members.VotersOutgoing = append(members.VotersOutgoing, uint64(r.ID))
		}
	}
	if hard.Term < at.applied.Term {
		hard = raftlog.HardState{Term: at.applied.Term}
	}
	must(l.storage.ApplySnapshot(pb.Snapshot{Metadata: pb.SnapshotMetadata{ConfState: members, Index: base.Index, Term: base.Term}}))
	must(l.storage.Append(toLibrary(entries)))
	must(l.storage.SetHardState(pb.HardState{Term: hard.Term, Vote: uint64(hard.Vote), Commit: max(hard.Commit, at.applied.Index)}))
	var err error
	l.node, err = etcd.NewRawNode(&etcd.Config{
		ID: uint64(self), Storage: l.storage, Applied: at.applied.Index, HeartbeatTick: 1, ElectionTick: math.MaxInt32,
		PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: MaxMessageBytes, MaxCommittedSizePerReady: math.MaxInt32, MaxInflightMsgs: 1024, MaxInflightBytes: window,
		Logger: &etcd.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	return l
}

func toLibrary(entries []raftlog.Entry) (converted []pb.Entry) {
	for _, e := range entries {
		entry := pb.Entry{Index: e.Index, Term: e.Term, Data: e.Data}
		if e.Conf {
			entry.Type = pb.EntryConfChangeV2
		}
		converted = append(converted, entry)
	}
	return converted
}

func entriesFromLibrary(entries []pb.Entry) (converted []raftlog.Entry) {
	for _, e := range entries {
		converted = append(converted, raftlog.Entry{Index: e.Index, Term: e.Term, Conf: e.Type == pb.EntryConfChangeV2, Data: e.Data})
	}
	return converted
}

func fromLibrary(m *pb.Message) Message {
	return Message{
		Kind: Kind(slices.Index(libraryTypes, m.Type)), Priority: Urgent, Reject: m.Reject, From: ranges.ReplicaID(m.From), To: ranges.ReplicaID(m.To),
		Term: m.Term, Index: m.Index, LogTerm: m.LogTerm, Commit: m.Commit, Hint: m.RejectHint, Entries: entriesFromLibrary(m.Entries),
	}
}

// libraryChange returns the library's form of the step that leads from old to next.
func libraryChange(old, next *ranges.Descriptor, step ranges.Step) (change pb.ConfChangeV2) {
	add := func(kind pb.ConfChangeType, in *ranges.Descriptor, node ranges.NodeID) {
		if r, member := in.On(node); member {
			change.Changes = append(change.Changes, pb.ConfChangeSingle{Type: kind, NodeID: uint64(r.ID)})
		}
	}
	switch step.Kind {
	case ranges.AddLearner:
		add(pb.ConfChangeAddLearnerNode, next, step.Node)
	case ranges.RemoveLearner:
		add(pb.ConfChangeRemoveNode, old, step.Node)
	case ranges.EnterJoint:
		change.Transition = pb.ConfChangeTransitionJointExplicit
		add(pb.ConfChangeAddNode, old, step.Node)
		add(pb.ConfChangeRemoveNode, old, step.Outgoing)
	case ranges.LeaveJoint:
	}
	return change
}

// view is all that our replica and the library must agree on.
type view struct {
	hard   raftlog.HardState
	role   Role
	leader ranges.ReplicaID
	last   replica.Position
}

func (l *library) view() view {
	status := l.node.BasicStatus()
	last, _ := l.storage.LastIndex()
	return view{
		hard: raftlog.HardState{Term: status.Term, Vote: ranges.ReplicaID(status.Vote), Commit: status.Commit},
		role: libraryRoles[status.RaftState], leader: ranges.ReplicaID(status.Lead), last: l.position(last),
	}
}

func (l *library) position(index uint64) replica.Position {
	term, _ := l.storage.Term(index)
	return replica.Position{Index: index, Term: term}
}

// receive drops the messages that release 0.4 keeps from the library.
func (l *library) receive(m *Message) {
	switch v := l.view(); {
	case m.Kind == Vote && m.Term == v.hard.Term && v.hard.Vote != 0:
	case m.Kind == PreVoteReply && m.Reject && m.Term <= v.hard.Term:
	case m.Kind == PreVoteReply && !m.Reject && m.Term != v.hard.Term+1:
	case m.Kind == VoteReply && !m.Reject && m.Term != v.hard.Term:
	case m.Kind == TakeOver && m.Index != 0 && l.position(m.Index).Term != m.Term:
	default:
		l.step(pb.Message{
			Type: libraryTypes[m.Kind], From: uint64(m.From), To: uint64(m.To), Term: m.Term, Reject: m.Reject,
			Index: m.Index, LogTerm: m.LogTerm, Commit: m.Commit, RejectHint: m.Hint, Entries: toLibrary(m.Entries),
		})
	}
}

func (l *library) local(kind pb.MessageType) {
	l.step(pb.Message{Type: kind, From: etcd.LocalAppendThread})
}

// hearsay steps a message that the other replica could have sent.
func (l *library) hearsay(kind pb.MessageType, from ranges.ReplicaID, index, commit uint64) {
	l.step(pb.Message{Type: kind, From: uint64(from), Term: l.view().hard.Term, Index: index, Commit: commit})
}

// step tells the library at once that its entries are stored. The caller decides when they are durable, and when they apply.
func (l *library) step(m pb.Message) {
	_ = l.node.Step(m) // It refuses only the replies of replicas that have left.
	for l.node.HasReady() {
		for _, out := range l.node.Ready().Messages {
			switch out.Type {
			case pb.MsgStorageAppend:
				l.store(&out)
			case pb.MsgStorageApply:
			case pb.MsgVote:
				l.held = append(l.held, fromLibrary(&out))
			default:
				l.prompt = append(l.prompt, fromLibrary(&out))
			}
		}
	}
}

func (l *library) store(m *pb.Message) {
	must(l.storage.Append(m.Entries))
	if l.write != nil {
		l.write(l.view().hard, entriesFromLibrary(m.Entries))
	}
	for _, response := range m.Responses {
		if response.Type == pb.MsgStorageAppendResp {
			must(l.node.Step(response))
		} else {
			l.held = append(l.held, fromLibrary(&response))
		}
	}
}

func (l *library) applied(index uint64) {
	l.step(pb.Message{Type: pb.MsgStorageApplyResp, From: etcd.LocalApplyThread, Entries: []pb.Entry{{Index: index}}})
}
