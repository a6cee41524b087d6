package cut

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func TestAHoldIsConfirmedOnlyIfNothingElseEndedIt(t *testing.T) {
	const end = clock.Mono(MaxHold)
	for _, c := range []struct {
		name      string
		meanwhile func(*Gate)
		want      error
		stamp     Epoch
	}{
		{"just in time", func(g *Gate) { g.Lapse(end - 1) }, nil, 5},
		{"lapsed", func(g *Gate) { g.Lapse(end) }, ErrLapsed, 0},
		{"abandoned", func(g *Gate) { g.Abandon(5) }, ErrLapsed, 0},
		{"another cut was abandoned", func(g *Gate) { g.Abandon(4) }, nil, 5},
		{"another cut asked for a hold", func(g *Gate) { _ = g.Hold(6, 0) }, nil, 5},
		{"another cut was resumed", func(g *Gate) { _ = g.Resume(6) }, nil, 5},
		{"lapsed, and held for another cut", func(g *Gate) { g.Lapse(end); _ = g.Hold(6, end) }, ErrLapsed, 0},
	} {
		var g Gate
		if err := g.Hold(5, 0); err != nil || g.Stamp(0) != 0 {
			t.Fatalf("a new gate gave %v, and stamps %d", err, g.Stamp(0))
		}
		c.meanwhile(&g)
		if err := g.Resume(5); !errors.Is(err, c.want) || g.Stamp(4) != c.stamp || g.Stamp(5) != 0 {
			t.Errorf("%s: got %v and stamp %d, want %v and %d", c.name, err, g.Stamp(4), c.want, c.stamp)
		}
	}
}

func TestEpochsOnlyRise(t *testing.T) {
	var g Gate
	first := After(0, 1<<32-1)
	if err := errors.Join(g.Hold(first, 0), g.Resume(first)); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(g.Hold(first, 0), ErrBusy) || g.Hold(After(first, 0), 0) != nil {
		t.Error("the gate took the same epoch again, or refused the next")
	}
}

func TestGaps(t *testing.T) {
	for text, want := range map[string]string{
		"":           `[["", end)]`,
		"-":          "[]",
		"-b b-c c-":  "[]",
		"b-c":        `[["", "b") ["c", end)]`,
		"-b c-":      `[["b", "c")]`,
		"-c b-":      "overlap",
		"-b -b b-":   "overlap",
		"-b b- c-":   "overlap",
		"-b b-b b-c": "empty",
	} {
		var spans []keys.Span
		for field := range strings.FieldsSeq(text) {
			start, end, _ := strings.Cut(field, "-")
			spans = append(spans, keys.Span{Start: []byte(start), End: []byte(end)})
		}
		gaps, err := Gaps(spans)
		if err == nil && fmt.Sprint(gaps) != want || err != nil && !strings.HasSuffix(err.Error(), want) {
			t.Errorf("%q: got %v and %v, want %s", text, gaps, err, want)
		}
	}
}
