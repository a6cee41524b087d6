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
