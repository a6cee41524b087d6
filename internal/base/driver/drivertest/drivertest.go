// Package drivertest runs a driver that has no store, for tests of what lends it sockets.
package drivertest

import (
	"context"
	"runtime"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/driver"
)

// Start returns a driver that accepts sockets, and runs until the test ends. requests may be nil.
// It skips the test where sockets cannot be lent.
func Start(t testing.TB, requests driver.Requests) *driver.Driver {
	if runtime.GOOS != "linux" {
		t.Skip("sockets are lent only on Linux")
	}
	if requests == nil {
		requests = idle{}
	}
	d, ended := new(driver.Driver), make(chan error, 1)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { ended <- d.Run(ctx, idle{}, requests) }()
	t.Cleanup(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
		d.Close()
	})
	for !d.Accepts(driver.Peer) && len(ended) == 0 {
		time.Sleep(time.Millisecond)
	}
	return d
}

// idle is a loop with nothing to do, and an empty queue of requests.
type idle struct{}

func (idle) Turn() (time.Duration, error)              { return 100 * time.Millisecond, nil }
func (idle) Brief() bool                               { return true }
func (idle) Woken() bool                               { return false }
func (idle) EndRound(_, _ time.Duration) time.Duration { return time.Millisecond }
func (idle) RunQueued(int, time.Duration) bool         { return false }
func (idle) Start()                                    {}
