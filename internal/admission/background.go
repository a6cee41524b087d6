package admission

import (
	"context"
	"io"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

const (
	// On a busy node, background work goes at one part in backgroundShare of its pace. It
	// never stops, so that a cluster which is always busy still repairs itself.
	backgroundShare = 10
	// A node counts as busy for busyFor after it has held requests back.
	busyFor = time.Second
	// maxRest keeps one slow step from putting work off for long after the load has gone.
	maxRest = time.Second
	// paceBytes is how much a paced writer takes between two looks at the load.
	paceBytes = 64 << 10
)

// Busy reports whether the node is holding requests back, for want of CPU or for its backlog.
func (c *Controller) Busy() bool {
	now := c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gate.shutFor(now) > 0 || c.gate.heldWithin(busyFor, now) || c.backlog.Strain() >= health.Lagging
}

// Short reports whether the node is short of CPU, or is holding requests back.
func (c *Controller) Short() bool {
	c.mu.Lock()
	short := c.gate.shortOfCPU
	c.mu.Unlock()
	return short || c.Busy()
}

// Share returns how much background work to do now, of the usual amount.
func (c *Controller) Share(usual int) int {
	if c.Busy() {
		return usual / backgroundShare
	}
	return usual
}

// Places returns how many background jobs may run now, of the usual number. A job such as a
// move cannot pause once it has begun, and most of its cost comes later and on other nodes.
// So jobs give way as soon as the node is short of CPU, before any request is held back.
func (c *Controller) Places(usual int) int {
	if c.Short() {
		return (usual + backgroundShare - 1) / backgroundShare
	}
	return usual
}

// Pacer makes one piece of background work give way to requests. Only one goroutine may use it.
type Pacer struct {
	controller *Controller
	since      clock.Mono
}

// NewPacer returns a pacer for work that starts now. With a nil controller it never pauses.
func (c *Controller) NewPacer() *Pacer {
	if c == nil {
		return nil
	}
	return &Pacer{c, c.now()}
}

// rest returns how long to pause for the work that has been done since the last pause.
func (p *Pacer) rest() time.Duration {
	if !p.controller.Busy() {
		return 0
	}
	return min((backgroundShare-1)*p.controller.now().Sub(p.since), maxRest)
}

// Yield is called between steps, and pauses while the node is busy. The error is the context's.
func (p *Pacer) Yield(ctx context.Context) error {
	if p == nil {
		return ctx.Err()
	}
	if rest := p.rest(); rest > 0 {
		select {
		case <-time.After(rest):
		case <-ctx.Done():
		}
	}
	p.since = p.controller.now()
	return ctx.Err()
}

// Writer returns a writer that yields as it goes.
func (p *Pacer) Writer(ctx context.Context, to io.Writer) io.Writer {
	return &pacedWriter{pacer: p, ctx: ctx, to: to}
}

type pacedWriter struct {
	pacer   *Pacer
	ctx     context.Context
	to      io.Writer
	written int
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	if w.written += len(data); w.written >= paceBytes {
		w.written = 0
		if err := w.pacer.Yield(w.ctx); err != nil {
			return 0, err
		}
	}
	return w.to.Write(data)
}
