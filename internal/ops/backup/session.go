package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/cut"
	"tallybrook.example/leasekeeper/internal/store/cuts"
)

const (
	// pinLife is how long a node keeps a backup's pins with no word from the command,
	// which lists them every keepEvery.
	pinLife   = 15 * time.Second
	keepEvery = time.Second
	// spaceEvery is how often a node with pins looks at its free space.
	spaceEvery = 250 * time.Millisecond
)

var (
	errFinished  = errors.New("the command has released them")
	errAbandoned = fmt.Errorf("the command was silent for %v", pinLife)
	errNoSpace   = errors.New("the node's disk lost half of its free space during the backup")
)

// session is one backup's claim on one node.
type session struct {
	*cuts.Cut
	// pace is shared by the session's exports.
	pace *rate.Limiter
	// silence calls end, which releases the pins, unless it is reset in time.
	silence *time.Timer
	end     context.CancelCauseFunc
}

// sessions has the open sessions, whose number the store bounds.
type sessions struct {
	mu   sync.Mutex
	open map[cut.Epoch]*session
	// lastEnded and why explain the latest one to end.
	lastEnded cut.Epoch
	why       error
}

// start keeps c until the command releases it or falls silent, or the disk runs low.
func (all *sessions) start(node Node, epoch cut.Epoch, c *cuts.Cut, bytesPerSecond int64) *session {
	ctx, end := context.WithCancelCause(context.Background())
	s := &session{Cut: c, pace: newLimiter(bytesPerSecond), end: end, silence: time.AfterFunc(pinLife, func() { end(errAbandoned) })}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.open == nil {
		all.open = map[cut.Epoch]*session{}
	}
	all.open[epoch] = s

	go func() { end(guardSpace(ctx, node.freeBytes)) }()
	context.AfterFunc(ctx, func() {
		why := context.Cause(ctx)
		all.mu.Lock()
		delete(all.open, epoch)
		all.lastEnded, all.why = epoch, why
		all.mu.Unlock()
		s.silence.Stop()
		c.Release()
		if !errors.Is(why, errFinished) {
			node.Logger.Warn("released a backup's pins", "reason", why)
		}
	})
	return s
}

// guardSpace returns errNoSpace once half of the free space has gone, whatever took it.
// Pins keep overwritten and deleted values, and nothing else limits how many there are.
func guardSpace(ctx context.Context, freeBytes func() (uint64, error)) error {
	first, err := freeBytes()
	for free := first; err == nil; free, err = freeBytes() {
		if free < first/2 {
			return errNoSpace
		}
		if !system.Pause(ctx, spaceEvery) {
			return nil
		}
	}
	return fmt.Errorf("measuring the free space: %w", err)
}

// find returns the session, or a status of codes.NotFound.
func (all *sessions) find(epoch cut.Epoch) (*session, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	switch s := all.open[epoch]; {
	case s != nil:
		return s, nil
	case all.why != nil && all.lastEnded == epoch:
		return nil, status.Errorf(codes.NotFound, "the backup's pins are gone: %v", all.why)
	}
	return nil, status.Error(codes.NotFound, "the backup's pins are gone: the node has released them, or has restarted")
}
