package demo

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

type measured struct {
	failure drill.Failure
	back    drill.Return
	traffic workload.Report
}

func atTheLimits() measured {
	return measured{
		drill.Failure{Orphaned: lab.Counts{User: 1, System: 1}, Recovery: lab.Recovery{System: drill.SystemLimit, User: drill.UserLimit}},
		drill.Return{Home: drill.HomeLimit},
		workload.Report{Phase: workload.Finished, Answered: 1, Touched: 1, Reconciled: 1},
	}
}

func (m measured) verdict() error { return judge([]drill.Failure{m.failure}, m.back, m.traffic).Err() }

func TestEachBrokenPromiseFailsTheDemo(t *testing.T) {
	if err := atTheLimits().verdict(); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*measured){
		"a late system lease": func(m *measured) { m.failure.Recovery.System++ },
		"a late user lease":   func(m *measured) { m.failure.Recovery.User++ },
		"late home":           func(m *measured) { m.back.Home++ },
		"no traffic":          func(m *measured) { m.traffic.Answered = 0 },
		"a failed request":    func(m *measured) { m.traffic.Failed++ },
		"a wrong answer":      func(m *measured) { m.traffic.Wrong++ },
		"a merchant left out": func(m *measured) { m.traffic.Touched++ },
		"unfinished checks":   func(m *measured) { m.traffic.Phase = workload.Checking },
	} {
		m := atTheLimits()
		spoil(&m)
		if m.verdict() == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestTheBarShowsASingleLease(t *testing.T) {
	for want, leases := range map[string]lab.Counts{
		"████████████████████████": {User: 1200, Home: 1200},
		"██████████████████████▒·": {User: 1199, Home: 1198},
		"························": {},
	} {
		if got := new(story).bar(leases, 1200); got != want {
			t.Errorf("%+v: got %s, want %s", leases, got, want)
		}
	}
}
