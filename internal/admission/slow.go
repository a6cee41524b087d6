package admission

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A request is slow from slowAfter on. That is more than a write takes at the longest round
	// trip that the defaults allow for.
	slowAfter = 250 * time.Millisecond
	// slowLogEvery bounds the log of slow requests to one line a second for each stage.
	slowLogEvery = time.Second
	// LongestTrail is how many of a request's earlier attempts the log shows.
	LongestTrail = 8
)

// stage is one part of a request's time.
type stage uint8

const (
	// inSender is the time before this attempt was sent: behind the sender's window, or in earlier attempts.
	inSender stage = iota
	inQueue
	// whileParked is the wait for a lease, a lock or another node.
	whileParked
	// whileRunning is the rest. For a write it includes replication and applying.
	whileRunning

	stages
)

var stageNames = [stages]string{inSender: "sender", inQueue: "queue", whileParked: "parked", whileRunning: "running"}

// times is where one request's time has gone.
type times struct {
	// arrived is zero for a request that no user waits for. changed is when it last left a queue.
	arrived, changed       clock.Mono
	sender, queued, parked time.Duration
	// limit is the last to have held it in a queue.
	limit   Limit
	code    api.Code
	rangeID uint64
	earlier []*api.Attempt
}

// trail describes the earlier attempts, as in "node 4 no answer 0-93ms, node 17 CODE_NOT_HOLDER 93-125ms".
func (t *times) trail() string {
	attempts := make([]string, len(t.earlier))
	for i, a := range t.earlier {
		outcome := "no answer"
		if a.Code != 0 {
			outcome = a.Code.String()
		}
		attempts[i] = fmt.Sprintf("node %d %s %d-%dms", a.NodeId, outcome, a.SentMillis, a.EndedMillis)
	}
	return strings.Join(attempts, ", ")
}

// slowRequests sums up the slow requests that spent the most time in one stage, and describes the slowest.
type slowRequests struct {
	count  int
	took   time.Duration
	stages [stages]time.Duration
	class  class
	times  times
	// unanswered and unread are its client's requests at this node, and the bytes of its responses
	// that had yet to leave. A large unread shows that the way back is the bottleneck.
	unanswered int
	unread     int64
}

// slowLog gathers slow requests until they are logged.
type slowLog struct {
	byStage  [stages]slowRequests
	loggedAt clock.Mono
}

// Describe tells the ticket how its request ended, for the log of slow requests.
func (t *Ticket) Describe(resp *api.Response) {
	t.times.code, t.times.rangeID = resp.Error.GetCode(), max(resp.RangeId, resp.Error.GetRange().GetId())
}

// note counts a request that is being finished, if it was slow.
func (l *slowLog) note(t *Ticket, now clock.Mono) {
	here := max(now, t.times.changed).Sub(t.times.arrived)
	if t.times.arrived == 0 || t.times.sender+here < slowAfter {
		return
	}
	t.endParking(now)
	spent := [stages]time.Duration{t.times.sender, t.times.queued, t.times.parked, max(here-t.times.queued-t.times.parked, 0)}
	worst := &l.byStage[slices.Index(spent[:], slices.Max(spent[:]))]
	if worst.count++; t.times.sender+here > worst.took {
		*worst = slowRequests{worst.count, t.times.sender + here, spent, t.class, t.times, t.client.open, t.client.unread.Load()}
	}
}

// endParking counts the time for which the request has been parked, if it is.
func (t *Ticket) endParking(now clock.Mono) {
	if t.standing == parked {
		t.times.parked += max(now.Sub(t.times.changed), 0)
	}
}

// LogSlowRequests reports the slow requests since it last did, unless that was within a second.
func (c *Controller) LogSlowRequests(log *slog.Logger, now clock.Mono) {
	var found [stages]slowRequests
	c.mu.Lock()
	if now.Sub(c.slow.loggedAt) >= slowLogEvery {
		found, c.slow = c.slow.byStage, slowLog{loggedAt: now}
	}
	c.mu.Unlock()
	for mostly, s := range found {
		if s.count == 0 {
			continue
		}
		fields := []any{"mostly", stageNames[mostly], "count", s.count, "slowest", s.took.Round(time.Millisecond)}
		for stage, spent := range s.stages {
			fields = append(fields, stageNames[stage], spent.Round(time.Millisecond))
		}
		outcome := "OK"
		if s.times.code != 0 {
			outcome = s.times.code.String()
		}
		log.Info("slow requests", append(fields, "limit", s.times.limit, "class", s.class, "range", s.times.rangeID,
			"outcome", outcome, "unanswered", s.unanswered, "unsent_bytes", s.unread, "earlier", s.times.trail())...)
	}
}
