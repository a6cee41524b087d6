package framed

import (
	"net"
	"testing"
	"time"
)

func TestAWaitingHandshakeGetsItsTurnOrLeavesWithItsCaller(t *testing.T) {
	const count = 6
	turns, outcomes := &Turns{taken: true}, make(chan error)
	var callers []net.Conn
	for range count {
		dialled, accepted := sockets(t)
		defer dialled.Close()
		defer accepted.Close()
		callers = append(callers, dialled)
		go func() {
			err := turns.await(Direct(accepted))
			if outcomes <- err; err == nil {
				_, err = accepted.Read(make([]byte, 1)) // No deadline is left.
				outcomes <- err
			}
		}()
	}
	select {
	case err := <-outcomes:
		t.Fatalf("one ended with %v while another had the turn", err)
	case <-time.After(50 * time.Millisecond):
	}
	must(t, callers[0].Close())
	_, err := callers[1].Write([]byte{0})
	must(t, err)
	if first, second := <-outcomes, <-outcomes; first == nil || second == nil {
		t.Fatalf("callers that hung up and spoke got %v and %v", first, second)
	}
	turns.leave(nil)
	for range count - 2 {
		must(t, <-outcomes)
	}
	for _, caller := range callers[2:] {
		_, err := caller.Write([]byte{0})
		must(t, err)
		must(t, <-outcomes)
	}
	if turns.taken || len(turns.waiting) > 0 {
		t.Errorf("%d still wait, and the turn is taken: %v", len(turns.waiting), turns.taken)
	}
}
