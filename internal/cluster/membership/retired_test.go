package membership

import "testing"

func TestADecommissionedNodeIsRetiredUnlessARecoveryGaveItUp(t *testing.T) {
	for node, want := range map[Node]bool{
		{}:                                    false,
		{Marks: Marks{Draining: true}}:        false,
		{ReplacedBy: 6}:                       true,
		{Marks: Marks{Decommissioning: true}}: true,
		{Marks: Marks{Decommissioning: true, Lost: true}}: false,
		{ReplacedBy: 6, Marks: Marks{Lost: true}}:         false,
	} {
		if node.Retired() != want {
			t.Errorf("%+v: retired is %t", node, !want)
		}
	}
}
