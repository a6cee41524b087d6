package main

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// saveChart draws the trial with the worst wait.
func saveChart(path string, nodes int, trials []trial, r *workload.Report) error {
	t := slices.MaxFunc(trials, func(a, b trial) int { return cmp.Compare(a.waitDuring(r), b.waitDuring(r)) })
	return os.WriteFile(path, []byte(chart(t, nodes, r)), 0o644)
}

// chart has a bar for each step of the timeline, as high as its worst wait, and is
// shaded while the failure lasts.
func chart(t trial, nodes int, r *workload.Report) string {
	const (
		left, right, top, bottom, lead = 64.0, 776.0, 84.0, 304.0, time.Second

		heading = `font-size="18" font-weight="bold" fill="#1a202c"`
		centred = `text-anchor="middle"`
		red     = `fill="#b83232"`
	)
	from := t.failure.At.Add(-lead)
	span := t.ended.Sub(from).Seconds()
	grid := math.Ceil(max(r.WorstBetween(from, t.ended).Seconds(), 0.1)/2) / 2
	x := func(at time.Time) float64 { return left + (right-left)*at.Sub(from).Seconds()/span }
	y := func(seconds float64) float64 { return bottom - (bottom-top)*seconds/(4*grid) }

	var b strings.Builder
	text := func(x, y float64, style, words string) {
		fmt.Fprintf(&b, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, style, words)
	}
	box := func(x, y, width, height float64, colour string) {
		fmt.Fprintf(&b, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n", x, y, width, height, colour)
	}
	b.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 364" font-family="sans-serif" font-size="13" fill="#4a5568">` + "\n")
	box(0, 0, 800, 364, "white")
	text(24, 32, heading, fmt.Sprintf("The worst wait through a failure (%s): %.2f s", t.kind, t.waitDuring(r).Seconds()))
	text(24, 54, "", fmt.Sprintf("%d nodes, %.0f requests a second, %d leases to take over. Each bar is the longest wait in %d ms.",
		nodes, r.TargetRate, t.failure.Orphaned.User, workload.TimelineStep.Milliseconds()))

	box(x(t.failure.At), top, x(t.back.At)-x(t.failure.At), bottom-top, "#fdeeee")
	text(x(t.failure.At), top-7, centred+" "+red, "fails")
	text(x(t.back.At), top-7, centred+" "+red, "returns")
	for i := range 5 {
		level := float64(i) * grid
		box(left, y(level), right-left, 1, "#dde3ea")
		text(left-8, y(level)+5, `text-anchor="end"`, fmt.Sprintf("%g s", level))
	}
	for second, every := 0, int(span/15)+1; float64(second) < span-lead.Seconds(); second += every {
		at := x(t.failure.At.Add(time.Duration(second) * time.Second))
		box(at, bottom, 1, 5, "#a0aec0")
		text(at, bottom+20, centred, fmt.Sprint(second))
	}
	text((left+right)/2, bottom+44, centred, "when the request was due, in seconds after the failure")
	for step, wait := range r.Timeline {
		at := r.Start.Add(time.Duration(step) * workload.TimelineStep)
		if end := at.Add(workload.TimelineStep); !at.Before(from) && !end.After(t.ended) {
			high := y(wait.Duration().Seconds())
			box(x(at), high, 0.85*(x(end)-x(at)), bottom-high, "#2b6cb0")
		}
	}
	b.WriteString("</svg>\n")
	return b.String()
}
