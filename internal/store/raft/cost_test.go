package raft

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// frugal is a Host that allocates nothing once its buffers have grown, and waits for no disk.
type frugal struct {
	node    Node
	log     *raftlog.Group
	queue   *[]Message
	entries []raftlog.Entry
}

func (f *frugal) Send(m Message) bool                              { *f.queue = append(*f.queue, m); return true }
func (f *frugal) Hold(m Message)                                   { f.Send(m) }
func (f *frugal) Appended(uint64)                                  {}
func (f *frugal) Lacks(ranges.ReplicaID)                           {}
func (f *frugal) Weigh(ranges.ReplicaID, proof.Claim) proof.Weight { return proof.Proved }

func (f *frugal) Entries(index uint64) []raftlog.Entry {
	e, _ := f.log.Cached(index)
	f.entries = append(f.entries, e)
	return f.entries[len(f.entries)-1:]
}

// The log's index grows now and then, which comes to less than one allocation a run.
func TestElectionsRenewalsAndTransfersAllocateNothing(t *testing.T) {
	desc := &ranges.Descriptor{ID: 1, NextReplica: 6}
	for id := range ranges.ReplicaID(5) {
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: id + 1})
	}
	disk, err := raftlog.Open(vfs.NewMem(), "log", func(raftlog.Key) uint64 { return 0 }, logOptions)
	must(err)
	var queue []Message
	var hosts [5]frugal
	for i, r := range desc.Replicas {
		h := &hosts[i]
		h.log, h.queue = disk.Group(raftlog.Key{Range: 1, Replica: r.ID}), &queue
		h.log.Reset(replica.Origin)
		h.node.Start(h, h.log, r.ID, desc, replica.Origin)
	}
	settle := func(first *Node) {
		first.Flush()
		for i := 0; i < len(queue); i++ {
			m := queue[i]
			hosts[m.To-1].node.Step(&m, proof.Claim{})
			hosts[m.To-1].node.Flush()
		}
		queue = queue[:0]
		for i := range hosts {
			hosts[i].entries = hosts[i].entries[:0]
		}
	}
	one, two, data := &hosts[0].node, &hosts[1].node, []byte("renewal")
	allocations := testing.AllocsPerRun(1000, func() {
		one.Campaign()
		settle(one)
		one.Propose(data, Announced)
		settle(one)
		one.Transfer(2)
		settle(one)
	})
	if allocations != 0 || two.Role() != Leader || two.Commit() != replica.Origin.Index+3*1001 {
		t.Errorf("each run made %v allocations, and the heir ends with role %d and %+v", allocations, two.Role(), two.HardState())
	}
}
