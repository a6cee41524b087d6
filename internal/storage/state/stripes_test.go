package state

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func TestStripesAreHalvedAndNeverMove(t *testing.T) {
	for name, test := range map[string]struct{ bounds, keys, want string }{
		"there is nothing":       {},
		"they are small":         {keys: "a b"},
		"one has grown":          {keys: "d c b a", want: "c"},
		"it has grown a lot":     {keys: "a b c d e f g h", want: "c e g"},
		"one key has it all":     {keys: "a a a a"},
		"the last key has most":  {keys: "a b b b b", want: "b"},
		"their tables have gone": {bounds: "e i", want: "e i"},
		"a key is at a bound":    {bounds: "b", keys: "a b c d e", want: "b d"},
	} {
		var weights []weight
		for key := range strings.FieldsSeq(test.keys) {
			weights = append(weights, weight{[]byte(key), 10})
		}
		if got := bytes.Join(restripe(bytes.Fields([]byte(test.bounds)), weights, 20), []byte(" ")); string(got) != test.want {
			t.Errorf("%s: the bounds are %q", name, got)
		}
	}
}

func TestStripesFollowTheWritesAndStayFew(t *testing.T) {
	var bounds [][]byte
	for _, prefix := range []string{"a", "b", "c", "d", "e"} {
		var weights []weight
		for i := range samplesPerBuffer {
			weights = append(weights, weight{fmt.Appendf(nil, "%s%03d", prefix, i), 10})
		}
		bounds = restripe(bounds, weights, 1)
		if latest := bytes.Count(bytes.Join(bounds, nil), []byte(prefix)); len(bounds) >= maxStripes || latest < maxStripes/3-1 {
			t.Errorf("after writes to %s, the bounds are %q", prefix, bounds)
		}
	}
}
