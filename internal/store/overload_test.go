package store

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

func TestNodeWithAFullDiskGivesItsLeaseAway(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.Peers.SetDiskFull(true)
	c.await("another holder", func() bool { return c.other(holder).serving() || c.other(c.other(holder)).serving() })
}

func TestFullDiskIsFinalOnlyIfNoMajorityHasRoom(t *testing.T) {
	for fullPeers, want := range []api.Code{api.Code_CODE_OVERLOADED, api.Code_CODE_DISK_FULL, api.Code_CODE_DISK_FULL} {
		c, holder := newCluster(t, voters(3)...)
		for n := holder; fullPeers > 0; fullPeers-- {
			n = c.other(n)
			n.Peers.SetDiskFull(true)
		}
		c.advance(2 * health.Tick)
		holder.Peers.SetDiskFull(true)
		id := &api.RequestID{UnixMilli: clock.Wall(1e18).UnixMilli(), Nonce: make([]byte, 16)}
		answer := holder.submit(id, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte("k")}}})
		c.await("an answer", func() bool { return *answer != nil })
		if got := (*answer).Error; got.GetCode() != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestAVoterThatIsNeededIsNotFilled(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	var nonce byte
	do := func(op *api.Op) api.Code {
		nonce++
		answer := holder.submit(&api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: append(make([]byte, 15), nonce)}, op)
		c.await("an answer", func() bool { return *answer != nil })
		return (*answer).Error.GetCode()
	}
	put, remove := &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte("k")}}}, &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte("k")}}}
	full := c.other(holder)
	full.Peers.SetDiskFull(true)
	c.advance(2 * health.Tick)
	if got := do(put); got != 0 {
		t.Errorf("with a majority that has room, a put got %v", got)
	}
	c.other(full).deaf = true
	c.advance(2 * health.Silence)
	do(put) // The first may be evaluated before the loop has seen it.
	if got := do(put); got != api.Code_CODE_DISK_FULL {
		t.Errorf("with the full voter needed, a put got %v", got)
	}
	if got := do(remove); got != 0 {
		t.Errorf("a delete got %v", got)
	}
	full.Peers.SetDiskFull(false)
	c.advance(2 * health.Tick)
	if got := do(put); got != 0 {
		t.Errorf("once it had room, a put got %v", got)
	}
}

func TestFullDiskStillGivesARepeatItsFirstResult(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	add := func(nonce byte) *api.Response {
		id := &api.RequestID{UnixMilli: c.now.Wall.UnixMilli() / 60_000 * 60_000, Nonce: append(make([]byte, 15), nonce)}
		answer := holder.submit(id, &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte("k"), Delta: 1}}})
		c.await("an answer", func() bool { return *answer != nil })
		return *answer
	}
	first := add(1)
	for _, n := range c.nodes {
		n.Peers.SetDiskFull(true)
	}
	c.advance(2 * health.Tick)
	if got := add(2); got.Error.GetCode() != api.Code_CODE_DISK_FULL {
		t.Errorf("a new write got %v", got)
	}
	if got := add(1); got.Error != nil || got.Result.Results[0].Number != first.Result.Results[0].Number {
		t.Errorf("a repeat got %v, and the first %v", got, first)
	}
}
