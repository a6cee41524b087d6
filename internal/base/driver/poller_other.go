//go:build !linux

package driver

import (
	"errors"
	"time"
)

const pollsSockets = false

// poller has no sockets here, so it needs only Go's timers. Its methods are described in poller_linux.go.
type poller struct{ deadline *time.Timer }

func newPoller() (*poller, error) { return &poller{time.NewTimer(0)}, nil }

func (p *poller) close()                          { p.deadline.Stop() }
func (p *poller) add(int) error                   { return errors.ErrUnsupported }
func (p *poller) remove(int)                      {}
func (p *poller) events() []event                 { return nil }
func (p *poller) listen(bool)                     {}
func (p *poller) setDeadline(after time.Duration) { p.deadline.Reset(after) }
func (p *poller) interrupt()                      { p.deadline.Reset(0) }
func (p *poller) wait()                           { <-p.deadline.C }

type nap struct{}

func (nap) take(length time.Duration) { time.Sleep(length) }
func (nap) end()                      {}

func processCPU() time.Duration { return 0 }
