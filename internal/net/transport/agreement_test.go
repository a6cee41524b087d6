package transport

import (
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/support"
)

// agreed is what all nodes of each wire version take for granted of each other. A released
// version's text never changes: add a version, so that the handshake can tell the builds apart.
var agreed = map[int]string{4: `
promises 1s stasis 500ms
requests 4096 1048576 2097152 1024 1024 128 8 32 16 10m0s
results 4128768 10000 100000 67108864
command 410102030405000000060000000708, decodes true
command 420102030405, decodes true
command 43010203040509, decodes true
command 440102030405, decodes true
command 4501020304050e0a0b, decodes true
command 46010203040511030f100172, decodes true
command 4701020304050a0b0c1a01, decodes true
command 4801020304051a, decodes true
command 49010203040511, decodes true
`}

func TestWhatNodesMustAgreeOnChangesOnlyWithTheWireVersion(t *testing.T) {
	var got strings.Builder
	fmt.Fprintln(&got, "\npromises", support.MaxLength, "stasis", lease.Stasis)
	// Every replica still decides the logged requests of format 1 for itself.
	fmt.Fprintln(&got, "requests", batch.MaxKeyBytes, batch.MaxValueBytes, batch.MaxRequestBytes, batch.MaxOps, batch.MaxConditions,
		batch.MaxDepth, batch.MaxSplices, batch.MaxSpliceWidth, batch.MaxFields, batch.IDLifetime)
	fmt.Fprintln(&got, "results", batch.MaxResultBytes, batch.MaxDeleteKeys, batch.MaxExaminedKeys, batch.MaxExaminedBytes)
	c := replica.Command{
		Sequence: 1, Period: lease.Period{Expires: 2, Length: 3}, Epoch: 4, Signature: 5,
		Seen: lease.Lease{Sequence: 6}, Holder: lease.Holder{Replica: 7, Process: 8}, Target: 9,
		Over: replica.Position{Index: 10, Term: 11}, Revision: 12, Growth: 13, Import: true, Right: 14,
		Step: ranges.Step{Kind: ranges.EnterJoint, Node: 15, Outgoing: 16, Region: "r"}, Generation: 17,
	}
	for c.Kind = replica.Acquire; c.Kind <= replica.Outbid; c.Kind++ {
		_, err := replica.DecodeCommand(c.Encode())
		fmt.Fprintf(&got, "command %x, decodes %t\n", c.Encode(), err == nil)
	}
	if want := agreed[int(supported.oldest)]; got.String() != want {
		t.Errorf("this build has%s\nand wire version %d has%s", &got, supported.oldest, want)
	}
}
