package transport

import (
	"context"
	"net"
	"testing"
	"time"
)

func TestAPeerIsTriedOnlyOnceItsAddressHasHadTimeToTurnUp(t *testing.T) {
	t.Parallel()
	a, began := start(t, "c", 1), time.Now()
	a.peer.Store(&member{})
	for !a.Tried(2) {
		if time.Since(began) > time.Minute {
			t.Fatal("a peer with no address is waited for for ever")
		}
		a.Send(2, []byte("frame"))
		time.Sleep(10 * time.Millisecond)
	}
	if waited := time.Since(began); waited < openTimeout {
		t.Errorf("it was given up after %v", waited)
	}
}

func TestAPeerWhoseNameGetsNoAnswerIsTriedWithinTheTimeForALease(t *testing.T) {
	asked, usual := make(chan struct{}, 100), net.DefaultResolver
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		asked <- struct{}{}
		<-t.Context().Done()
		return nil, net.ErrClosed
	}}
	a, began := start(t, "c", 1), time.Now()
	a.peer.Store(&member{addr: "lost.test:7001"})
	a.Send(2, []byte("frame"))
	<-asked
	net.DefaultResolver = usual
	for ; !a.Tried(2); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("a starting node would still be waiting for it")
		}
	}
}

func TestAPeerIsLoadingUntilItStopsSayingSo(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	b.servers.Stop(0)
	b.servers = b.endpoint.NewServers(func(string, string) {})
	b.servers.Start()
	began := time.Now()
	await := func(loading bool, meanwhile func()) {
		for ; a.Loading(2) != loading; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("Loading never reported %t", loading)
			}
			meanwhile()
			a.Send(2, []byte("frame"))
		}
	}
	await(true, b.endpoint.StillLoading)
	await(false, func() {})
}

func TestAPeerWhoseProcessHasGoneIsNoLongerLoading(t *testing.T) {
	t.Parallel()
	a := start(t, "c", 1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	a.peer.Store(&member{addr: listener.Addr().String()})
	must(t, listener.Close())
	a.Send(2, []byte("frame"))
	// Only the refusal can end this word, since it is dated an hour ahead.
	a.senderFor(2).loading.said.Store(new(time.Now().Add(time.Hour)))
	for began := time.Now(); a.Loading(2); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it is still awaited")
		}
		a.Send(2, []byte("frame"))
	}
}
