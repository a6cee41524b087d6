package system

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"
)

// patience bounds one attempt of routine work. It outlasts a failover.
const patience = 4 * time.Second

// Repeat runs work at once, and then about every period, until ctx ends. Pauses
// vary by a fifth so that nodes which started together drift apart. It logs when
// the work starts to fail and when it recovers, not each failure.
func Repeat(ctx context.Context, logger *slog.Logger, what string, period time.Duration, work func(context.Context) error) {
	for failing := false; ; {
		attempt, cancel := context.WithTimeout(ctx, patience)
		err := work(attempt)
		cancel()
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && !failing:
			logger.Warn("routine work is failing, and will be retried", "work", what, "error", err)
		case err == nil && failing:
			logger.Info("routine work has recovered", "work", what)
		}
		failing = err != nil
		if !Pause(ctx, period-period/10+rand.N(period/5)) {
			return
		}
	}
}
