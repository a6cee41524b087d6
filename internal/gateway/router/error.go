package router

import (
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// ErrClosed is the Cause of the requests that Close cuts short or refuses.
var ErrClosed = errors.New("client is closed")

// Error is the only kind of error that a Router returns for a request.
type Error struct {
	// Code covers every attempt. It is CODE_OUTCOME_UNKNOWN if any of them may
	// have written, and otherwise none did. With CODE_ID_TOO_OLD, an earlier call
	// with the same ID may have.
	Code    api.Code
	Message string
	// Op is the position of the operation that undid the batch, and Part that of its part in a transaction.
	Op, Part uint32
	// IDUnixMilli and RetryAfterMillis are as in api.Error.
	IDUnixMilli      int64
	RetryAfterMillis uint32
	// Holder is set if a node had no room to pass the request on to that one.
	Holder ranges.NodeID
	// Timestamp is as in api.Response. An error that depends on the data shows writes too.
	Timestamp int64
	// Cause is the context's error or ErrClosed, if one of them ended the request.
	Cause error
}

func (e *Error) Error() string {
	text := e.Message
	if e.Cause != nil {
		text = fmt.Sprintf("%v: %s", e.Cause, text)
	}
	if e.Code == api.Code_CODE_OUTCOME_UNKNOWN {
		return "the write may have happened: " + text
	}
	return text
}

func (e *Error) Unwrap() error { return e.Cause }

// Proto returns e as it is sent.
func (e *Error) Proto() *api.Error {
	return &api.Error{Code: e.Code, Message: e.Error(), Op: e.Op, Part: e.Part, IdUnixMilli: e.IDUnixMilli, RetryAfterMillis: e.RetryAfterMillis, Holder: uint32(e.Holder)}
}

// Response returns the response that passes e on.
func (e *Error) Response() *api.Response {
	return &api.Response{Error: e.Proto(), Timestamp: e.Timestamp}
}
