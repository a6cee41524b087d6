package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/ledger"
)

// maxExamples is how many problems of each sort are described.
const maxExamples = 10

// Problems counts what went wrong, and describes the first few.
type Problems struct {
	// Wrong counts answers that a correct ledger cannot give.
	Wrong         int64    `json:"wrong"`
	WrongExamples []string `json:"wrong_examples,omitempty"`
	// Failed counts requests that got an error or no answer in time.
	Failed         int64    `json:"failed"`
	FailedExamples []string `json:"failed_examples,omitempty"`
}

// Err is nil if there were no problems.
func (p Problems) Err() error {
	switch {
	case p.Wrong > 0:
		return fmt.Errorf("%d wrong answers and %d failed requests; the first wrong answer: %s", p.Wrong, p.Failed, first(p.WrongExamples))
	case p.Failed > 0:
		return fmt.Errorf("%d failed requests; the first: %s", p.Failed, first(p.FailedExamples))
	}
	return nil
}

func first(examples []string) string {
	if len(examples) == 0 {
		return "not recorded"
	}
	return examples[0]
}

// problemLog is safe for concurrent use.
type problemLog struct {
	mu sync.Mutex
	p  Problems
}

// allAccounts is the subject of a problem that is in no one account.
type allAccounts struct{}

func (allAccounts) String() string { return "all accounts" }

func (l *problemLog) add(m fmt.Stringer, what string, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	count, examples := &l.p.Failed, &l.p.FailedExamples
	if isWrong(err) {
		count, examples = &l.p.Wrong, &l.p.WrongExamples
	}
	*count++
	if len(*examples) < maxExamples {
		*examples = append(*examples, fmt.Sprintf("%s %v %s: %v", time.Now().Format("15:04:05.000"), m, what, err))
	}
}

func (l *problemLog) failures() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.p.Failed
}

func (l *problemLog) snapshot() Problems {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.p
	p.WrongExamples, p.FailedExamples = slices.Clone(p.WrongExamples), slices.Clone(p.FailedExamples)
	return p
}

// checksAtOnce gives about 10,000 calls a second from the furthest region.
const checksAtOnce = 1024

// checks runs the calls that are made outside the timed traffic. It logs a wrong
// answer and goes on. It stops at the first call that fails, because on a dead
// cluster each of the rest would wait out its timeout too.
type checks struct {
	ctx     context.Context
	group   *errgroup.Group
	log     *problemLog
	timeout time.Duration
}

func newChecks(ctx context.Context, log *problemLog, timeout time.Duration) checks {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checksAtOnce)
	return checks{ctx: ctx, group: group, log: log, timeout: timeout}
}

// start runs check when there is room, and reports whether to start more. A
// merchant may have any number of entries, so the timeout starts afresh each
// time that check calls progressed. It also grows by the time taken so far, since an
// audit shows no progress while it reads the IDs, of which each entry has one.
func (c checks) start(m ledger.Merchant, check func(ctx context.Context, progressed func()) error) bool {
	more := c.ctx.Err() == nil
	c.group.Go(func() error {
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		began, watchdog := time.Now(), time.AfterFunc(c.timeout, cancel)
		err := ctx.Err()
		if err == nil {
			err = check(ctx, func() { watchdog.Reset(c.timeout + time.Since(began)) })
		}
		switch inTime := watchdog.Stop(); {
		case isWrong(err):
			c.log.add(m, "check", err)
		case err != nil && !inTime:
			return fmt.Errorf("%v: no answer within %v: %w", m, c.timeout, err)
		case err != nil:
			return fmt.Errorf("%v: %w", m, err)
		}
		return nil
	})
	return more
}

func (c checks) wait() error { return c.group.Wait() }
