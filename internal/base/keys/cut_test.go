package keys

import (
	"fmt"
	"testing"
)

func TestCut(t *testing.T) {
	of := func(start, end string) Span { return Span{Start: []byte(start), End: []byte(end)} }
	for name, c := range map[string]struct {
		whole, other Span
		want         string
	}{
		"the same":       {of("b", "m"), of("b", "m"), `["b", "m") []`},
		"a wider one":    {of("b", "m"), of("", ""), `["b", "m") []`},
		"the left half":  {of("b", ""), of("b", "m"), `["b", "m") [["m", end)]`},
		"the right half": {of("", "y"), of("m", ""), `["m", "y") [["", "m")]`},
		"the middle":     {of("b", "y"), of("d", "m"), `["d", "m") [["b", "d") ["m", "y")]`},
	} {
		if got := fmt.Sprint(c.whole.Cut(c.other)); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
