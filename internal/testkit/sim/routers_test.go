package sim

import (
	"cmp"
	"flag"
	"fmt"
	"testing"
	"time"
)

var routerSeeds = flag.Uint64("router-seeds", 4, "how many seeds to run with real routers, twice each")

func TestRandomRunsWithRouters(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*routerSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first := RunWithRouters(seed, *verbose)
			t.Logf("%strace %08x: %+v", first.Timeline, first.Trace, first.Tally)
			if first.Violation != "" {
				t.Fatalf("seed %d fails %s\nreplay: go test ./internal/testkit/sim -run WithRouters -seed %[1]d -router-seeds 1", seed, first.Violation)
			}
			if first.Operations == 0 {
				t.Error("no call succeeded")
			}
			if second := RunWithRouters(seed, *verbose); first != second {
				t.Errorf("a second run gave trace %08x: %+v", second.Trace, second.Tally)
			}
		})
	}
}

func (s *script) routers(args []string) {
	s.startRouters(uint32(number(setting(args, "window", "0"))), s.names[setting(args, "beside", "")])
}

// series is the calls that routers are given, from the command series until the command served.
type series struct {
	calls []*call
	// requestsBefore is routing.requests when it began.
	requestsBefore int
}

func (s *script) startSeries(args []string) {
	v, g, region := map[string]verb{"get": get, "add": add}[args[0]], groupNamed(args[1]), regionNamed(args[2])
	if s.series == nil {
		s.series = &series{requestsBefore: s.routing.requests}
	}
	current := s.series
	s.every(duration(setting(args, "every", "20ms")), func() {
		if s.series != current {
			return
		}
		for range number(setting(args, "burst", "1")) {
			c := s.clients.newCall(g, v, 1)
			c.region, current.calls = region, append(current.calls, c)
			c.route()
		}
	})
}

func (s *script) served(args []string) {
	ended, limit, worst := s.series, duration(setting(args, "within", "")), time.Duration(0)
	s.series = nil
	s.advance(limit + time.Millisecond)
	for _, c := range ended.calls {
		worst = max(worst, cmp.Or(c.op.ended, s.now)-c.op.began)
	}
	percent := 100 * (s.routing.requests - ended.requestsBefore) / len(ended.calls)
	switch most := setting(args, "requests-per-100", ""); {
	case worst > limit:
		s.say("a call waited %v", worst)
	case most != "" && percent > number(most):
		s.say("100 calls took %d requests", percent)
	default:
		s.say("every call succeeds in time")
	}
}
