package server

import (
	"context"
	"hash/maphash"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
)

var callerSeed = maphash.MakeSeed()

// callerOf names the connection of a call. It is never 0, which stands for a node's own requests.
func callerOf(ctx context.Context) admission.CallerID {
	return admission.CallerID(maphash.String(callerSeed, addressOf(ctx))) | 1
}

// name says who sent req. Only a node is believed when it names another, since a client that
// claimed to be many would get the memory of many. Nor may a client call its request urgent.
func (s *Server) name(req *api.Request, sender admission.CallerID) {
	if !s.cfg.System {
		req.Caller, req.Urgent = uint32(sender), false
	}
}
