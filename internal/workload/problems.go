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

func (l *problemLog) add(m ledger.Merchant, what string, err error) {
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

const (
	// checksAtOnce gives about 10,000 calls a second from the furthest region.
	checksAtOnce = 1024
	// auditTimeout allows for a merchant with several GB of entries.
	auditTimeout = 10 * time.Minute
)

// checks runs the calls that are made outside the timed traffic. It logs a wrong
// answer and goes on. It stops at the first call that fails, because on a dead
// cluster each of the rest would wait out its timeout too.
type checks struct {
	ctx   context.Context
	group *errgroup.Group
	log   *problemLog
}

func newChecks(ctx context.Context, log *problemLog) checks {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checksAtOnce)
	return checks{ctx: ctx, group: group, log: log}
}

// start runs check when there is room, and reports whether to start more.
func (c checks) start(m ledger.Merchant, timeout time.Duration, check func(context.Context) error) bool {
	more := c.ctx.Err() == nil
	c.group.Go(func() error {
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		defer cancel()
		err := ctx.Err()
		if err == nil {
			err = check(ctx)
		}
		if isWrong(err) {
			c.log.add(m, "check", err)
		} else if err != nil {
			return fmt.Errorf("%v: %w", m, err)
		}
		return nil
	})
	return more
}

func (c checks) wait() error { return c.group.Wait() }
