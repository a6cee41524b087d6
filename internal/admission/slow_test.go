package admission

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// pass moves the clock on, and ends a round of a loop that keeps up.
func (n node) pass(d time.Duration) {
	n.advance(d)
	n.EndRound(Round{Ended: n.now(), KeptUp: true})
}

func (n node) slowLines() string {
	var out strings.Builder
	n.LogSlowRequests(slog.New(slog.NewTextHandler(&out, nil)), n.now())
	return out.String()
}

func TestASlowRequestIsLoggedWithEachStageAndItsLimit(t *testing.T) {
	n := newNode(t, 0)
	req := put(100)
	req.WaitedMillis, req.Earlier = 60, []*api.Attempt{{NodeId: 4, EndedMillis: 20}, {NodeId: 5, Code: api.Code_CODE_NOT_HOLDER, SentMillis: 20, EndedMillis: 55}}
	n.SetBacklog(Backlog{Bytes: maxHolderBacklog + 1})
	n.add(n.NewClient(nil), "p", req, 1)
	n.pass(400 * time.Millisecond)
	n.noteLimits(n.now())
	n.SetBacklog(Backlog{})
	job := n.expect("once the backlog has gone", "p")[0]
	job.Park()
	n.pass(100 * time.Millisecond)
	job.Requeue()
	n.expect("once the range has a holder", "p")
	n.pass(30 * time.Millisecond)
	job.Describe(&api.Response{RangeId: 7})
	job.Finish(0)

	const want = "mostly=queue count=1 slowest=590ms sender=60ms queue=400ms parked=100ms running=30ms limit=backlog class=write range=7 outcome=OK"
	const trail = `earlier="node 4 no answer 0-20ms, node 5 CODE_NOT_HOLDER 20-55ms"`
	if got := n.slowLines(); !strings.Contains(got, want) || !strings.Contains(got, trail) {
		t.Errorf("logged %q, want %q and %q", got, want, trail)
	}
}

func TestTheSlowLogHasOneLineASecondForAStage(t *testing.T) {
	n := newNode(t, 0)
	serve := func(count int, after time.Duration) {
		n.add(n.NewClient(nil), "", balance, count)
		n.add(n.NewClient(nil), "", internal, 1) // A node's own requests do not count.
		n.pass(after)
		for _, job := range n.start() {
			job.Finish(0)
		}
	}
	if serve(100, slowAfter-1); n.slowLines() != "" {
		t.Error("requests that were not slow were logged")
	}
	if serve(100, slowAfter); n.slowLines() != "" {
		t.Error("the log was written twice in a second")
	}
	serve(50, slowLogEvery-slowAfter)
	if got := n.slowLines(); strings.Count(got, "\n") != 1 || !strings.Contains(got, "count=150 slowest=750ms") {
		t.Errorf("logged %q, want one line for all 150", got)
	}
}

func TestARefusalNamesTheLimitThatHeldTheRequest(t *testing.T) {
	n := newNode(t, 0)
	n.SetBacklog(Backlog{Bytes: maxHolderBacklog + 1})
	deaf := n.NewClient(nil)
	deaf.Hold(clientUnread)
	n.add(deaf, "", balance, 1)
	n.add(n.NewClient(nil), "", post, 2)
	n.add(n.NewClient(nil), "", balance, 3)
	n.pass(maxWait + 1)
	n.noteLimits(n.now())
	for _, ticket := range n.queues.expire(n.now()) {
		n.Refuse(ticket.expiry())
	}
	if got := n.RefusalsByReason(); got["unread_responses"] != 1 || got["backlog"] != 2 || got["turn"] != 3 || n.Refusals() != 6 {
		t.Errorf("counted %v, and %d in all", got, n.Refusals())
	}
}

func TestAQueuedRequestKeepsOnlyItsLatestAttempts(t *testing.T) {
	n, req := newNode(t, 0), put(100)
	for node := range uint32(1000) {
		req.Earlier = append(req.Earlier, &api.Attempt{NodeId: node})
	}
	if n.add(n.NewClient(nil), "", req, 1); len(req.Earlier) != LongestTrail || req.Earlier[LongestTrail-1].NodeId != 999 {
		t.Errorf("it keeps %v", req.Earlier)
	}
}
