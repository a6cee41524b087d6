package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	localDelay = 200 * time.Microsecond
	// maxLinkQueue is how far behind a slow link gets before it drops frames.
	maxLinkQueue = 3 * time.Second
	// redialTime is about how long the transport takes to replace a connection that has gone silent.
	redialTime = 1200 * time.Millisecond
)

// network carries frames between machines: in order, unless it is impaired.
type network struct {
	*world
	impairments []*impairment
	// Heartbeats have connections of their own. They share a slow link's bandwidth, and not its queue.
	links, heartbeatLinks [maxMachines][maxMachines]link
}

type link struct {
	// freeAt is when a slow link will have sent all that it has, and arrivedAt when
	// the latest frame arrives.
	freeAt, arrivedAt time.Duration
	// stuckUntil is when a connection that could not deliver a frame is replaced.
	stuckUntil time.Duration
}

// machineSet has a bit for each machine's index.
type machineSet uint16

func setOf(machines ...*machine) (s machineSet) {
	for _, m := range machines {
		s |= 1 << m.index
	}
	return s
}

func (s machineSet) has(m *machine) bool { return s&setOf(m) != 0 }

// impairment harms what goes from some machines to others.
type impairment struct {
	from, to machineSet
	harm
}

type harm struct {
	loss, duplication float64
	// A frame takes delay longer, and up to jitter more, in which others can pass it.
	delay, jitter time.Duration
	perKilobyte   time.Duration
	// A frame of more than maxFrame bytes is lost, and so is all that follows it on its connection.
	// Zero is no limit.
	maxFrame int
}

func (n *network) impair(i impairment) (undo func()) {
	n.impairments = append(n.impairments, &i)
	return func() {
		n.impairments = slices.DeleteFunc(n.impairments, func(other *impairment) bool { return other == &i })
		// As on a new connection, later frames do not wait for those on the old one.
		for _, from := range n.machines {
			for _, to := range n.machines {
				if i.from.has(from) && i.to.has(to) {
					n.links[from.index][to.index], n.heartbeatLinks[from.index][to.index] = link{}, link{}
				}
			}
		}
	}
}

// route returns the sum of what is done to traffic from one machine to another.
func (n *network) route(from, to *machine) harm {
	sum := harm{delay: n.distance(from.region, to.region)}
	for _, i := range n.impairments {
		if i.from.has(from) && i.to.has(to) {
			sum = harm{
				max(sum.loss, i.loss), max(sum.duplication, i.duplication),
				sum.delay + i.delay, sum.jitter + i.jitter, sum.perKilobyte + i.perKilobyte, cmp.Or(i.maxFrame, sum.maxFrame),
			}
		}
	}
	return sum
}

// distance returns a delay between two regions.
func (n *network) distance(a, b int) time.Duration {
	d := localDelay + time.Duration(max(a-b, b-a))*n.layout.delay
	return n.between(d, d+d/16)
}

// occupy returns how long the link takes to send size bytes after those that it has.
func (l *link) occupy(now time.Duration, size int, h harm) time.Duration {
	l.freeAt = max(l.freeAt, now) + h.perKilobyte*time.Duration(size)/1024
	return l.freeAt - now
}

// Send implements store.Network.
func (p *process) Send(to ranges.NodeID, frame []byte) { p.send(&p.network.links, to, frame) }

// SendHeartbeat implements store.Network.
func (p *process) SendHeartbeat(to ranges.NodeID, frame []byte) {
	p.send(&p.network.heartbeatLinks, to, frame)
}

func (p *process) send(links *[maxMachines][maxMachines]link, to ranges.NodeID, frame []byte) {
	w, from, target := p.world, p.node, p.nodes[to-1]
	h, l := w.network.route(p.machine, target), &links[p.index][target.index]
	w.record(frame)
	if h.maxFrame > 0 && len(frame) > h.maxFrame && w.now >= l.stuckUntil {
		l.stuckUntil = w.now + redialTime
	}
	if p.dead || w.chance(h.loss) || l.freeAt-w.now > maxLinkQueue || w.now < l.stuckUntil {
		return
	}
	l.arrivedAt = max(l.arrivedAt, w.now+l.occupy(w.now, len(frame), h)+h.delay)
	deliver := func(frame []byte) {
		w.after(l.arrivedAt-w.now+w.between(0, h.jitter), func() {
			if receiver := w.find(to); receiver != nil {
				receiver.do(func() { receiver.store.Deliver(from, frame) })
			}
		})
	}
	if w.chance(h.duplication) {
		deliver(bytes.Clone(frame))
	}
	deliver(frame)
}

// hangUp shows the other machines that the process's connections have closed, unless their links lose that.
func (p *process) hangUp() {
	w, from := p.world, p.node
	for _, target := range w.machines {
		if h := w.network.route(p.machine, target); target != p.machine && !w.chance(h.loss) {
			w.after(max(w.network.heartbeatLinks[p.index][target.index].arrivedAt-w.now, h.delay), func() {
				if receiver := target.process; receiver != nil {
					receiver.do(func() { receiver.store.HangUp(from) })
				}
			})
		}
	}
}
