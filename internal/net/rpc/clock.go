package rpc

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// ClockKey is the metadata, or the HTTP header, in which a caller gives its wall clock in Unix milliseconds. That
// shows a node that it has been frozen, even if its neighbours have been too.
const ClockKey = "leasekeeper-clock"

// leastMillis is in 1973. A time in seconds is below it, and would never show a node anything.
const leastMillis = 100_000_000_000

// CallersClock returns zero if the caller has given none.
func CallersClock(ctx context.Context) (clock.Wall, error) {
	given := metadata.ValueFromIncomingContext(ctx, ClockKey)
	if len(given) == 0 {
		return 0, nil
	}
	millis, err := strconv.ParseInt(given[0], 10, 64)
	if err != nil || millis < leastMillis || millis > math.MaxInt64/int64(time.Millisecond) {
		return 0, fmt.Errorf("the header %s must be the time in Unix milliseconds, not %.40q", ClockKey, given[0])
	}
	return clock.Wall(millis * int64(time.Millisecond)), nil
}
