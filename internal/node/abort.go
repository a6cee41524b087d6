package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/storage/state"
)

// Closing a store waits for the engine, which tries a flush again for as long as the disk
// refuses it. A node that is about to exit gains nothing by waiting. One that is to open
// its store again may have a long compaction to finish.
const (
	failedCloseTime = callGrace + 2*time.Second
	reopenCloseTime = time.Minute
)

// abort makes Run return err, with work still going on. The first call counts.
func (p *process) abort(err error) {
	select {
	case p.aborted <- fmt.Errorf("node in %s: %w", p.cfg.Dir, err):
	default:
	}
}

// engineFailed never returns to the engine, which no longer knows what is on its disk.
func (p *process) engineFailed(err error) {
	p.abort(err)
	select {}
}

// limitClosing ends the process if a store that has failed for the given cause does not
// close in time. The result is to be called once it has.
func (p *process) limitClosing(cause error) (closed func()) {
	if cause == nil || errors.Is(cause, context.Canceled) {
		return func() {} // Run times a stop that was asked for.
	}
	limit := failedCloseTime
	if reopens(cause) {
		limit = reopenCloseTime
	}
	limit = cmp.Or(p.cfg.StopTime, limit)
	timer := time.AfterFunc(limit, func() { p.abort(fmt.Errorf("%w; the store did not then close within %v", cause, limit)) })
	return func() { timer.Stop() }
}

// reopens reports whether the process goes on after its store has ended with err.
func reopens(err error) bool { return errors.Is(err, state.ErrReopen) || damaged(err) }
