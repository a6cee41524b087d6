package cli

import (
	"fmt"
	"testing"
)

func TestANodesHostsAreLimitedOnlyByTheirSize(t *testing.T) {
	t.Chdir(t.TempDir())
	hosts := func(count int) (list string) {
		for i := range count {
			list += fmt.Sprintf(" n%d.example.com", i)
		}
		return list
	}
	outputOf(t, "cert create-ca --ca ca", "cert create-node --ca ca --certs all"+hosts(1000), "cert renew --ca ca --certs all"+hosts(1001))
	runSteps(t,
		step{args: "cert create-node --ca ca --certs more" + hosts(2000), code: exitFailed, err: "the 2000 hosts take"},
		step{args: "cert renew --ca ca --certs all" + hosts(2000), code: exitFailed, err: "the 2000 hosts take"},
	)
}
