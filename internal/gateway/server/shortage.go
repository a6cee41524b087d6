package server

import (
	"time"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
)

// shortage returns a Short for one quota.Laggards. Memory that is in use harms nobody until the node refuses a request.
func shortage(controller *admission.Controller, inUse func() bool) func() bool {
	var refusals uint64
	var askedAt, refusedAt time.Time
	return func() bool {
		// It is asked only while callers hold memory, and refusals from before that are not their doing.
		count := controller.Refusals()
		if count != refusals && time.Since(askedAt) < quota.StallTime {
			refusedAt = time.Now()
		}
		refusals, askedAt = count, time.Now()
		return time.Since(refusedAt) < quota.Patience && inUse()
	}
}
