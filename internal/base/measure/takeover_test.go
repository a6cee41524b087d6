package measure

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const began = clock.Mono(time.Hour)

func TestTakeoverStepsAddUpToItsGap(t *testing.T) {
	takeover := Takeover{Began: began}
	takeover.Finish(Detection, began.Add(250*ms))
	takeover.Finish(Turn, began.Add(260*ms))
	takeover.Finish(Turn, began.Add(700*ms)) // A second campaign is part of the election.
	takeover.Finish(Election, began.Add(760*ms))
	takeover.Finish(Commit, began.Add(800*ms))
	if want := [Steps]time.Duration{250 * ms, 10 * ms, 500 * ms, 0, 40 * ms, 0}; takeover.took != want {
		t.Errorf("got %v, want %v", takeover.took, want)
	}
}

func TestTakeoversShareALine(t *testing.T) {
	var all Takeovers
	slow, busy := Takeover{Began: began, Campaigns: 2}, Takeover{Began: began, Campaigns: 1}
	busy.Finish(Election, began.Add(40*ms))
	slow.Finish(Election, began.Add(500*ms))
	all.Add(busy, 7, 900, 40*ms)
	all.Add(slow, 8, 3, 300*ms)
	slow.Finish(Commit, began.Add(900*ms))
	all.Add(slow, 9, 0, 0) // Nobody waited for this one.

	var out bytes.Buffer
	for now := began; now < began.Add(5*time.Second); now = now.Add(100 * ms) {
		all.Log(slog.New(slog.NewTextHandler(&out, nil)), now)
	}
	for _, want := range []string{"ranges=3 campaigned_again=2", "slowest.range=8", "slowest.election=500ms", "busiest.range=7 busiest.load=900", "\n"} {
		if strings.Count(out.String(), want) != 1 {
			t.Errorf("%q should be in the log once: %s", want, &out)
		}
	}
}
