package backup

import (
	"testing"

	"google.golang.org/grpc/codes"

	"tallybrook.example/leasekeeper/internal/base/version"
)

func TestACommandThatMayDropRevocationsIsRefusedWhereverThereAreAny(t *testing.T) {
	if NewService(Node{Version: version.NewGate(version.CertificateRevocation.Least())}).refuseOldCommand(t.Context(), codes.NotFound) == nil {
		t.Error("a command that names no release is served")
	}
}
