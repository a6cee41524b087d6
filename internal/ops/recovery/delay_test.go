package recovery

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// starter is a host that notes the term of the last range that it has started.
type starter struct {
	api.RecoveryClient
	term uint64
}

func (s *starter) Rebuild(_ context.Context, req *api.RebuildRequest, _ ...grpc.CallOption) (*api.RecoveryDone, error) {
	if !req.Prepare {
		s.term = req.Ranges[0].Term
	}
	return new(api.RecoveryDone), nil
}

// A client checks its ledger as soon as the first recovery's range has started. No survivor of the second has heard of the first.
func TestARecoveryWithNoEpochIsALeapAboveAnyThatAClientHasSeen(t *testing.T) {
	const promised = 1 << 20
	for name, ahead := range map[string]time.Duration{"a cluster made by init": 0, "a restored one that is ahead of the clock": time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var restore placement.Restore
			if ahead > 0 {
				restore.Revision, restore.FirstID = time.Now().Add(ahead).UnixMicro(), 1
				restore.Planned = clock.Wall(time.Now().UnixNano())
			}
			var terms [2]uint64
			for i := range terms {
				census, host := censusOf([]uint32{1}, []held{{node: 1, id: 9, generation: 3, term: 7}}), new(starter)
				census.Taken, census.View.Rules.Restore = time.Now(), restore
				plan, err := NewPlan(census, Options{})
				if err == nil {
					err = (&round{plan, Options{Dial: func(string) (api.RecoveryClient, error) { return host, nil }}}).rebuild(t.Context())
				}
				if !errors.Is(err, errRebuilding) {
					t.Fatal(err)
				}
				terms[i] = host.term
			}
			// The first range has had many leases by the time of the check.
			if checked := terms[0] + 100_000; terms[1] < checked+promised {
				t.Errorf("%s: the terms are %v", name, terms)
			}
		})
	}
}
