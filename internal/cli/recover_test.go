package cli

import (
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ops/recovery"
)

// The backup's keys are older than any time that the plan could name.
func TestAPlanDoesNotDateTheLossOfAHalfRestoredCopy(t *testing.T) {
	for importing, want := range map[bool]string{false: "writes after", true: "any key of the backup"} {
		held := &recovery.Copy{Host: &recovery.Host{}, RangeCopy: &api.RangeCopy{HeardUnixMilli: 1, Importing: importing}}
		if got := (lostRange{Newest: new(newSurvivor(held))}).loss(); !strings.HasPrefix(got, want) {
			t.Errorf("a copy that is importing (%t) may lose %q", importing, got)
		}
	}
}

func TestAPlanAdvisesNoLostNodesWhileOneMayYetAnswer(t *testing.T) {
	var out strings.Builder
	recoveryResult{Ranges: []lostRange{{}}, Silent: []silentNode{{Node: 3}}, Obstacle: "it is loading"}.write(&out)
	if got := out.String(); strings.Contains(got, "--lost") || !strings.Contains(got, "it is loading") {
		t.Errorf("the plan is:\n%s", got)
	}
}

func TestAPlanDoesNotDateALossInTheFuture(t *testing.T) {
	if got := (lostRange{Newest: &survivor{Heard: time.Now().Add(time.Hour)}}).loss(); got != "any write" {
		t.Errorf("the range may lose %q", got)
	}
}
