package keys

import (
	"fmt"
	"testing"
)

func TestWhichGroupsASetParts(t *testing.T) {
	for _, c := range []struct{ start, end, want string }{
		{"{a}", "{a~", "[]"},
		{"a", "b", "[]"},
		{"", "", "[]"},
		{"{a}1", "{a}2", `[["{a}", "{a~")]`},
		{"{a}", "{a}2", `[["{a}", "{a~")]`},
		{"{a}1", "{c}", `[["{a}", "{a~")]`},
		{"{a}1", "{c}\x00", `[["{a}", "{a~") ["{c}", "{c~")]`},
		{"east/{00000001~id/x}1", "east/{00000001~id/x}2", "[]"},
	} {
		set := NewSet(Span{Start: []byte(c.start), End: []byte(c.end)})
		if got := fmt.Sprint(set.PartedGroups()); got != c.want || len(set.WholeGroups().PartedGroups()) > 0 {
			t.Errorf("%v parts %s, and widens to %v", set.Spans(), got, set.WholeGroups().Spans())
		}
	}
}
