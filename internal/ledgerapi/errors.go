package ledgerapi

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// ErrorTrailer carries the name of an error. Only the ledger sets it, so a caller cannot
// take a status from gRPC or a proxy for a final answer.
const ErrorTrailer = "leasekeeper-error"

// kind is a row of the table in ledger.proto.
type kind struct {
	name string
	code codes.Code
}

var outcomeUnknown = kind{"outcome-unknown", codes.Unavailable}

// kinds is searched in order. The lookup of a declined ID also matches ErrNotFound.
var kinds = []struct {
	err error
	kind
}{
	{ledger.ErrDeclined, kind{"declined", codes.FailedPrecondition}},
	{ledger.ErrConflict, kind{"conflict", codes.AlreadyExists}},
	{ledger.ErrNotFound, kind{"not-found", codes.NotFound}},
	{ledger.ErrNoHold, kind{"not-found", codes.NotFound}},
	{ledger.ErrHoldEnded, kind{"hold-ended", codes.FailedPrecondition}},
	{ledger.ErrNoAccount, kind{"no-account", codes.NotFound}},
	{ledger.ErrClosed, kind{"closed", codes.FailedPrecondition}},
	{ledger.ErrPeriodClosed, kind{"period-closed", codes.FailedPrecondition}},
	{ledger.ErrExceedsOriginal, kind{"exceeds-original", codes.FailedPrecondition}},
	{ledger.ErrFrozen, kind{"frozen", codes.FailedPrecondition}},
	{ledger.ErrNotEmpty, kind{"not-empty", codes.FailedPrecondition}},
	{ledger.ErrCurrency, kind{"currency", codes.FailedPrecondition}},
	{ledger.ErrRewritten, kind{"rewritten", codes.OutOfRange}},
	{client.ErrRewritten, kind{"rewritten", codes.OutOfRange}},
	{client.ErrCompacted, kind{"compacted", codes.OutOfRange}},
	{client.ErrOtherCluster, kind{"other-cluster", codes.FailedPrecondition}},
	{ledger.ErrColdUnavailable, kind{"cold-unavailable", codes.Unavailable}},
	{ledger.ErrInvalid, kind{"invalid", codes.InvalidArgument}},
	{client.ErrInvalid, kind{"invalid", codes.InvalidArgument}},
	{client.ErrOutcomeUnknown, outcomeUnknown},
	{client.ErrUnavailable, kind{"unavailable", codes.Unavailable}},
	{client.ErrAborted, kind{"unavailable", codes.Unavailable}},
	{client.ErrOverloaded, kind{"overloaded", codes.ResourceExhausted}},
	{client.ErrDiskFull, kind{"disk-full", codes.ResourceExhausted}},
	{client.ErrKeysLost, kind{"keys-lost", codes.DataLoss}},
	{client.ErrDenied, kind{"denied", codes.PermissionDenied}},
}

// kindOf gives any error that it does not know an unknown outcome, which promises nothing.
func kindOf(err error) kind {
	if _, damaged := errors.AsType[*ledger.DamageError](err); damaged {
		return kind{"damaged", codes.DataLoss}
	}
	for _, known := range kinds {
		if errors.Is(err, known.err) {
			return known.kind
		}
	}
	return outcomeUnknown
}

// IsFinal reports whether every copy of a call that has had the named error gets it too.
func IsFinal(name string) bool {
	return name == "declined" || name == "conflict" || name == "closed" || name == "hold-ended" || name == "period-closed" || name == "exceeds-original"
}

// Overloaded returns the error of a call that was refused for load before it was read.
func Overloaded(ctx context.Context, why error) error {
	return named(ctx, fmt.Errorf("%w: %w", client.ErrOverloaded, why))
}

// Denied returns the error of a call whose caller lacks a right to one of its accounts.
func Denied(ctx context.Context, why error) error {
	return named(ctx, denial{why})
}

// denial is client.ErrDenied in the words of its reason.
type denial struct{ error }

func (denial) Is(target error) bool { return target == client.ErrDenied }

// named returns the status for err, and puts its name in the call's trailer.
func named(ctx context.Context, err error) error {
	k := kindOf(err)
	_ = grpc.SetTrailer(ctx, metadata.Pairs(ErrorTrailer, k.name)) // It fails only once the caller has gone.
	return status.Errorf(k.code, "%s: %v", k.name, err)
}
