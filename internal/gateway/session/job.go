package session

import (
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
)

// job is a request that has been taken and not answered.
type job struct {
	ticket  admission.Ticket
	session *Session
	req     *api.Request
	// memory is nil unless req is in memory that can be used again.
	memory Memory
	// prerequisite is nil once the request has nothing to wait for.
	prerequisite Prerequisite
	// redirect is the store's answer, when what is left is to forward.
	redirect *api.Error
	// done is the method served. Jobs are reused with it, so that a request allocates nothing here.
	done func(*api.Response)
}

var spareJobs sync.Pool

func newJob(s *Session, req *api.Request, memory Memory) *job {
	j, ok := spareJobs.Get().(*job)
	if !ok {
		j = new(job)
		j.done = j.served
	}
	j.session, j.req, j.memory = s, req, memory
	return j
}

// free also frees the request's memory if the store is known to have finished with it.
func (j *job) free(storeIsDone bool) {
	if storeIsDone && j.memory != nil {
		j.memory.Free()
	}
	*j = job{done: j.done}
	spareJobs.Put(j)
}

// Run implements admission.Job.
func (j *job) Run() {
	s := j.session
	if j.prerequisite != nil {
		// This may be the node's driver, which must not wait for a disk.
		j.ticket.Park()
		go j.awaitPrerequisite()
		return
	}
	if j.redirect == nil {
		s.cfg.Store.Serve(j.req, &j.ticket, j.done)
		return
	}
	// The holder's controller paces it from here on.
	j.ticket.Park()
	// The router answers as soon as one attempt succeeds. Others may still be waiting in this node's
	// store, or being encoded, so the request's memory must never go to another request.
	j.memory = nil
	s.cfg.Forward(s.ctx, j.req, j.redirect, j.answer)
}

func (j *job) awaitPrerequisite() {
	if refused := j.prerequisite(j.session.ctx); refused != nil {
		j.answer(refused)
		return
	}
	j.prerequisite = nil
	j.ticket.Requeue()
}

// Refuse implements admission.Job.
func (j *job) Refuse(why *admission.Refusal) { j.finish(j.session.controller.Refuse(why), true) }

// served takes the store's answer.
func (j *job) served(resp *api.Response) {
	code := resp.Error.GetCode()
	elsewhere := code == api.Code_CODE_NOT_HOLDER || j.req.Unrouted && code == api.Code_CODE_WRONG_RANGE
	if elsewhere && j.req.Forward && j.session.cfg.Forward != nil {
		// This may be the store's loop, which must not wait for the router.
		j.redirect = resp.Error
		j.ticket.PassOn()
		return
	}
	j.answer(resp)
}

// answer allows for the store's failing a request that it has yet to finish with, such as a write whose outcome is unknown.
func (j *job) answer(resp *api.Response) { j.finish(resp, resp.Error == nil) }

func (j *job) finish(resp *api.Response, storeIsDone bool) {
	s, size := j.session, resp.SizeVT()
	if j.req.Space == api.Space_SPACE_USER && !j.ticket.HasRoom(size) {
		resp = s.controller.DropResult(j.req.Id != nil)
		size = resp.SizeVT()
	}
	j.ticket.Describe(resp)
	s.mu.Lock()
	s.requests--
	s.respond(j.req, resp, size)
	s.mu.Unlock()
	j.ticket.Finish(size)
	j.free(storeIsDone)
}
