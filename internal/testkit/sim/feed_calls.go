package sim

import (
	"errors"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/store/changes"
)

const (
	// pullSilence is how long a consumer waits for a response.
	pullSilence = time.Second
	pullEvery   = 50 * time.Millisecond
)

// pull is one Pull call, from a consumer to a process. Its messages arrive in order.
type pull struct {
	*consumer
	node ranges.NodeID
	// server is nil if the node was down.
	server  *process
	session *changes.Session
	delay   time.Duration
	heardAt time.Duration
	// over means that the consumer has given the call up, and failed that the node has ended it.
	over, failed bool
}

func (c *consumer) newPull(node ranges.NodeID) *pull {
	p := &pull{consumer: c, node: node, server: c.find(node), delay: time.Duration(c.lots.Int64N(int64(40 * time.Millisecond))), heardAt: c.now}
	p.tend()
	return p
}

func (p *pull) tend() {
	if p.now-p.heardAt > pullSilence {
		p.receive(nil, errConnection)
	}
	if !p.over {
		p.atNode(p.serve)
		p.after(pullEvery, p.tend)
	} else if p.session != nil {
		p.session.Close()
	}
}

// atNode runs do when the node can, and ends the call with any error.
func (p *pull) atNode(do func() error) {
	if p.server == nil {
		return
	}
	p.server.do(func() {
		if p.over || p.failed {
			return
		}
		if err := do(); err != nil {
			p.failed = true
			p.after(p.delay, func() { p.receive(nil, err) })
		}
	})
}

func (p *pull) send(req *api.PullRequest) {
	p.after(p.delay, func() { p.atNode(func() error { return p.subscribe(req) }) })
}

func (p *pull) subscribe(req *api.PullRequest) error {
	if p.session == nil {
		var err error
		if p.session, err = p.server.store.Changes.NewSession(req.Feed); err != nil {
			return err
		}
	}
	return p.session.Subscribe(req)
}

func (p *pull) serve() error {
	if p.session == nil {
		return nil
	}
	resp, _, err := p.session.Step()
	if resp != nil {
		p.after(p.delay, func() { p.receive(resp, nil) })
	}
	return err
}

func (p *pull) receive(resp *api.PullResponse, err error) {
	switch {
	case p.over:
		return
	case errors.Is(err, feed.ErrRewritten), errors.Is(err, feed.ErrInvalid):
		p.end(err)
	case err != nil:
		p.over = true
		delete(p.calls, p.node)
		p.tracker.Fail(p.node, clock.Mono(p.now))
	default:
		p.heardAt = p.now
		p.tracker.Receive(p.node, resp)
		for _, pulled := range resp.Changes {
			p.deliver(&api.FeedResponse{Changes: []*api.Change{pulled.Change}})
		}
	}
	p.step()
}
