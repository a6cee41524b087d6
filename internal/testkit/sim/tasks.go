package sim

import (
	"context"
	"time"
)

// tasks runs code that blocks, such as package ledger, on virtual time. Each task has a goroutine, but it runs
// only while the simulation's own waits for it to block or end. So the same seed still gives the same run.
type tasks struct {
	*world
	// yielded takes control back from the running task.
	yielded chan struct{}
}

// block suspends the running task. The simulation then calls start, and the task goes on when it calls resume.
func (t *tasks) block(start func(resume func())) {
	resumed := make(chan struct{})
	t.after(0, func() {
		start(func() {
			t.after(0, func() { close(resumed); <-t.yielded })
		})
	})
	t.yielded <- struct{}{}
	<-resumed
}

// Go starts a task. Only one other task may wait for it.
func (t *tasks) Go(task func()) (wait func()) {
	ended, resumeWaiter := false, func() {}
	t.after(0, func() {
		go func() {
			task()
			ended = true
			resumeWaiter()
			t.yielded <- struct{}{}
		}()
		<-t.yielded
	})
	return func() {
		t.block(func(resume func()) {
			if resumeWaiter = resume; ended {
				resume()
			}
		})
	}
}

// Sleep sleeps for all of d, even if ctx ends.
func (t *tasks) Sleep(ctx context.Context, d time.Duration) bool {
	t.block(func(resume func()) { t.after(d, resume) })
	return ctx.Err() == nil
}

type deadlineKey struct{}

// WithTimeout sets a deadline in virtual time, which only timeLeft sees.
func (t *tasks) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithValue(ctx, deadlineKey{}, t.now+d), func() {}
}

func (t *tasks) timeLeft(ctx context.Context, otherwise time.Duration) time.Duration {
	if deadline, set := ctx.Value(deadlineKey{}).(time.Duration); set {
		return deadline - t.now
	}
	return otherwise
}
