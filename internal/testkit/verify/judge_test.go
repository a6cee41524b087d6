package verify

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/internal/testkit/books"
	"tallybrook.example/leasekeeper/internal/testkit/checker"
	"tallybrook.example/leasekeeper/internal/testkit/instant"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/periods"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// newRound returns a timed round of a run that has no cluster.
func newRound(t *testing.T) *round {
	log := &timeline{began: time.Now(), out: io.Discard}
	return &round{plan: plan{timed: true}, run: &run{
		opts: Options{Story: io.Discard}, dir: t.TempDir(), cluster: new(lab.Cluster), log: log, watch: &watch{log: log, held: make([]int, 2)},
	}}
}

// holder is a node that always lists one lease of range 1.
func holder(t *testing.T, id lab.NodeID, sequence int, system bool) lab.Node {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"leases":[{"range":1,"seq":%d,"system":%v}]}`, sequence, system)
	}))
	t.Cleanup(server.Close)
	return lab.Node{ID: id, HTTP: server.Listener.Addr().String()}
}

// orphan leaves a range on a disabled node for some time, and judges the round.
func orphan(system, quiet bool, d time.Duration) func(*testing.T, *round) error {
	return func(t *testing.T, r *round) error {
		victim := holder(t, 1, 1, system)
		r.quiet = quiet
		r.watch.poll(t.Context(), victim)
		r.watch.disbelieve([]lab.NodeID{victim.ID})
		r.log.began = r.log.began.Add(-d)
		r.watch.poll(t.Context(), victim)
		r.watch.poll(t.Context(), holder(t, 2, 2, system))
		return r.judgeTimes(0)
	}
}

// wrote judges one marked put, after which the group was empty.
func wrote(told checker.Outcome, applied int64) func(*testing.T, *round) error {
	return func(_ *testing.T, r *round) error {
		g := newGroup("a{1}", 1)
		g.history.Marks = checker.Marks{1: applied}
		return r.judgeGroup(closedGroup{g, checker.Told{1: told}})
	}
}

func TestEachPromiseCanBeBroken(t *testing.T) {
	cases := []struct {
		claim string
		do    func(*testing.T, *round) error
	}{
		{"no two nodes", func(t *testing.T, r *round) error {
			old := holder(t, 1, 1, false)
			r.watch.disbelieve([]lab.NodeID{old.ID})
			r.watch.poll(t.Context(), holder(t, 2, 2, false))
			r.log.began = r.log.began.Add(-time.Millisecond)
			r.watch.poll(t.Context(), old)
			return r.judgeRecords()
		}},
		{"linearizable", func(_ *testing.T, r *round) error {
			g := newGroup("a{1}", 1)
			g.seen = checker.State{{Value: 7, Version: 1}}
			g.forget()
			g.history.Ops = []checker.Op{{Request: checker.ReadAll, Answer: checker.Answer{Outcome: checker.Done, Results: []checker.Result{{}}}}}
			if err := r.judgeGroup(closedGroup{group: g}); err != nil {
				return err
			}
			_, err := os.Stat(filepath.Join(r.dir, "history-1.html"))
			return err
		}},
		{"serializable", func(_ *testing.T, r *round) error {
			r.transactions = books.New([]string{"a}"})
			r.judgeBooks([][]*client.KeyValue{{{Key: []byte("a}head"), Value: []byte("0 5 0")}}})
			return nil
		}},
		{"acknowledged writes", wrote(checker.Done, 0)},
		{"refused writes", wrote(checker.Refused, 1)},
		{"money", func(_ *testing.T, r *round) error {
			r.judgeTraffic(workload.Report{Problems: workload.Problems{Wrong: 1, WrongExamples: []string{"doubled"}}})
			return nil
		}},
		{"transfers and holds", func(_ *testing.T, r *round) error { return r.judgeBank(bank.ErrBroken) }},
		{"no capture or refund", func(_ *testing.T, r *round) error { return r.judgeBank(bank.ErrOriginal) }},
		{"a closed day", func(_ *testing.T, r *round) error { return r.judgeClosed(periods.ErrBroken) }},
		{"a feed", func(_ *testing.T, r *round) error {
			(&consumer{run: r.run}).conclude([]*client.KeyValue{{Key: []byte("never delivered")}})
			return nil
		}},
		{"no traffic: system", orphan(true, true, 3001*time.Millisecond)},
		{"no traffic: user", orphan(false, true, 10001*time.Millisecond)},
		{"under load: system", orphan(true, false, 3001*time.Millisecond)},
		{"under load: user", orphan(false, false, 10001*time.Millisecond)},
		{"requests are answered", func(_ *testing.T, r *round) error {
			r.groups = []*group{newGroup("a{1}", 1)}
			r.groups[0].history.Ops = []checker.Op{{Request: checker.ReadAll, Answer: checker.Answer{Outcome: checker.Refused}}}
			r.judgeTraffic(workload.Report{})
			return nil
		}},
		{"home", func(_ *testing.T, r *round) error { return r.judgeTimes(61 * time.Second) }},
		{"clocks", func(_ *testing.T, r *round) error {
			r.judgeClocks(time.Now().Add(-61 * time.Second))
			return nil
		}},
		{"damage is", func(_ *testing.T, r *round) error {
			return r.judgePlanted(planted{"a{1}", []byte("right")}, &client.KeyValue{Value: []byte("sight")}, nil)
		}},
		{"twins", func(t *testing.T, r *round) error {
			r.judgeStranger(t.Context(), "a twin", holder(t, 0, 1, false))
			return nil
		}},
		{"a restore", func(_ *testing.T, r *round) error { return r.judgeRestored(1, instant.ErrNeverExisted) }},
		{"any moment", func(_ *testing.T, r *round) error {
			moment := time.Now()
			late := ticker{round: r}
			late.findCut([]tick{{sent: moment.Add(time.Minute)}}, []bool{true}, moment)
			return nil
		}},
		{"crashes", func(_ *testing.T, r *round) error {
			if err := os.CopyFS(filepath.Join(r.dir, labDir), fstest.MapFS{"n1.log": {Data: []byte("started\npanic: lease sequence fell\n")}}); err != nil {
				return err
			}
			return r.judgeRecords()
		}},
	}
	if promises := new(tally).promises(); len(cases) != len(promises) {
		t.Errorf("there are %d promises and %d cases", len(promises), len(cases))
	}
	for _, c := range cases {
		t.Run(c.claim, func(t *testing.T) {
			r := newRound(t)
			if err := c.do(t, r); err != nil {
				t.Fatal(err)
			}
			result := Result{Promises: r.tally.promises()}
			for _, p := range result.Promises {
				if (p.Verdict == Broken) != strings.Contains(p.Claim, c.claim) {
					t.Errorf("%q is %s: %v", p.Claim, p.Verdict, p.Examples)
				}
			}
			if result.Err() == nil {
				t.Error("the run passed")
			}
		})
	}
}

func TestNothingHoldsWithoutEvidence(t *testing.T) {
	promises := new(tally).promises()
	if slices.ContainsFunc(promises, func(p Promise) bool { return p.Verdict != Untested }) {
		t.Errorf("an empty run gives %v", promises)
	}
	if (Result{Promises: promises, Unfinished: "interrupted"}).Err() == nil {
		t.Error("an unfinished run passed")
	}
}

func TestOnlyAWholeClusterMayLoseAnotherDisk(t *testing.T) {
	for name, spoil := range map[string]func(*api.StatusResponse){
		"":                    func(*api.StatusResponse) {},
		"a silent node":       func(s *api.StatusResponse) { s.Nodes[0].Vitals = nil },
		"a node not ready":    func(s *api.StatusResponse) { s.Nodes[0].Vitals.NotReady = "loading" },
		"a lost disk's share": func(s *api.StatusResponse) { s.Nodes[1].Mark = api.NodeMark_NODE_MARK_REPLACED },
		"a missing lease":     func(s *api.StatusResponse) { s.User.Leased-- },
		"missing keys":        func(s *api.StatusResponse) { s.MissingCount++ },
		"a damaged replica":   func(s *api.StatusResponse) { s.Findings = []*api.RangeGroup{{Count: 1}} },
		"a missing replica":   func(s *api.StatusResponse) { s.System.UnderReplicated++ },
	} {
		status := &api.StatusResponse{
			Nodes: []*api.NodeSummary{
				{Node: &api.NodeAddress{Id: 10, Addr: "a"}, Vitals: new(api.NodeVitals)},
				{Node: &api.NodeAddress{Id: 1, Addr: "a"}, Mark: api.NodeMark_NODE_MARK_DECOMMISSIONED},
			},
			User: &api.RangeCounts{Total: 3, Leased: 3}, System: &api.RangeCounts{Total: 3, Leased: 3},
		}
		spoil(status)
		if ids, err := whole(status, []string{"a"}); (name == "") != (err == nil && ids["a"] == 10) {
			t.Errorf("with %q: got %v, %v", name, ids, err)
		}
	}
}

func TestBadOptionsTouchNothing(t *testing.T) {
	used := t.TempDir()
	if err := os.WriteFile(filepath.Join(used, "precious"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	fresh := filepath.Join(used, "new")
	for want, opts := range map[string]Options{
		"is not empty":     {Rate: 100, Dir: used},
		`called "meteor"`:  {Rate: 100, Dir: fresh, Faults: []string{"kill", "meteor"}},
		"the rate must be": {Dir: fresh},
		"negative":         {Rate: 100, Dir: fresh, Duration: -1},
		"at least 5":       {Rate: 100, Dir: fresh, Nodes: 3, Ranges: 3, Port: 1},
	} {
		opts.Story = io.Discard
		if _, err := Run(t.Context(), opts); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
	if entries, err := os.ReadDir(used); err != nil || len(entries) != 1 {
		t.Errorf("the directory now has %v (%v)", entries, err)
	}
}
