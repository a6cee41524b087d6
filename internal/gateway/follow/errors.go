package follow

import (
	"crypto/x509"
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/rules/feed"
)

var kinds = map[codes.Code]error{
	codes.InvalidArgument:    feed.ErrInvalid,
	codes.OutOfRange:         feed.ErrCompacted,
	codes.DataLoss:           feed.ErrRewritten,
	codes.FailedPrecondition: feed.ErrOtherCluster,
}

// Status returns the gRPC status for an error of package feed. Any other becomes Unavailable.
func Status(err error) error {
	for code, kind := range kinds {
		if errors.Is(err, kind) {
			return statusError{err, code}
		}
	}
	return status.Error(codes.Unavailable, err.Error())
}

// statusError keeps a status's cause for callers in this process.
type statusError struct {
	error
	code codes.Code
}

func (e statusError) GRPCStatus() *status.Status { return status.New(e.code, e.Error()) }

func (e statusError) Unwrap() error { return e.error }

// Kind returns the error of package feed that a status stands for, or nil.
func Kind(code codes.Code) error { return kinds[code] }

// CertificateRefused reports whether a node would not take the caller's certificate, as once that is
// revoked or has expired, or is under an authority that the caller does not know.
// gRPC keeps only the text of a handshake's error.
func CertificateRefused(err error) bool {
	_, alert, found := strings.Cut(err.Error(), "remote error: tls: ")
	return found && strings.Contains(alert, "certificate") || strings.Contains(err.Error(), x509.UnknownAuthorityError{}.Error())
}
