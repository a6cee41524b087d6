package sim

import (
	"fmt"
	"testing"
	"time"
)

// The limits are those of the same faults with no move under way, and a round trip for a pre-vote.
func TestAFaultDuringAMoveCostsLittleMoreThanAnyOther(t *testing.T) {
	t.Parallel()
	for fault, limit := range map[string]time.Duration{"kill E": 480 * time.Millisecond, "cut east <-> others": 550 * time.Millisecond} {
		for _, after := range []string{"3ms", "20ms", "75ms"} {
			said := words(t, fmt.Sprintf("cluster busy=yes; name E replica east/{00} east; routers; series add east/{00} east every=4ms; advance 3s; "+
				"transfer east/{00} E wait=no; advance %s; %s; advance %v; holder east/{00}", after, fault, limit))
			if said[0] == "east/{00} is not served" {
				t.Errorf("%v after %q, which came %s into a move, %s", limit, fault, after, said[0])
			}
		}
	}
}

// The heir hears the holder's heartbeats and not its last entries, so it loses its election.
func TestVotersDoNotWaitAgainForAnHeirThatTheyHaveRefused(t *testing.T) {
	t.Parallel()
	said := words(t, "cluster busy=yes; name H holder east/{00}; name E replica east/{00} east; routers; series add east/{00} east every=4ms; advance 3s; "+
		"drop-large H -> E 130; advance 100ms; kill H; advance 540ms; holder east/{00}")
	if said[0] == "east/{00} is not served" {
		t.Errorf("540 ms after its holder was killed, %s", said[0])
	}
}
