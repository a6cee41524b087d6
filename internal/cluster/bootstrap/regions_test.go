package bootstrap_test

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap/bootstraptest"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// The nodes are in east, central and west.
func TestARestoreKeepsAPlacementThatRegionsHaveOutgrown(t *testing.T) {
	for _, c := range []struct {
		name, layout, warning string
		refused               bool
	}{
		{name: "a region was added", layout: "place w/ west\nrtt east central 30ms"},
		{name: "a region with round trips was removed", layout: "rtt east west 75ms\nrtt east south 9ms\nrtt west south 70ms", warning: `["south"]`},
		{name: "a fallback was removed", layout: "place e/ east,south", warning: `["south"]`},
		{name: "a policy's only region was removed", layout: "place e/ east\nplace s/ south", warning: `["south"]`},
		{name: "no region is the backup's", layout: "place s/ south,north", refused: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			layout, err := bootstrap.ParseLayout(strings.NewReader(c.layout))
			if err != nil {
				t.Fatal(err)
			}
			if _, err := bootstrap.NewPlan("test", bootstraptest.Nodes(6), layout); !errors.Is(err, bootstrap.ErrInvalid) {
				t.Errorf("init got %v", err)
			}
			layout.Source = bootstrap.Source{Backup: "id", Revision: 1}
			plan, err := bootstrap.NewPlan("test", bootstraptest.Nodes(6), layout)
			if err == nil {
				plan, err = bootstrap.Decode(plan.Encode())
			}
			if (err != nil) != c.refused {
				t.Fatalf("restore got %v", err)
			} else if c.refused {
				return
			}
			if got := plan.Warning(); !strings.Contains(got, c.warning) || (got == "") != (c.warning == "") {
				t.Errorf("the warning is %q", got)
			}
			if rules := plan.View().Rules; !reflect.DeepEqual(rules.Table.Policies(), layout.Policies) || !reflect.DeepEqual(rules.Nearness, layout.Nearness) {
				t.Errorf("the placement is %v and %v", rules.Table.Policies(), rules.Nearness)
			}
			for desc := range plan.Descriptors() {
				if len(desc.Replicas) != placement.Replicas {
					t.Errorf("range %d has the replicas %v", desc.ID, desc.Replicas)
				}
			}
		})
	}
}

func TestOnlyANewPlanIsRefusedForRegionsThatDifferInCase(t *testing.T) {
	nodes := bootstraptest.Nodes(6)
	nodes[3].Region = "East"
	if _, err := bootstrap.NewPlan("test", nodes, bootstrap.Layout{}); !errors.Is(err, bootstrap.ErrInvalid) {
		t.Errorf("a new plan got %v", err)
	}
	plan, err := bootstrap.LayOut("test", nodes, bootstrap.Layout{})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := bootstrap.Decode(plan.Encode()); err != nil {
		t.Errorf("a stored plan got %v", err)
	}
}
