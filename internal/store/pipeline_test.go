package store

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
)

// servedJob passes an admitted request to the store, and signals when the store has taken it.
type servedJob struct {
	ticket admission.Ticket
	serve  func(*admission.Ticket)
	taken  chan struct{}
}

func (j *servedJob) Run() {
	j.serve(&j.ticket)
	close(j.taken)
}

func (j *servedJob) Refuse(why *admission.Refusal) { panic(why) }

func TestASmallWriteGoesAheadOfLargeOnesThatWait(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	controller := admission.New(admission.Config{Threads: 16})
	defer controller.Close()
	p := holder.Replicas.Get(theRange).Shared.Pipeline.Load()
	p.Busy = true // as while a costly write is evaluated
	var order []int
	for i, size := range []int{40 << 10, 40 << 10, 40 << 10, 10} {
		req := &api.Request{
			Id:    &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), uint64(i))},
			Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Key: []byte("a"), Value: make([]byte, size)}}}}},
		}
		job := &servedJob{taken: make(chan struct{}), serve: func(ticket *admission.Ticket) {
			holder.Server.Serve(req, ticket, func(*api.Response) { order = append(order, i) })
		}}
		from := controller.NewClient(nil)
		if refused := from.Add(&job.ticket, job, req, from.Now()); refused != nil {
			t.Fatal(refused)
		}
		from.Start()
		<-job.taken
	}
	p.Drain()
	c.await("four answers", func() bool { return len(order) == 4 })
	if want := []int{3, 0, 1, 2}; !slices.Equal(order, want) {
		t.Errorf("the writes applied in the order %v, want %v", order, want)
	}
}

// A short request can make an entry that is larger than any queue or window between two nodes.
func TestLargestWriteReachesEveryReplica(t *testing.T) {
	const values, valueBytes = 7, 1 << 20
	c, holder := newCluster(t, voters(3)...)
	id := func(serial uint64) *api.RequestID {
		return &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), serial)}
	}
	var ops []*api.Op
	for i := range uint64(values) {
		key := fmt.Appendf(nil, "{a}/%d", i)
		c.result(holder.submit(id(i), &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: key, Value: make([]byte, valueBytes)}}}))
		ops = append(ops, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: key, KeepValue: true}}})
		if i < 3 {
			ops = append(ops, &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: key}}})
		}
	}
	answer := new(*api.Response)
	holder.Server.Submit(&api.Request{Id: id(values), Batch: &api.Batch{ThenOps: ops}}, func(resp *api.Response) { *answer = resp })
	c.result(answer)
	for _, n := range c.nodes {
		c.await("the write to apply", func() bool { return n.Replicas.Get(theRange).State.Revision == (*answer).Revision })
	}
}
