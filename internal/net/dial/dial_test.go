package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestANameOutlastsItsServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one, two := []netip.Addr{netip.MustParseAddr("127.0.0.1")}, []netip.Addr{netip.MustParseAddr("127.0.0.2")}
		var (
			answer []netip.Addr
			takes  time.Duration
		)
		b := newBook(func(context.Context, string) ([]netip.Addr, error) {
			time.Sleep(takes)
			if answer == nil {
				return nil, errors.New("server failure")
			}
			return answer, nil
		})
		for _, step := range []struct {
			name         string
			answer, want []netip.Addr
			takes, waits time.Duration
		}{
			{"a name that never resolved", nil, nil, 0, 0},
			{"a first lookup that outlasts the dial", one, nil, 5 * time.Second, time.Second},
			{"serves the next dial", one, one, 5 * time.Second, freshLookupWait},
			{"servers that fail", nil, one, 0, 0},
			{"a host that has moved", two, two, time.Millisecond, time.Millisecond},
			{"one that moves while the servers are slow", one, two, 5 * time.Second, freshLookupWait},
			{"is found by the next dial", one, one, 5 * time.Second, freshLookupWait},
		} {
			answer, takes = step.answer, step.takes
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			began := time.Now()
			got, err := b.resolve(ctx, "node")
			cancel()
			if waited := time.Since(began); !slices.Equal(got, step.want) || (err == nil) != (got != nil) || waited != step.waits {
				t.Errorf("%s: got %v and %v after %v", step.name, got, err, waited)
			}
			time.Sleep(time.Minute)
			synctest.Wait()
		}
	})
}

func TestEveryAddressIsTried(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	b := newBook(func(context.Context, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.1")}, nil
	})
	conn, err := b.dial(t.Context(), "node:"+port)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	listener.Close()
	if _, err := b.dial(t.Context(), "node:"+port); err == nil {
		t.Error("it connected with nothing listening")
	}
}
