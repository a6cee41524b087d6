package etcdkv

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// prefix tells our errors from etcd's, which start with "etcdserver: ".
const prefix = "leasekeeper: "

var (
	errOldRevision = unsupported("old revisions are not supported: only each key's latest value is kept, so read with revision 0")
	errWatchPrevKV = unsupported("prev_kv is not supported in a watch: only new values are kept, so remember the old ones yourself")
	errKeyLease    = unsupported("etcd's key leases are not supported: keys never expire, so delete them yourself")
	errCompaction  = unsupported("compaction is not supported: no old revisions are kept, so there is nothing to compact")
	errAlarm       = unsupported("alarms are not supported, and none can be raised or cleared")

	errRevisionsOfGroups = status.Error(codes.InvalidArgument,
		prefix+"revisions of different key groups have no order in time: filter or sort by revision within one group")
	errWatchOfGroups = status.Error(codes.InvalidArgument,
		prefix+"a watch of several key groups cannot start or resume at a revision, since their revisions have no order: watch anew and read the keys again, or use a feed")
	errEmptyWatch    = status.Error(codes.InvalidArgument, "mvcc: watcher range is empty")
	errNegativeWatch = status.Error(codes.InvalidArgument, prefix+"a watch cannot start at a negative revision")
	errWatchID       = status.Error(codes.InvalidArgument, "mvcc: duplicate watch ID provided on the WatchStream")
	errNoSnapshot    = status.Error(codes.Aborted,
		prefix+"several ranges of the span kept changing, so it could not be read at one instant: narrow the span, or use 'leasekeeper scan'")
	errUnbounded = status.Error(codes.InvalidArgument,
		prefix+"a compare must stay in one key group, and one with no upper bound leaves it")
	errTooManyOps = status.Errorf(codes.InvalidArgument,
		prefix+"the transaction has more than the limit of %d operations, counting those nested in it", batch.MaxOps)
	errTooMuch = status.Errorf(codes.InvalidArgument,
		prefix+"the result would pass the limit of %d bytes: narrow the span, or set a limit", maxGatherBytes)
)

// Overloaded returns the error of a call that was refused for load before it was read.
func Overloaded(context.Context, error) error { return rpctypes.ErrGRPCRequestTooManyRequests }

func unsupported(message string) error { return status.Error(codes.Unimplemented, prefix+message) }

// unknownOutcome is for a write that must not be sent again blindly, since a new
// call gets a new request ID. The npm client etcd3 repeats any call that ends with
// Unavailable, Unknown, Internal, Aborted, Canceled, DeadlineExceeded or
// ResourceExhausted. Of the other codes, only DataLoss does not also say that
// nothing happened.
func unknownOutcome(message string) error {
	return status.Error(codes.DataLoss, prefix+"outcome unknown, so read the keys before writing again: "+message)
}

// failure translates the error of a request whose attempts are over.
func failure(e *api.Error) error {
	switch e.Code {
	case api.Code_CODE_KEY_NOT_FOUND:
		return rpctypes.ErrGRPCKeyNotFound
	case api.Code_CODE_DISK_FULL:
		return rpctypes.ErrGRPCNoSpace
	case api.Code_CODE_KEYS_LOST:
		return status.Error(codes.FailedPrecondition, prefix+e.Message)
	case api.Code_CODE_DENIED:
		return status.Error(codes.PermissionDenied, prefix+e.Message)
	case api.Code_CODE_OVERLOADED:
		return rpctypes.ErrGRPCRequestTooManyRequests
	case api.Code_CODE_INVALID:
		return status.Error(codes.InvalidArgument, prefix+e.Message)
	case api.Code_CODE_UNAVAILABLE, api.Code_CODE_NOT_HOLDER, api.Code_CODE_WRONG_RANGE, api.Code_CODE_ABORTED:
		return unavailable(e.Message)
	}
	return unknownOutcome(e.Message)
}

func unavailable(message string) error {
	return status.Error(codes.Unavailable, prefix+"the request had no effect, and can be retried: "+message)
}
