package admission

import (
	"maps"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// Refusal says why a request did not run. It had no effect.
type Refusal struct {
	code   api.Code
	reason string
	// label names a refusal for load in metrics and logs.
	label string
	// retryAfter is about how long the cause takes to pass. Even a refusal costs the node
	// the request's decoding, so a retry that comes sooner only prolongs the overload.
	retryAfter time.Duration
}

// A cause passes soon, unless large requests or responses have to go first.
const soon, later = 100 * time.Millisecond, 500 * time.Millisecond

func overloaded(label, reason string, retryAfter time.Duration) *Refusal {
	return &Refusal{api.Code_CODE_OVERLOADED, "overloaded: " + reason, label, retryAfter}
}

// These are all the reasons for which a node refuses work. The first few are found by the
// store, which alone knows each range.
var (
	// FollowersBehind protects renewals, which share each range's log with its writes.
	FollowersBehind = overloaded("followers_behind", "most replicas of the range are short of CPU, or behind with their writes", soon)
	// OutrunsRepair lets a snapshot of a huge range finish before its log has grown too long.
	OutrunsRepair = overloaded("outruns_repair", "the range is written faster than one of its replicas can be repaired", soon)
	// WaitingForClock bounds the responses that wait for a peer's clock.
	WaitingForClock = overloaded("clock_wait", "too many reads are waiting for a peer's clock", soon)
	// LeaseLeavingFullDisk is for a write that another replica will have room for.
	LeaseLeavingFullDisk = overloaded("disk_full", "the node's disk is nearly full, and the lease has yet to move to a node with room", soon)
	// DiskFull is for a write that needs space on a disk that has none to spare.
	DiskFull = &Refusal{code: api.Code_CODE_DISK_FULL, reason: "the disk of a replica that the write needs is nearly full"}
	// NoRoomForResponse is for a result that callers' unread responses leave no room for.
	NoRoomForResponse = overloaded("response_memory", "responses that their callers have not read leave no memory for this one", later)
	// NoRoomToArrive is for a call whose Arrival was refused.
	NoRoomToArrive = overloaded("call_memory", "the memory for calls in flight is in use", later)
	// BeyondWindow is for a request that Client.Room has no room for.
	BeyondWindow = overloaded("window", "too many of this caller's requests are unanswered", soon)
	// TooManyStreams is for a stream that the node has no room for.
	TooManyStreams = overloaded("streams", "too many streams are open", later)

	// waitedTooLong names the limit that kept the request in its queue.
	waitedTooLong = [...]*Refusal{
		noLimit:      overloaded("turn", "the request waited too long behind others", soon),
		unreadLimit:  overloaded("unread_responses", "the request waited too long for this client to read its responses", soon),
		writesLimit:  overloaded("writes_in_flight", "the write waited too long for earlier ones to be replicated", soon),
		backlogLimit: overloaded("backlog", "the write waited too long for the node to store earlier ones", soon),
		gateLimit:    overloaded("cpu", "the request waited too long on a node that is short of CPU", soon),
		longLimit:    overloaded("long_turn", "the request is large or costly, and waited too long for its turn", later),
	}
	noRoomForRequest = overloaded("request_memory", "the memory for requests in flight is in use", soon)
	noRoomForLarge   = overloaded("large_request_memory", "the memory for large requests in flight is in use", later)
	noRoomToWork     = overloaded("working_memory", "the memory for requests that sort or read a great deal is in use", later)
	deletedKeys      = overloaded("deleted_keys", "the batch passes over many deleted keys, which are being cleared away", later)
	resultsKept      = overloaded("kept_results", "the node is keeping many large results for retries: read in a batch that does not write", time.Second)
	resultOnFullDisk = &Refusal{code: api.Code_CODE_DISK_FULL, reason: "the node's disk is nearly full, and the result, " +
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
	c.refusals.add(r, requests)
	return &api.Error{Code: r.code, Message: r.reason, RetryAfterMillis: uint32(r.retryAfter / time.Millisecond)}
}

// CountRefusal is for a refusal for load that has no Response, such as that of a stream.
func (c *Controller) CountRefusal(r *Refusal) { c.refusals.add(r, 1) }

// refusalCounts counts the refusals for load, by label.
type refusalCounts struct {
	mu      sync.Mutex
	total   uint64
	byLabel map[string]uint64
}

func (rc *refusalCounts) add(r *Refusal, requests int) {
	if r.code != api.Code_CODE_OVERLOADED {
		return
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	if rc.byLabel == nil {
		rc.byLabel = map[string]uint64{}
	}
	rc.total += uint64(requests)
	rc.byLabel[r.label] += uint64(requests)
}

// Refusals counts the requests that have been refused for load.
func (c *Controller) Refusals() uint64 {
	c.refusals.mu.Lock()
	defer c.refusals.mu.Unlock()
	return c.refusals.total
}

// RefusalsByReason divides Refusals by the limit that refused. It lacks those that never have.
func (c *Controller) RefusalsByReason() map[string]uint64 {
	c.refusals.mu.Lock()
	defer c.refusals.mu.Unlock()
	return maps.Clone(c.refusals.byLabel)
}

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
