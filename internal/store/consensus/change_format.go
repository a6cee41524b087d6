package consensus

import (
	"google.golang.org/protobuf/encoding/protowire"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// An entry that changes the membership holds the protocol buffer that etcd's Raft library calls ConfChangeV2, with
// the owner's command as its context. We read only the command. A peer of release 0.4 also reads the steps.
const (
	transitionField, stepField, commandField protowire.Number = 1, 2, 3
	stepKindField, stepReplicaField          protowire.Number = 1, 2

	// A change that enters a joint configuration is explicit, since leaving it is a step that only a holder may take.
	plainTransition, explicitTransition = 0, 2

	addVoter, removeReplica, addLearner = 0, 1, 3
)

// encodeChange returns the data of an entry whose command takes a range from old to next.
func encodeChange(old, next *ranges.Descriptor, command []byte) []byte {
	number := func(buf []byte, field protowire.Number, value uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(buf, field, protowire.VarintType), value)
	}
	bytes := func(buf []byte, field protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(buf, field, protowire.BytesType), value)
	}
	buf := number(nil, transitionField, plainTransition)
	if next.Joint() {
		buf = number(nil, transitionField, explicitTransition)
	}
	step := func(kind uint64, r ranges.Replica) {
		buf = bytes(buf, stepField, number(number(nil, stepKindField, kind), stepReplicaField, uint64(r.ID)))
	}
	for _, r := range next.Replicas {
		switch {
		case r.Role == api.Role_ROLE_INCOMING:
			step(addVoter, r)
		case r.Role == api.Role_ROLE_OUTGOING:
			step(removeReplica, r)
		case r.ID >= old.NextReplica:
			step(addLearner, r)
		}
	}
	for _, r := range old.Replicas {
		// A change with no steps leaves a joint configuration.
		if next.Removed(r.ID) && !old.Joint() {
			step(removeReplica, r)
		}
	}
	return bytes(buf, commandField, command)
}

// command returns the owner's data in e.
func command(e *raftlog.Entry) (data []byte, err error) {
	if !e.Conf {
		return e.Data, nil
	}
	for rest := e.Data; len(rest) > 0; {
		field, kind, size := protowire.ConsumeField(rest)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if field == commandField && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(rest)
			data, _ = protowire.ConsumeBytes(rest[tag:])
		}
		rest = rest[size:]
	}
	return data, nil
}
