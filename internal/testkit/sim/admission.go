package sim

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// admitting is what a process needs to pass its clients' requests through the store's admission controller.
type admitting struct {
	// connections has one for each region's clients.
	connections [len(regions)]*admission.Client
	// timers counts those that the controller has set. Only the last one fires.
	timers int
}

// StartWorker implements admission.Scheduler. Requests queue meanwhile on a machine that is short of CPU.
func (p *process) StartWorker(work func()) { p.after(p.lag, func() { p.do(work) }) }

// SetTimer implements admission.Scheduler.
func (p *process) SetTimer(d time.Duration, tick func()) {
	p.timers++
	if tick == nil {
		return
	}
	set := p.timers
	p.after(d, func() {
		p.do(func() {
			if p.timers == set {
				tick()
			}
		})
	})
}

// admit stands for a session. It queues a request, or answers it with the controller's refusal.
func (p *process) admit(region int, req *api.Request, done func(*api.Response)) {
	if p.connections[region] == nil {
		p.connections[region] = p.store.Server.Admission().NewClient(nil)
	}
	p.admitOn(p.connections[region], req, done)
}

func (p *process) admitOn(connection *admission.Client, req *api.Request, done func(*api.Response)) {
	controller := p.store.Server.Admission()
	a := &admitted{process: p, connection: connection, req: req, done: done}
	if refused := a.connection.Add(&a.ticket, a, req, a.connection.Now()); refused != nil {
		done(controller.Refuse(refused))
	}
	a.connection.Start()
}

// admitted is a request that holds a ticket.
type admitted struct {
	ticket     admission.Ticket
	process    *process
	connection *admission.Client
	req        *api.Request
	done       func(*api.Response)
}

// Run implements admission.Job.
func (a *admitted) Run() {
	p := a.process
	serve := func() { p.store.Server.Serve(a.req, &a.ticket, a.answer) }
	if a.req.Id == nil && (p.stalls[loop.ChoreLane] > 0 || p.slowness > 0) {
		p.Go(loop.ChoreLane, serve) // The disk holds a read up.
	} else {
		serve()
	}
}

// Refuse implements admission.Job.
func (a *admitted) Refuse(why *admission.Refusal) {
	a.answer(a.process.store.Server.Admission().Refuse(why))
}

func (a *admitted) answer(resp *api.Response) {
	size := resp.SizeVT()
	a.done(resp)
	a.ticket.Finish(size)
	a.connection.Release(admission.ResponseCost(size))
}
