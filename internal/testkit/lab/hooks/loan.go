package hooks

import (
	"errors"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/driver"
	"tallybrook.example/leasekeeper/internal/net/framed"
)

// recheckEvery is how soon a lent link looks again when it may not read its socket.
const recheckEvery = time.Millisecond

// loan is what a link needs to do the work of its flight's pump without waiting. Only the link's reader uses it.
type loan struct {
	socket framed.Lender
	buf    []byte
	// paidAt is when the bytes that were read last have passed the rate that paidUnder sets.
	paidAt    time.Time
	paidUnder *weather
}

// Lend implements framed.Lender. The flight's pump ends at its next read, which finds the socket dry.
func (l *link) Lend(to *driver.Source) error {
	socket, ok := l.Conn.(framed.Lender)
	if !ok {
		return errors.ErrUnsupported
	}
	if l.loan.socket == nil {
		l.loan = loan{socket: socket, buf: make([]byte, readBytes)}
	}
	l.in.setLent(true)
	return socket.Lend(to)
}

// Reclaim implements framed.Lender.
func (l *link) Reclaim() {
	if l.loan.socket != nil {
		l.loan.socket.Reclaim()
		l.in.setLent(false)
	}
}

// Poll implements framed.Lender. It puts what has arrived in flight.
func (l *link) Poll(now clock.Mono, arrived bool) clock.Mono {
	next := clock.Never
	for ; l.loan.socket.Poll(now, arrived) <= now; arrived = false {
		if !l.takeFromSocket() {
			next = now.Add(recheckEvery)
			break
		}
	}
	if wait, ok := l.in.nextDue(); ok {
		next = min(next, now.Add(max(wait, 0)))
	}
	return next
}

// takeFromSocket reads once, or reports false if it may not yet. Where readAtRate would wait after
// a read, it holds those bytes back instead, and reads no more meanwhile.
func (l *link) takeFromSocket() bool {
	o, w, now := &l.loan, l.hooks.present.Load(), time.Now()
	if w == o.paidUnder && now.Before(o.paidAt) || !l.in.wantsMore() {
		return false
	}
	buf := o.buf
	if w.inbound != nil {
		buf = buf[:min(len(buf), w.inbound.Burst())]
	}
	n, err := l.Conn.Read(buf)
	if o.paidAt, o.paidUnder = now, w; w.inbound != nil {
		o.paidAt = now.Add(w.inbound.ReserveN(now, n).DelayFrom(now))
	}
	l.in.add(buf[:n], err, o.paidAt)
	return true
}
