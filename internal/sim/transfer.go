package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/state"
	"tallybrook.example/leasekeeper/internal/store"
)

// transferTimeout is how long a sender waits on a connection that has gone quiet.
const transferTimeout = 5 * time.Second

var errConnection = errors.New("the connection broke")

// transfer is a snapshot on its way.
type transfer struct {
	sender *process
	// done is nil once called.
	done func(error)
}

// SendSnapshot implements store.Network.
func (p *process) SendSnapshot(to ranges.NodeID, snap *state.Snapshot, done func(error)) {
	t := &transfer{p, done}
	p.enlist(t)
	p.Go(store.ChoreLane, func() {
		var stream bytes.Buffer
		_, err := snap.WriteTo(&stream)
		must(err)
		p.record(stream.Bytes())
		target := p.nodes[to-1]
		h := p.network.route(p.machine, target)
		if p.chance(h.loss) {
			stream.Truncate(p.random.IntN(stream.Len()))
		}
		took := h.delay + h.jitter + h.perKilobyte*time.Duration(stream.Len())/1024
		p.after(took+transferTimeout, func() { t.answer(errConnection) })
		if h.loss < 1 {
			p.after(took, func() { t.arrive(to, snap.State.Desc.ID, snap.State.Applied.Index, &stream) })
		}
	})
}

func (p *process) enlist(t *transfer) {
	p.transfers = append(slices.DeleteFunc(p.transfers, func(t *transfer) bool { return t.done == nil }), t)
}

func (t *transfer) arrive(to ranges.NodeID, id ranges.ID, index uint64, stream *bytes.Buffer) {
	sender := t.sender
	receiver := sender.find(to)
	if receiver == nil {
		t.answer(errConnection)
		return
	}
	receiver.enlist(t)
	receiver.do(func() {
		receiver.store.ReceiveSnapshot(stream, func(err error) {
			if receiver.dead {
				return
			}
			sender.note(id, "n%d answers a snapshot at entry %d with error %v", to, index, err)
			if h := sender.network.route(receiver.machine, sender.machine); !sender.chance(h.loss) {
				sender.after(h.delay+h.jitter, func() { t.answer(err) })
			}
		})
	})
}

func (t *transfer) answer(err error) { t.sender.do(func() { t.finish(err) }) }

func (t *transfer) finish(err error) {
	if done := t.done; done != nil {
		t.done = nil
		done(err)
	}
}

// abort follows the end of the process at either end.
func (t *transfer) abort(ended *process) {
	if ended == t.sender {
		t.finish(errConnection) // It closes the snapshot, which the engine must outlive.
	} else {
		ended.after(time.Second, func() { t.answer(errConnection) })
	}
}
