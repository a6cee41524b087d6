package store

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/apply"
)

// pretendShortOfCPU reports a round of the loop. None follows in these tests, so the loop soon seems late.
func (n *node) pretendShortOfCPU(short bool) {
	n.loop.Admission.EndRound(admission.Round{Ended: n.cluster.now.Mono, KeptUp: true, ShortOfCPU: short})
	n.cluster.advance(health.Tick)
}

func TestARangeWithNoVoterToSpareGoesOnBesideOneThatCannotApply(t *testing.T) {
	const writes, size = 48, 1 << 20
	c, holder := newCluster(t, voters(5)...)
	others := c.others(holder)
	slow := others[0]
	for _, dead := range others[2:] {
		dead.muted, dead.deaf = true, true
	}
	c.advance(2 * health.Silence)
	slow.pretendShortOfCPU(true)
	for i := range writes {
		holder.put(i, strconv.Itoa(i), bytes.Repeat([]byte{byte(i)}, size))
	}
	if backlog := slow.applier.Backlog(); backlog <= admission.MaxFollowerBacklog || slow.Monitor.Strain() != health.Lagging {
		t.Fatalf("its backlog is %d bytes, and its strain %d", backlog, slow.Monitor.Strain())
	}

	// It works them off in parts, and saves no progress beyond what its engine has.
	r := slow.Replicas.Get(theRange)
	slow.loop.Admission.EndRound(admission.Round{Ended: c.now.Mono})
	c.must(c.turn())
	slow.pretendShortOfCPU(true)
	c.await("the engine to rest", func() bool { return slow.applier.Bytes == 0 })
	if r.Cursor.SaveProgress(&r.State); r.Cursor.DeferredQueue == nil || r.Cursor.Saved != slow.stored() {
		t.Fatalf("entry %d is saved, and the engine has %d", r.Cursor.Saved, slow.stored())
	}

	// The log's files must outlast the reading of them.
	r.Cursor.ApplyDeferred()
	swept := false
	if slow.applier.AfterLoads(func() { swept = true }); swept {
		t.Error("segments may be removed before the writes have been read back")
	}
	c.await("the writes to be read back", func() bool { return swept })

	// It then has to serve what it has read back from its log.
	slow.pretendShortOfCPU(false)
	c.advance(2 * apply.SweepTicks * health.Tick)
	holder.Replicas.Get(theRange).Resign()
	holder.Replicas.Get(theRange).Election().StandAside(time.Hour)
	others[1].Replicas.Get(theRange).Election().StandAside(time.Hour)
	c.await("the slow node to serve", slow.serving)
	for i := range writes {
		if found := c.result(slow.get(strconv.Itoa(i))).Kvs; len(found) != 1 || !bytes.Equal(found[0].Value, bytes.Repeat([]byte{byte(i)}, size)) {
			t.Fatalf("write %d is missing or wrong", i)
		}
	}
}

func TestARangeRefusesWritesWhileMostOfItsVotersLag(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	for _, n := range c.others(holder) {
		n.pretendShortOfCPU(true)
	}
	for i := range admission.MaxFollowerBacklog >> 20 {
		id := &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: bytes.Repeat([]byte{byte(i)}, 16)}
		answer := holder.submit(id, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte("k"), Value: make([]byte, 1<<20)}}})
		if c.await("an answer", func() bool { return *answer != nil }); (*answer).Error.GetCode() == api.Code_CODE_OVERLOADED {
			if strain := c.other(holder).Monitor.Strain(); strain != health.Lagging {
				t.Errorf("a follower's strain is %d", strain)
			}
			return
		}
	}
	t.Error("no write was refused")
}
