package datadir

import (
	"errors"
	"testing"
)

func TestASpareDoesNotReplaceAnIdentityOfALaterFormat(t *testing.T) {
	opts := options(t.TempDir())
	visit(t, opts, assign)
	shell(t, opts.Path, "echo leasekeeper 6 > identity")
	if _, err := Open(opts); !errors.Is(err, errOtherFormat) {
		t.Errorf("got %v, want an error about the format", err)
	}
}
