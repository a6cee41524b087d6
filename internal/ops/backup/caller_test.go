package backup

import (
	"errors"
	"testing"

	"google.golang.org/grpc/codes"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestACommandThatMayDropRevocationsIsRefusedWhereverThereAreAny(t *testing.T) {
	var served error
	if NewService(Node{Version: version.NewGate(version.CertificateRevocation.Least())}).refuseOldCommand(t.Context(), codes.NotFound) == nil {
		served = errors.New("a command that names no release is served")
	}
	known.Failure(t, "old-backup-command", served)
}
