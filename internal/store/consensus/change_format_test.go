package consensus

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// Release 0.4 gives these entries to etcd's Raft library, and its logs have the library's encoding.
func TestAChangeOfMembershipIsEncodedAsTheLibraryDoes(t *testing.T) {
	type steps = []pb.ConfChangeSingle
	const joint = pb.ConfChangeTransitionJointExplicit
	desc := newCluster(t, 3).desc
	for _, tc := range []struct {
		step ranges.Step
		want pb.ConfChangeV2
	}{
		{ranges.Step{Kind: ranges.AddLearner, Node: 4}, pb.ConfChangeV2{Changes: steps{{Type: pb.ConfChangeAddLearnerNode, NodeID: 4}}}},
		{ranges.Step{Kind: ranges.RemoveLearner, Node: 4}, pb.ConfChangeV2{Changes: steps{{Type: pb.ConfChangeRemoveNode, NodeID: 4}}}},
		{ranges.Step{Kind: ranges.AddLearner, Node: 5}, pb.ConfChangeV2{Changes: steps{{Type: pb.ConfChangeAddLearnerNode, NodeID: 5}}}},
		{ranges.Step{Kind: ranges.EnterJoint, Node: 5, Outgoing: 2}, pb.ConfChangeV2{Transition: joint, Changes: steps{{Type: pb.ConfChangeRemoveNode, NodeID: 2}, {Type: pb.ConfChangeAddNode, NodeID: 5}}}},
		{leave, pb.ConfChangeV2{}},
		{ranges.Step{Kind: ranges.EnterJoint, Outgoing: 3}, pb.ConfChangeV2{Transition: joint, Changes: steps{{Type: pb.ConfChangeRemoveNode, NodeID: 3}}}},
		{leave, pb.ConfChangeV2{}},
	} {
		next, err := desc.After(tc.step)
		if err != nil {
			t.Fatal(err)
		}
		tc.want.Context = []byte("command")
		want, _ := tc.want.Marshal()
		if got := encodeChange(desc, next, tc.want.Context); !bytes.Equal(got, want) {
			t.Errorf("%+v: got %x, want %x", tc.step, got, want)
		}
		if data, err := command(&raftlog.Entry{Conf: true, Data: want}); string(data) != "command" || err != nil {
			t.Errorf("%+v: it holds %q, with error %v", tc.step, data, err)
		}
		desc = next
	}
}
