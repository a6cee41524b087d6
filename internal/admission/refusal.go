package admission

import (
	"time"

	"tallybrook.example/leasekeeper/api"
)

// Refusal says why a request did not run. It had no effect.
type Refusal struct {
	code   api.Code
	reason string
	// retryAfter is about how long the cause takes to pass. Even a refusal costs the node
	// the request's decoding, so a retry that comes sooner only prolongs the overload.
	retryAfter time.Duration
}

// A cause passes soon, unless large requests or responses have to go first.
const soon, later = 100 * time.Millisecond, 500 * time.Millisecond

func overloaded(reason string, retryAfter time.Duration) *Refusal {
	return &Refusal{api.Code_CODE_OVERLOADED, "overloaded: " + reason, retryAfter}
}

// These are all the reasons for which a node refuses work. The first few are found by the
// store, which alone knows each range.
var (
	// FollowersBehind protects renewals, which share each range's log with its writes.
	FollowersBehind = overloaded("most replicas of the range are short of CPU, or behind with their writes", soon)
	// OutrunsRepair lets a snapshot of a huge range finish before its log has grown too long.
	OutrunsRepair = overloaded("the range is written faster than one of its replicas can be repaired", soon)
	// WaitingForClock bounds the responses that wait for a peer's clock.
	WaitingForClock = overloaded("too many reads are waiting for a peer's clock", soon)
	// LeaseLeavingFullDisk is for a write that another replica will have room for.
	LeaseLeavingFullDisk = overloaded("the node's disk is nearly full, and the lease has yet to move to a node with room", soon)
	// DiskFull is for a write that needs space on a disk that has none to spare.
	DiskFull = &Refusal{code: api.Code_CODE_DISK_FULL, reason: "the node's disk is nearly full"}
	// NoRoomForResponse is for a result that callers' unread responses leave no room for.
	NoRoomForResponse = overloaded("responses that their callers have not read leave no memory for this one", later)
	// NoRoomToArrive is for a call whose Arrival was refused.
	NoRoomToArrive = overloaded("the memory for calls in flight is in use", later)
	// BeyondWindow is for a request that Client.Room has no room for.
	BeyondWindow = overloaded("too many of this caller's requests are unanswered", soon)

	waitedTooLong     = overloaded("the request waited too long behind this client's others, or for the node to catch up", soon)
	longWaitedTooLong = overloaded("the request is large or costly, and waited too long for its turn", later)
	noRoomForRequest  = overloaded("the memory for requests in flight is in use", soon)
	noRoomForLarge    = overloaded("the memory for large requests in flight is in use", later)
	noRoomToWork      = overloaded("the memory for requests that sort or read a great deal is in use", later)
	deletedKeys       = overloaded("the batch passes over many deleted keys, which are being cleared away", later)
	resultsKept       = overloaded("the node is keeping many large results for retries: read in a batch that does not write", time.Second)
	resultOnFullDisk  = &Refusal{code: api.Code_CODE_DISK_FULL, reason: "the node's disk is nearly full, and the result, " +
		"which is kept for retries, takes more space than the batch frees: delete more at once, and read in a separate batch"}
	callerGone = &Refusal{code: api.Code_CODE_UNAVAILABLE, reason: "the caller has gone"}
)

func (r *Refusal) Error() string { return r.reason }

// Refuse counts a refusal, and returns the response that tells its caller.
func (c *Controller) Refuse(r *Refusal) *api.Response {
	return &api.Response{Error: c.RefuseMany(r, 1)}
}

// RefuseMany counts the refusals of several requests, and returns the error for their responses.
func (c *Controller) RefuseMany(r *Refusal, requests int) *api.Error {
	if r.code == api.Code_CODE_OVERLOADED {
		c.refusals.Add(uint64(requests))
	}
	return &api.Error{Code: r.code, Message: r.reason, RetryAfterMillis: uint32(r.retryAfter / time.Millisecond)}
}

// CountRefusal is for a refusal for load that has no Response, such as that of a stream.
func (c *Controller) CountRefusal() { c.refusals.Add(1) }

// DropResult returns what to send in place of a result that has no room. A write has had
// its effect by then, and its result is still kept under its ID.
func (c *Controller) DropResult(wrote bool) *api.Response {
	resp := c.Refuse(NoRoomForResponse)
	if wrote {
		resp.Error.Code, resp.Error.Message = api.Code_CODE_OUTCOME_UNKNOWN, "the result was dropped, since "+
			"unread responses left no memory for it: retry with the same ID"
	}
	return resp
}
