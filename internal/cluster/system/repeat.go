package system

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

const (
	// attemptTimeout bounds one attempt of routine work. It outlasts a failover.
	attemptTimeout = 4 * time.Second
	// warnAt lets one failure pass, as when nodes start together and the one that
	// was asked is not serving yet.
	warnAt = 2
)

// Repeat runs work at once, and then about every period, until ctx ends. Pauses
// vary by a fifth so that nodes which started together drift apart. It logs when
// the work starts to fail and when it recovers, not each failure.
func Repeat(ctx context.Context, logger *slog.Logger, what string, period time.Duration, work func(context.Context) error) {
	for failures := 0; ; {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := work(attempt)
		cancel()
		switch {
		case ctx.Err() != nil:
			return
		case err == nil:
			if failures >= warnAt {
				logger.Info("routine work has recovered", "work", what)
			}
			failures = 0
		default:
			if failures++; failures == warnAt {
				logger.Warn("routine work is failing, and will be retried", "work", what, "error", err)
			}
		}
		if !Rest(ctx, period-period/10+rand.N(period/5)) {
			return
		}
	}
}

// Rest is Pause between two rounds of routine work. It ends on the store's nearest tick, when the
// process wakes anyway, since waking up costs an idle node more than most such work does.
func Rest(ctx context.Context, about time.Duration) bool {
	return Pause(ctx, untilTick(time.Duration(clock.Monotonic()), about))
}

// untilTick lets work that is more frequent than ticks share as many of them as it can.
func untilTick(now, about time.Duration) time.Duration {
	step := health.Tick
	if about < 3*step/4 {
		step = about
	}
	return (now + about).Round(step) - now
}
