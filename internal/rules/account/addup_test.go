package account

import (
	"maps"
	"regexp"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

func FuzzPlaceFindsWhatItsPatternDoes(f *testing.F) {
	pattern := regexp.MustCompile(`^[^}]+?/\{\d{8}(?:(\})/(?:balance$|currency$|e/|id/)|~(?:e|id|stamped|declined)/)`)
	for _, key := range []string{
		"east/{00000042}/balance", "east/{00000042}/balances", "east/{00000042}/id/x", "/{00000042}/e/1", "a}/{00000042}/e/1", "east/{0000004x}/e/1",
		"east/{00000042~id/west/{00000001}/balance", "east/{00000042~load/{00000001}/currency", "east/{00000042}/rules", "east/{00000042",
	} {
		f.Add([]byte(key))
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		var want []byte
		match := pattern.FindSubmatchIndex(key)
		if match != nil {
			if want = key[:match[1]]; match[2] >= 0 {
				want = key[:match[3]]
			}
		}
		if got, isAccount := Place(key); string(got) != string(want) || isAccount != (match != nil && match[2] >= 0) {
			t.Errorf("%q is in %q, and Place says %q and %v", key, want, got, isAccount)
		}
	})
}

func TestAddUpReadsNoKeyOutsideItsSpan(t *testing.T) {
	const stem = "east/{00000042"
	stored := map[string]string{stem + HeadKey: "7 2 1000000000020001 0 0 0", stem + DaySums + "0020000": "3", stem + PastKey: "3"}
	for span, want := range map[string]string{stem + "}": "3", stem + HeadKey: "0"} {
		allowed := keys.Prefix([]byte(span))
		sums, _, err := AddUp(func(asked keys.Span, visit func(key, value []byte) bool) error {
			if !allowed.Covers(asked) {
				t.Errorf("adding up %v reads %v", allowed, asked)
			}
			for _, key := range slices.Sorted(maps.Keys(stored)) {
				if asked.Contains([]byte(key)) && !visit([]byte(key), []byte(stored[key])) {
					break
				}
			}
			return nil
		}, allowed, 20_000)
		if err != nil || len(sums) != 1 || sums[0].Total != want || (sums[0].Damage == "") != (want == "3") {
			t.Errorf("adding up %v gives %v, %v", allowed, sums, err)
		}
	}
}
