package replica

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestANewEpochContinuesFromTheLastWriteAndEndsTheLease(t *testing.T) {
	const epoch = 1 << 50
	s := present()
	next(&s, 5, Command{Kind: Write, Sequence: 3, Revision: 9})
	lastWrite, before := s.Head, s.Desc
	if out := next(&s, 5, Command{Kind: NewEpoch, Recovery: epoch}); out.Refused != nil {
		t.Fatal(out.Refused)
	}
	if s.Desc.RecoveryEpoch() != epoch || s.Desc.Generation != epoch || s.Revision != epoch || before.RecoveryEpoch() != 0 {
		t.Errorf("the range is %+v at revision %d, and its earlier descriptor is %+v", s.Desc, s.Revision, before)
	}
	if !s.Desc.Continues(0, lastWrite.Term, lastWrite.Index) || s.Desc.Continues(0, lastWrite.Term, lastWrite.Index+1) {
		t.Errorf("the last write was at %v, and the range records %+v", lastWrite, s.Desc.Recoveries)
	}
	if !s.Lease.Held() {
		t.Error("a successor would not wait for the last holder")
	}
	if out := next(&s, 5, Command{Kind: Write, Sequence: 3, Over: s.Head}); !errors.Is(out.Refused, ErrLeaseChanged) {
		t.Errorf("a write under the earlier lease got %v", out.Refused)
	}
	if out := next(&s, 6, Command{Kind: NewEpoch, Recovery: epoch}); !errors.Is(out.Refused, ranges.ErrBadChange) {
		t.Errorf("starting the same epoch again got %v", out.Refused)
	}
}

func TestANewEpochAfterAForkVouchesForNoOtherCopy(t *testing.T) {
	s := present()
	next(&s, 5, Command{Kind: Write, Sequence: 3})
	next(&s, 5, Command{Kind: NewEpoch, Recovery: 1 << 50, Forked: true})
	if s.Desc.Continues(0, 2, 2) {
		t.Error("an early write of another history passes for one of this history's")
	}
}
