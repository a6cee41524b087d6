package framed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/driver"
	"tallybrook.example/leasekeeper/internal/base/driver/drivertest"
)

func TestFramesKeepTheirOrderHoweverOftenTheSocketMoves(t *testing.T) {
	const frames = 400
	d := drivertest.Start(t, nil)
	near, far := sockets(t)
	to := plain(t, far)
	frame := func(i int) []byte {
		if i%50 == 49 {
			return bytes.Repeat([]byte{byte(i)}, longestPeerFrame+i)
		}
		return bytes.Repeat([]byte{byte(i)}, i*i%20_000)
	}
	go func() {
		defer near.Close()
		for i := range frames {
			data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(frame(i)))), frame(i)...)
			cut := rand.N(len(data))
			_, first := near.Write(data[:cut])
			if time.Sleep(100 * time.Microsecond); i%3 == 0 {
				// This takes the socket from the driver, which probably has part of the frame.
				first = errors.Join(first, to.SetReadDeadline(time.Time{}))
			}
			if _, err := near.Write(data[cut:]); errors.Join(first, err) != nil {
				t.Error(first, err)
			}
		}
	}()
	got := 0
	err := to.Each(d, 1<<20, func(data []byte) bool {
		got++
		return bytes.Equal(data, frame(got-1))
	})
	if got != frames || !errors.Is(err, io.EOF) {
		t.Errorf("it ended at frame %d of %d, with %v", got, frames, err)
	}
}

// flushing is a Borrower that says when the driver has it.
type flushing struct {
	taker
	flushed chan struct{}
}

func (f flushing) Flush(clock.Mono) clock.Mono {
	close(f.flushed)
	return clock.Never
}

// lend returns once a driver has the connection, and sends the loan's outcome when that has ended.
func lend(t *testing.T, c *Conn) <-chan error {
	loan, ended := c.NewLoan(drivertest.Start(t, nil), driver.Peer), make(chan error, 1)
	borrower := flushing{taker{c, 1, func([]byte) bool { return true }}, make(chan struct{})}
	go func() { ended <- loan.Serve(borrower) }()
	<-borrower.flushed
	return ended
}

func TestClosingALentConnectionClosesItsSocket(t *testing.T) {
	near, far := sockets(t)
	defer far.Close()
	c := plain(t, near)
	ended := lend(t, c)
	must(t, c.Send([]byte("bye")))
	c.Close()
	if err := <-ended; err != nil && !errors.Is(err, net.ErrClosed) {
		t.Errorf("the loan ended with %v", err)
	}
	if _, err := c.Receive(nil, 1); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Receive returned %v", err)
	}
	if got, err := io.ReadAll(far); string(got) != "\x03\x00\x00\x00bye" || err != nil {
		t.Errorf("the other end got %q and %v", got, err)
	}
}

func TestABacklogEndsALoanAndIsSent(t *testing.T) {
	near, far := sockets(t)
	from, to, sent := plain(t, near), plain(t, far), bytes.Repeat([]byte("0123456"), 4<<20)
	ended := lend(t, from)
	must(t, from.Send(sent))
	must(t, <-ended)
	if got, err := to.Receive(nil, len(sent)); !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes of %d, and %v", len(got), len(sent), err)
	}
}

// trickle gives out its bytes in pieces of the given sizes, and runs dry for each size of zero.
type trickle struct {
	net.Conn
	data, sizes []byte
}

func (c *trickle) Close() error { return nil }

func (c *trickle) Read(p []byte) (int, error) {
	if len(c.sizes) > 0 {
		p, c.sizes = p[:min(len(p), int(c.sizes[0]%8))], c.sizes[1:]
	}
	n := copy(p, c.data)
	switch c.data = c.data[n:]; {
	case len(p) == 0:
		return 0, ErrDry
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func FuzzRunningDryChangesNoFrame(f *testing.F) {
	f.Add([]byte("\x02\x00\x00\x00ab\x00\x00\x00\x00\x03\x00\x00\x00cde\x01"), []byte{1, 0, 3, 0, 1, 0, 0, 7, 0, 3, 0})
	f.Fuzz(func(t *testing.T, data, sizes []byte) {
		whole, pieces := plain(t, &trickle{data: data}), plain(t, &trickle{data: data, sizes: sizes})
		for buf := []byte(nil); ; {
			want, wantErr := whole.Receive(nil, 100)
			got, err := pieces.Receive(buf, 100)
			for errors.Is(err, ErrDry) {
				got, err = pieces.Receive(buf, 100)
			}
			if !bytes.Equal(got, want) || (err == nil) != (wantErr == nil) || err != nil && err.Error() != wantErr.Error() {
				t.Fatalf("got %q and %v, want %q and %v", got, err, want, wantErr)
			}
			if buf = got; err != nil {
				return
			}
		}
	})
}
