package demo

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// Result is a finished demo.
type Result struct {
	Promises []Promise `json:"promises"`
	// WorstWaits has an element for each fault, and one for the return.
	WorstWaits []Wait          `json:"worst_waits"`
	Traffic    workload.Report `json:"traffic"`
	Kept       *Kept           `json:"kept,omitempty"`
}

// Promise is one thing that the demo checked.
type Promise struct {
	Claim    string `json:"claim"`
	Measured string `json:"measured"`
	Held     bool   `json:"held"`
}

// Wait is the worst wait of the requests that were due in one part of the demo.
type Wait struct {
	After  string  `json:"after"`
	Millis float64 `json:"ms"`
}

// Kept is the cluster that a demo left running.
type Kept struct {
	Dir     string `json:"dir"`
	Addr    string `json:"addr"`
	Console string `json:"console"`
}

func judge(failures []drill.Failure, back drill.Return, traffic workload.Report) Result {
	r := Result{Traffic: traffic}
	timed := func(claim string, took, limit time.Duration) {
		r.Promises = append(r.Promises, Promise{fmt.Sprintf("%s within %.0f s", claim, limit.Seconds()), seconds(took), took <= limit})
	}
	waited := func(after string, from, to time.Time) {
		r.WorstWaits = append(r.WorstWaits, Wait{after, traffic.WorstBetween(from, to).Seconds() * 1000})
	}
	for i, f := range failures {
		if f.Orphaned.System > 0 {
			timed(fmt.Sprintf("%s: system ranges regain a lease", f.Fault.Kind), f.Recovery.System, drill.SystemLimit)
		}
		timed(fmt.Sprintf("%s: every range regains a lease", f.Fault.Kind), max(f.Recovery.User, f.Recovery.System), drill.UserLimit)
		// Up to the step before the next event's, whose waits are that event's.
		end := back.At
		if i+1 < len(failures) {
			end = failures[i+1].At
		}
		waited(string(f.Fault.Kind), f.At, end.Add(-2*workload.TimelineStep))
	}
	timed("return: 99% of leases are home", back.Home, drill.HomeLimit)
	waited("return", back.At, time.Now())

	r.Promises = append(r.Promises,
		Promise{"every request is answered", fmt.Sprintf("%d answered, %d failed", traffic.Answered, traffic.Failed), traffic.Answered > 0 && traffic.Failed == 0},
		Promise{"no stale balance, no lost or doubled post", fmt.Sprintf("%d wrong answers", traffic.Wrong), traffic.Wrong == 0},
		Promise{"every merchant reconciles", fmt.Sprintf("%d of %d", traffic.Reconciled, traffic.Touched), traffic.Reconciled == traffic.Touched && traffic.Unfinished == ""},
	)
	return r
}

func judgeTransfers(report bank.Report, verdict error) Promise {
	const claim = "every transfer is whole, and no floor is broken"
	if err := cmp.Or(verdict, report.Failure); err != nil {
		return Promise{claim, err.Error(), false}
	}
	return Promise{claim, fmt.Sprintf("%d transfers, %d declines", report.Transfers, report.Declines), report.Transfers > 0}
}

// Err is nil if every promise held.
func (r Result) Err() error {
	var broken []error
	for _, p := range r.Promises {
		if !p.Held {
			broken = append(broken, fmt.Errorf("a promise was broken: %s: %s", p.Claim, p.Measured))
		}
	}
	return errors.Join(append(broken, r.Traffic.Err())...)
}

// WriteText prints the result for a person, with tabs between columns.
func (r Result) WriteText(w io.Writer) {
	fmt.Fprintln(w, "\nWAIT (ms)\tCOUNT\tP50\tP99\tMAX")
	row := func(call string, waits workload.Waits) {
		fmt.Fprintf(w, "%s\t%d\t%.1f\t%.1f\t%.0f\n", call, waits.Count, waits.P50, waits.P99, waits.Max)
	}
	row("balance", r.Traffic.Balance)
	row("post", r.Traffic.Post)
	row("list", r.Traffic.List)
	var worst []string
	for _, wait := range r.WorstWaits {
		worst = append(worst, fmt.Sprintf("%.0f ms after the %s", wait.Millis, wait.After))
	}
	fmt.Fprintf(w, "\nWorst wait: %s.\n\n", strings.Join(worst, ", "))

	for _, p := range r.Promises {
		verdict := "held"
		if !p.Held {
			verdict = "BROKEN"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", verdict, p.Claim, p.Measured)
	}
	if r.Err() == nil {
		fmt.Fprintln(w, "\nEvery promise held.")
	}
}
