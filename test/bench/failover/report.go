package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// A column turns the trials of one kind into a figure. Times are in milliseconds.
type column struct {
	name   string
	figure func([]trial) int64
}

// over returns a percentile of one time of each trial.
func over(percent int, of func(trial) time.Duration) func([]trial) int64 {
	return func(trials []trial) int64 {
		var times []time.Duration
		for _, t := range trials {
			times = append(times, of(t))
		}
		return milliseconds(percentile(times, percent))
	}
}

func worst(of func(trial) time.Duration) func([]trial) int64 { return over(100, of) }

var leaseColumns = []column{
	{"system", worst(func(t trial) time.Duration {
		if t.failure.Orphaned.System == 0 {
			return 0
		}
		return t.failure.Recovery.System
	})},
	{"user", worst(func(t trial) time.Duration { return t.failure.Recovery.User })},
	{"catchup", worst(func(t trial) time.Duration { return t.catchUp })},
	{"home", worst(func(t trial) time.Duration { return t.back.Home })},
}

// waitColumns go by when a request was scheduled, whenever it was answered.
func waitColumns(r *workload.Report) []column {
	during := func(t trial) time.Duration { return t.waitDuring(r) }
	return []column{
		{"worst", worst(during)},
		{"median", over(50, during)},
		{">1s", func(trials []trial) (sum int64) {
			for _, t := range trials {
				sum += t.slow
			}
			return sum
		}},
		{"return", worst(func(t trial) time.Duration { return r.WorstBetween(t.back.At, t.back.At.Add(t.catchUp)) })},
		{"moving", worst(func(t trial) time.Duration { return r.WorstBetween(t.back.At.Add(t.catchUp), t.ended) })},
		{"read", worst(func(t trial) time.Duration { return t.untouched.read })},
		{"post", worst(func(t trial) time.Duration { return t.untouched.post })},
	}
}

func (t trial) waitDuring(r *workload.Report) time.Duration {
	return r.WorstBetween(t.failure.At.Add(-inFlight), t.back.At)
}

// writeTrials writes a row for each kind. traffic is nil if there was none.
func writeTrials(out io.Writer, trials []trial, traffic *workload.Report) error {
	title, columns := "idle", leaseColumns
	if traffic != nil {
		title, columns = "loaded", slices.Concat(waitColumns(traffic), leaseColumns)
	}
	table := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	fmt.Fprintf(table, "%s, ms\tn", title)
	for _, c := range columns {
		fmt.Fprintf(table, "\t%s", c.name)
	}
	fmt.Fprintln(table)
	for _, k := range kinds {
		ofKind := slices.DeleteFunc(slices.Clone(trials), func(t trial) bool { return t.kind != k.name })
		if len(ofKind) == 0 {
			continue
		}
		fmt.Fprintf(table, "%s\t%d", k.name, len(ofKind))
		for _, c := range columns {
			fmt.Fprintf(table, "\t%d", c.figure(ofKind))
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

// writeWaits lists each trial's worst wait, since a median and a worst hide two modes.
func writeWaits(out io.Writer, trials []trial, traffic *workload.Report) error {
	var text []byte
	for _, k := range kinds {
		var waits []int64
		for _, t := range trials {
			if t.kind == k.name {
				waits = append(waits, milliseconds(t.waitDuring(traffic)))
			}
		}
		if len(waits) > 0 {
			text = fmt.Appendln(text, k.name, waits)
		}
	}
	_, err := out.Write(text)
	return err
}

// writeChecks includes the generator's worst lag, which is part of the waits.
func writeChecks(out io.Writer, r workload.Report) error {
	_, err := fmt.Fprintf(out, "%d answered, %d wrong, %d failed, send lag at most %.0f ms\n", r.Answered, r.Wrong, r.Failed, r.SendLag.Max)
	return err
}

func milliseconds(d time.Duration) int64 { return d.Round(time.Millisecond).Milliseconds() }
