package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

const (
	// transferTimeout is how long the transport waits on a snapshot that makes no progress.
	transferTimeout = 15 * time.Second
	// firstResend is how soon TCP sends a lost packet again. The wait then doubles.
	firstResend = 200 * time.Millisecond
)

var errConnection = errors.New("the connection broke")

// transfer is a snapshot on its way, over a connection of its own.
type transfer struct {
	sender *process
	to     ranges.NodeID
	snap   *state.Snapshot
	stream bytes.Buffer
	// done is nil once called.
	done func(error)
}

// SendSnapshot implements loop.Network.
func (p *process) SendSnapshot(to ranges.NodeID, snap *state.Snapshot, done func(error)) {
	t := &transfer{sender: p, to: to, snap: snap, done: done}
	p.enlist(t)
	p.Go(loop.ChoreLane, func() {
		_, err := snap.WriteTo(&t.stream)
		if state.IsDamage(err) {
			t.finish(err)
			return
		}
		must(err)
		p.record(t.stream.Bytes())
		target := p.nodes[to-1]
		h := p.network.route(p.machine, target)
		if p.losingSnapshots&groupsOf(snap.State.Desc) != 0 || h.loss < 1 && p.chance(h.loss) {
			t.stream.Truncate(p.random.IntN(t.stream.Len()))
		}
		t.send(target, t.stream.Len())
	})
}

// send puts the last so many bytes on the link. It looks at the link's speed every second, since a
// connection speeds up again when a throttle is lifted.
func (t *transfer) send(target *machine, left int) {
	p := t.sender
	perKilobyte := p.network.route(p.machine, target).perKilobyte
	took := perKilobyte * time.Duration(left) / 1024
	if took > time.Second {
		p.after(time.Second, func() { t.send(target, left-int(1024*time.Second/perKilobyte)) })
		return
	}
	p.after(took+transferTimeout, func() { t.answer(errConnection) })
	p.after(took, func() { t.carry(p.machine, target, firstResend, t.arrive) })
}

// carry calls arrived once a packet has got through.
func (t *transfer) carry(from, to *machine, resend time.Duration, arrived func()) {
	switch h := from.network.route(from, to); {
	case t.done == nil:
	case from.chance(h.loss):
		from.after(resend, func() { t.carry(from, to, 2*resend, arrived) })
	default:
		from.after(h.delay+from.between(0, h.jitter), arrived)
	}
}

func (p *process) enlist(t *transfer) {
	p.transfers = append(slices.DeleteFunc(p.transfers, func(t *transfer) bool { return t.done == nil }), t)
}

func (t *transfer) arrive() {
	receiver := t.sender.find(t.to)
	if receiver == nil {
		t.answer(errConnection)
		return
	}
	receiver.enlist(t)
	receiver.do(func() {
		receiver.store.ReceiveSnapshot(&t.stream, func(err error) {
			if at := t.snap.State; !receiver.dead {
				receiver.note(at.Desc.ID, "%v answers a snapshot from %v at entry %d with error %v", receiver, t.sender, at.Applied.Index, err)
				t.carry(receiver.machine, t.sender.machine, firstResend, func() { t.answer(err) })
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
		t.carry(ended.machine, t.sender.machine, firstResend, func() { t.answer(errConnection) })
	}
}
