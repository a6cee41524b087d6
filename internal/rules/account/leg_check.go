package account

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
)

// MaxLegs is the most accounts that one transfer may have.
const MaxLegs = 100

// maxWordBytes is longer than any word of a note.
const maxWordBytes = 32

func checkLeg(group []byte, leg *api.LegOp) error {
	p, terms := leg.GetPost(), leg.GetTerms()
	switch {
	case p == nil || OfHold(p) || p.UnixMilli != nil || !StartsWithName(p.Data):
		return errors.New("a leg is a post with no time, whose data starts with its transfer's name")
	case len(leg.DataHash) > 0 && (len(leg.DataHash) != sha256.Size || len(p.Data) > TransferNameBytes+len(" ") || len(leg.Annex) == 0):
		return errors.New("a leg that has a SHA-256 of its data has an annex, and no data")
	case leg.Count > MaxLegs || len(leg.Stopped) > maxWordBytes:
		return fmt.Errorf("a leg counts at most %d legs, and its word has at most %d bytes", MaxLegs, maxWordBytes)
	case leg.Refusal < api.Verdict_VERDICT_POSTED || leg.Refusal > api.Verdict_VERDICT_OVERFLOWED,
		leg.HoldTrace < api.HoldTrace_HOLD_TRACE_OPEN || leg.HoldTrace > api.HoldTrace_HOLD_TRACE_NONE:
		return errors.New("the leg's refusal, or the trace of its hold, is of a kind that this version does not know")
	case len(leg.Hold) == 0 && (leg.HoldTrace != api.HoldTrace_HOLD_TRACE_OPEN || terms.GetHeld() != 0):
		return errors.New("the leg tells of a hold, and names none")
	case len(leg.Hold) > MaxIDBytes || len(leg.Hold) > 0 && (p.Amount >= 0 || terms.GetHeld() < 0 || terms.GetExpiresUnixMilli() < 0):
		return fmt.Errorf("a hold has an ID of at most %d bytes, and pays for a leg whose amount is negative", MaxIDBytes)
	}
	longest := len(IDs) + len(StopNote) + 2*len(Digest{})
	if len(leg.Hold) > 0 {
		longest = max(longest, len(DueHolds)+ClockDigits+len(leg.Hold))
	}
	if size := len(group) - len("}") + longest; size > maxKeyBytes {
		return fmt.Errorf("the leg could need a key of %d bytes, and the limit is %d", size, maxKeyBytes)
	}
	if err := checkPost(group, p); err != nil {
		return err
	}
	return CheckSize(p.Amount, len(p.Id), len(p.Data)+int(leg.Count)+annexBytes(leg))
}
