package backup

import (
	"testing"

	"google.golang.org/grpc/codes"
)

func TestACommandThatMayDropRevocationsIsRefusedWhereverThereAreAny(t *testing.T) {
	if NewService(Node{}).refuseOldCommand(t.Context(), codes.NotFound) == nil {
		t.Error("a command that names no release is served")
	}
}
