package bootstrap_test

import (
	"errors"
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

func TestAPlanConfinesKeysOnlyWhereItCan(t *testing.T) {
	nodesWith := func(inEU, zones int) (nodes []bootstrap.Node) {
		for i := range 10 {
			node := bootstrap.Node{Directory: fmt.Sprint(i), Addr: fmt.Sprint(i), Region: "us", Zone: fmt.Sprint(i % zones)}
			if i < inEU {
				node.Region = "eu"
			}
			nodes = append(nodes, node)
		}
		return nodes
	}
	confined := []placement.Policy{{Prefix: []byte("eu/"), Regions: []string{"eu"}, Only: true}}
	restore := bootstrap.Source{Backup: "b", Revision: 1}
	for name, c := range map[string]struct {
		inEU, zones int
		layout      bootstrap.Layout
		refused     bool
	}{
		"enough":                     {5, 3, bootstrap.Layout{}, false},
		"too few nodes":              {4, 3, bootstrap.Layout{}, true},
		"too few zones":              {6, 2, bootstrap.Layout{}, true},
		"a restore with few zones":   {6, 2, bootstrap.Layout{Source: restore}, false},
		"a restore with few nodes":   {4, 3, bootstrap.Layout{Source: restore}, true},
		"beside the earlier release": {5, 3, bootstrap.Layout{Version: version.V4}, true},
	} {
		c.layout.Policies = confined
		plan, err := bootstrap.NewPlan("c", nodesWith(c.inEU, c.zones), c.layout)
		if errors.Is(err, bootstrap.ErrInvalid) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
		if err != nil {
			continue
		}
		if plan, err = bootstrap.Decode(plan.Encode()); err != nil {
			t.Fatal(err)
		}
		for desc := range plan.Descriptors() {
			for _, member := range desc.Replicas {
				if !desc.System() && desc.Span.Contains([]byte("eu/1")) && member.Region != "eu" {
					t.Errorf("%s: the range is on %v", name, desc.Replicas)
				}
			}
		}
	}
	// Nodes of the earlier release must deal the same replicas.
	if plan, err := bootstrap.NewPlan("c", nodesWith(5, 3), bootstrap.Layout{Version: version.V4}); err != nil || plan.View().Nodes[0].Zone != "" {
		t.Errorf("a plan for version 4 has zones, or the error %v", err)
	}
}
