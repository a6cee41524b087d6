package main

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/internal/workload"
)

// saveChart draws the trial with the worst wait.
func saveChart(path string, trials []trial, r *workload.Report) error {
	t := slices.MaxFunc(trials, func(a, b trial) int { return cmp.Compare(a.waitDuring(r), b.waitDuring(r)) })
	return os.WriteFile(path, []byte(chart(t, r)), 0o644)
}

// chart has a bar for each step of the timeline, as high as its worst wait.
func chart(t trial, r *workload.Report) string {
	const left, right, top, bottom, lead = 60.0, 780.0, 60.0, 280.0, time.Second
	from := t.failure.At.Add(-lead)
	span := t.ended.Sub(from).Seconds()
	grid := math.Ceil(max(r.WorstBetween(from, t.ended).Seconds(), 0.1)/2) / 2
	x := func(at time.Time) float64 { return left + (right-left)*at.Sub(from).Seconds()/span }
	y := func(seconds float64) float64 { return bottom - (bottom-top)*seconds/(4*grid) }

	var b strings.Builder
	text := func(x, y float64, anchor, words string) {
		fmt.Fprintf(&b, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, words)
	}
	line := func(x1, y1, x2, y2 float64, colour string) {
		fmt.Fprintf(&b, `<line x1="%.1f" y1="%.1f" x2="%.1f" y2="%.1f" stroke="%s"/>`+"\n", x1, y1, x2, y2, colour)
	}
	b.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 330" font-family="sans-serif" font-size="13" fill="#333">` + "\n")
	b.WriteString(`<rect width="800" height="330" fill="white"/>` + "\n")
	text(left, 24, "start", fmt.Sprintf("%s at %.0f requests/s, %d leases orphaned: the worst wait is %.2f s",
		t.kind, r.TargetRate, t.failure.Orphaned.User, t.waitDuring(r).Seconds()))
	for i := range 5 {
		level := float64(i) * grid
		line(left, y(level), right, y(level), "#ddd")
		text(left-8, y(level)+4, "end", fmt.Sprintf("%g s", level))
	}
	for second, every := 0, int(span/15)+1; float64(second) < span-lead.Seconds(); second += every {
		text(x(t.failure.At.Add(time.Duration(second)*time.Second)), bottom+18, "middle", fmt.Sprint(second))
	}
	text((left+right)/2, bottom+40, "middle", "when the request was due, in seconds after the failure")
	for step, wait := range r.Timeline {
		at := r.Start.Add(time.Duration(step) * workload.TimelineStep)
		if end := at.Add(workload.TimelineStep); !at.Before(from) && !end.After(t.ended) {
			high := y(wait.Duration().Seconds())
			fmt.Fprintf(&b, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="#2b6cb0"/>`+"\n", x(at), high, 0.85*(x(end)-x(at)), bottom-high)
		}
	}
	mark := func(at time.Time, words string) {
		line(x(at), top-6, x(at), bottom, "#c53030")
		text(x(at), top-12, "middle", words)
	}
	mark(t.failure.At, "failure")
	mark(t.back.At, "return")
	b.WriteString("</svg>\n")
	return b.String()
}
