package client

import (
	"context"
	"errors"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/router"
)

// ErrOutcomeUnknown means that a write was sent and may have happened, or may
// yet, or that part of it has: see PartialError. Repeat it only if it is idempotent.
// After any other error, the call changed nothing and never will.
var ErrOutcomeUnknown = errors.New("the write may have happened")

// The errors of a request that had no effect.
var (
	// ErrNotFound is Client.Get's answer for a missing key.
	ErrNotFound = errors.New("key not found")
	// ErrInvalid means that the request is malformed or past a limit.
	ErrInvalid = errors.New("invalid request")
	// ErrUnavailable means that no holder answered in time. Try again.
	ErrUnavailable = errors.New("range unavailable")
	// ErrOverloaded means that there was too much to do. Try again later.
	ErrOverloaded = errors.New("overloaded")
	// ErrDiskFull means that too few of the range's replicas have room, so it takes only reads and deletes.
	ErrDiskFull = errors.New("disk full")
	// ErrKeysLost means that the request depends on keys that a recovery or a partial restore has
	// lost. It fails until an operator restores or releases them.
	ErrKeysLost = errors.New("keys lost")
	// ErrAborted means that a transaction kept giving way to others, or meeting faults, until its time ran out.
	ErrAborted = errors.New("transaction aborted")
	// ErrDenied means that the client's certificate lacks a right that the request needs.
	ErrDenied = errors.New("permission denied")
	// ErrOutOfBounds means that an Add broke a Bound.
	ErrOutOfBounds = errors.New("sum out of bounds")
	// ErrOverflow means that an Add's sum does not fit 64 bits.
	ErrOverflow = errors.New("sum overflows")
	// ErrNotInteger means that an Add or an Integer condition found something other than an integer.
	ErrNotInteger = errors.New("value is not an integer")
)

// ErrClosed means that Close came before the answer. Like a context's error, it
// comes together with one of the others.
var ErrClosed = router.ErrClosed

var kinds = map[api.Code]error{
	api.Code_CODE_OUTCOME_UNKNOWN: ErrOutcomeUnknown,
	api.Code_CODE_ID_TOO_OLD:      ErrOutcomeUnknown,
	api.Code_CODE_KEY_NOT_FOUND:   ErrNotFound,
	api.Code_CODE_INVALID:         ErrInvalid,
	api.Code_CODE_UNAVAILABLE:     ErrUnavailable,
	api.Code_CODE_OVERLOADED:      ErrOverloaded,
	api.Code_CODE_DISK_FULL:       ErrDiskFull,
	api.Code_CODE_KEYS_LOST:       ErrKeysLost,
	api.Code_CODE_ABORTED:         ErrAborted,
	api.Code_CODE_DENIED:          ErrDenied,
	api.Code_CODE_OUT_OF_BOUNDS:   ErrOutOfBounds,
	api.Code_CODE_OVERFLOW:        ErrOverflow,
	api.Code_CODE_NOT_INTEGER:     ErrNotInteger,
}

// Error is a failed request. With errors.Is it matches one of this package's
// errors, and also the context's error if that ended the request.
type Error struct {
	// Code is the error's name in the gRPC API.
	Code api.Code
	// Op is, when an Add undid the batch, its position in the branch that ran.
	Op int
	// Part is, when an operation undid a transaction, the position of the part at fault.
	Part int

	text  string
	cause error
}

func (e *Error) Error() string { return e.text }

// Is reports whether target is this package's error for e.Code.
func (e *Error) Is(target error) bool { return target == kinds[e.Code] }

func (e *Error) Unwrap() error { return e.cause }

// PartialError means that a call of several steps, such as Client.DeleteRange, failed after
// some of them had taken effect. It matches ErrOutcomeUnknown, and ErrClosed or the context's
// error if that ended the call. It matches none of the errors that mean no effect.
type PartialError struct {
	// Step is the error of the step that failed, and speaks of that step alone.
	Step error
}

func (e *PartialError) Error() string { return "the call is partly done: " + e.Step.Error() }

// Is reports whether target is true of the whole call.
func (e *PartialError) Is(target error) bool {
	ended := target == ErrClosed || target == context.Canceled || target == context.DeadlineExceeded
	return target == ErrOutcomeUnknown || ended && errors.Is(e.Step, target)
}

func publicError(err error) error {
	if e, ok := errors.AsType[*router.Error](err); ok {
		return &Error{Code: e.Code, Op: int(e.Op), Part: int(e.Part), text: e.Error(), cause: e.Cause}
	}
	return err
}
