package cli

import (
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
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

// A transfer is acknowledged while its legs are still only in such records.
func TestAPlanSaysThatLostRequestIDsMayCostTransactions(t *testing.T) {
	for _, lost := range []bool{false, true} {
		held := &recovery.Copy{Host: &recovery.Host{}, RangeCopy: &api.RangeCopy{LostRequestIds: lost}}
		row := newLostRange(&recovery.Rebuild{Desc: new(ranges.Descriptor), Source: held, Copies: []*recovery.Copy{held}, Complete: true})
		if got := row.loss(); strings.Contains(got, "transaction") != lost {
			t.Errorf("a copy that has lost IDs (%t) may lose %q", lost, got)
		}
	}
}
