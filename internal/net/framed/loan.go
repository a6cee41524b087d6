package framed

import (
	"errors"
	"net"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/driver"
)

const (
	// shareBytes is about the most that a driver takes from one connection before it turns to the others.
	shareBytes = 32 << 10
	// longestLoan ends a loan, so that the connection's own goroutine notices if it has gone idle.
	longestLoan = time.Minute
	// A connection keeps off a driver that was too busy for it for shortestAbsence. That doubles
	// each time that the driver soon gives it up again, since each such try slows its other clients.
	shortestAbsence, longestAbsence = time.Second, 16 * time.Second
	// longestPeerFrame is the longest that a driver reads for Each, in about a millisecond.
	longestPeerFrame = 512 << 10
)

// ErrDry is what reading a lent connection returns in place of waiting.
var ErrDry net.Error = dryError{}

// dryError says that it is temporary, since TLS gives a connection up after any other error.
type dryError struct{}

func (dryError) Error() string   { return "nothing more has arrived" }
func (dryError) Timeout() bool   { return false }
func (dryError) Temporary() bool { return true }

// Lender is a connection that can lend its socket to a driver. Only its reader calls these methods.
type Lender interface {
	// Lend has the source watch the socket. From then until Reclaim, which must follow even an
	// error, Read returns ErrDry in place of waiting. Closing the connection, setting a deadline
	// and a Write that has to wait all release the source.
	Lend(*driver.Source) error
	Reclaim()
	// Poll is told whether the socket has news. It returns when Read will next have something, if
	// nothing more arrives.
	Poll(now clock.Mono, arrived bool) clock.Mono
}

// Borrower is what a driver does with a connection. Its methods must never wait.
type Borrower interface {
	// Take calls Receive once, and deals with the frame. It returns the frame's size, and how many
	// requests it has queued. Any error but ErrDry ends the loan.
	Take() (size, requests int, err error)
	// Flush is that of driver.Handler.
	Flush(now clock.Mono) (again clock.Mono)
}

// Loan is a time during which a driver reads a connection, in place of the connection's own goroutine.
type Loan struct {
	conn     *Conn
	lender   Lender
	source   *driver.Source
	borrower Borrower
	// dry means that the last Take ran dry, so that no whole frame is buffered above the lender.
	dry bool
	err error
}

// NewLoan returns nil if the connection cannot be lent now. Serve must follow. d may be nil.
func (c *Conn) NewLoan(d *driver.Driver, kind driver.Kind) *Loan {
	if !d.Accepts(kind) || c.Backlog() > 0 || clock.Monotonic() < c.lendAt {
		return nil
	}
	lender, ok := c.spool.Conn.(Lender)
	if !ok {
		return nil
	}
	l := &Loan{conn: c, lender: lender}
	l.source = d.NewSource(kind, (*loanHandler)(l))
	return l
}

// Wake has the borrower flushed. Any goroutine may call it.
func (l *Loan) Wake() { l.source.Wake() }

// Serve is called in place of Receive, and returns when the caller must receive again itself. The
// error is that of the last Take, or nil if something else ended the loan.
func (l *Loan) Serve(b Borrower) error {
	l.borrower = b
	began := clock.Monotonic()
	failed := l.lender.Lend(l.source) != nil
	if !failed {
		select {
		case <-l.source.Released():
		case <-time.After(longestLoan):
		}
	}
	if shed := l.source.Finish(); shed || failed {
		c, now := l.conn, clock.Monotonic()
		if now.Sub(began) > shortestAbsence {
			c.absence = 0
		}
		c.absence = min(max(2*c.absence, shortestAbsence), longestAbsence)
		c.lendAt = now.Add(c.absence)
	}
	l.lender.Reclaim()
	return l.err
}

// loanHandler has the methods of a Loan that only its driver may call.
type loanHandler Loan

func (l *loanHandler) Read(now clock.Mono, arrived bool) driver.Outcome {
	if next := l.lender.Poll(now, arrived); next > now && l.dry {
		return driver.Outcome{Again: next}
	}
	got := driver.Outcome{Again: now}
	for taken := 0; taken < shareBytes; {
		size, requests, err := l.borrower.Take()
		got.Requests += requests
		if l.dry = errors.Is(err, ErrDry); l.dry {
			got.Again = l.lender.Poll(now, false)
			break
		}
		if err != nil {
			l.err = err
			l.source.Release()
			break
		}
		got.Frames++
		taken += prefixBytes + size
	}
	return got
}

func (l *loanHandler) Flush(now clock.Mono) clock.Mono { return l.borrower.Flush(now) }

// ErrUnwanted means that the function given to Each has had enough of the connection.
var ErrUnwanted = errors.New("the connection is no longer wanted")

// Each passes every frame from another node to take, until that reports false or the connection
// fails, and returns why it has stopped. It leaves the work to d whenever it can, so take must not
// wait. take may keep the frames. d may be nil.
func (c *Conn) Each(d *driver.Driver, limit int, take func(frame []byte) bool) error {
	own, lent := taker{c, limit, take}, taker{c, min(limit, longestPeerFrame), take}
	for {
		if loan := c.NewLoan(d, driver.Peer); loan != nil {
			if err := loan.Serve(lent); err != nil && !errors.Is(err, ErrTooLong) {
				return err
			}
		}
		if _, _, err := own.Take(); err != nil {
			return err
		}
	}
}

// taker is the Borrower of Each.
type taker struct {
	conn  *Conn
	limit int
	take  func([]byte) bool
}

func (t taker) Take() (size, requests int, err error) {
	frame, err := t.conn.Receive(nil, t.limit)
	if err == nil && !t.take(frame) {
		err = ErrUnwanted
	}
	return len(frame), 0, err
}

func (taker) Flush(clock.Mono) clock.Mono { return clock.Never }
