package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tallybrook.example/leasekeeper/internal/base/jsonint"
)

// Phase is what a run is doing.
type Phase string

// The phases, in order.
const (
	Preloading Phase = "preloading"
	Opening    Phase = "opening accounts"
	WarmingUp  Phase = "warming up"
	Sending    Phase = "sending"
	Checking   Phase = "checking"
	Finished   Phase = "finished"
)

// Report is a run's figures so far. Its verdict stands once Phase is Finished.
type Report struct {
	Phase   Phase                `json:"phase"`
	Profile string               `json:"profile"`
	Seed    jsonint.Wide[uint64] `json:"seed"`
	Region  string               `json:"region,omitempty"`
	Shards  []Shard              `json:"shards"`

	// Start is when the timed traffic began, after any warm-up.
	Start   time.Time `json:"start"`
	Seconds float64   `json:"seconds"`
	// TargetRate is for all shards. Rate is the timed requests that were
	// answered, over the time from Start until the last one ended.
	TargetRate float64 `json:"target_rate"`
	Rate       float64 `json:"rate"`
	Answered   int64   `json:"answered"`
	InFlight   int64   `json:"in_flight"`

	Balance   Waits    `json:"balance"`
	Post      Waits    `json:"post"`
	List      Waits    `json:"list"`
	All       Waits    `json:"all"`
	WorstWait Millis   `json:"worst_wait_ms"`
	Timeline  Timeline `json:"timeline_ms"`
	// SendLag is the part of the waits that passed before the call began. If it
	// is large, the load machine or MaxInFlight was the limit.
	SendLag Waits `json:"send_lag"`

	// CPU used during the timed traffic, in cores. The servers' is 0 if unknown.
	GeneratorCores        float64 `json:"generator_cores"`
	ServerCores           float64 `json:"server_cores,omitempty"`
	RequestsPerServerCore float64 `json:"requests_per_server_core,omitempty"`

	Problems
	Preloaded int64 `json:"preloaded"`
	Opened    int64 `json:"opened,omitempty"`
	// Money is set if the profile has payments.
	Money Money `json:"money,omitzero"`
	// Resolved counts posts of unknown outcome that were settled afterwards.
	Resolved   int64 `json:"resolved"`
	Touched    int64 `json:"merchants_touched"`
	Reconciled int64 `json:"merchants_reconciled"`
	// Unfinished says why the run could not make all its checks.
	Unfinished string `json:"unfinished,omitempty"`
}

// Money is the stored legs of a run's payments, as the final checks have found them in all accounts.
type Money struct {
	Legs int64 `json:"legs"`
	// Sum must be zero.
	Sum int64 `json:"sum"`
}

func (m *Money) add(more Money) { m.Legs, m.Sum = m.Legs+more.Legs, m.Sum+more.Sum }

// Err is the verdict. It is nil if the run finished, and every request and every
// final check got a right answer.
func (r Report) Err() error {
	err := r.Problems.Err()
	if r.Unfinished != "" {
		return errors.Join(err, errors.New(r.Unfinished))
	}
	if r.Phase != Finished {
		return errors.Join(err, fmt.Errorf("the run is still %s", r.Phase))
	}
	return err
}

// WorstBetween returns the worst wait of the finished requests that were
// scheduled from from to to, both rounded outwards to a TimelineStep.
func (r Report) WorstBetween(from, to time.Time) time.Duration {
	var worst Millis
	for step, wait := range r.Timeline {
		if at := r.Start.Add(time.Duration(step) * TimelineStep); at.Add(TimelineStep).After(from) && !at.After(to) {
			worst = max(worst, wait)
		}
	}
	return worst.Duration()
}

// derive fills in the figures that follow from the others.
func (r *Report) derive() {
	r.All = sumWaits(r.Balance, r.Post, r.List)
	r.WorstWait = r.All.Max
	if r.ServerCores > 0 {
		r.RequestsPerServerCore = r.Rate / r.ServerCores
	}
}

// Merge combines the finished reports of shards that ran at the same time.
// Timelines are lined up by the load machines' wall clocks.
func Merge(reports []Report) (Report, error) {
	if len(reports) == 0 {
		return Report{}, errors.New("there are no reports to merge")
	}
	head := slices.MinFunc(reports, func(a, b Report) int { return a.Start.Compare(b.Start) })
	sum := Report{Phase: Finished, Profile: head.Profile, Seed: head.Seed, Region: head.Region, Start: head.Start}
	type part struct {
		region string
		shard  Shard
	}
	merged := map[part]bool{}
	regions := map[string]bool{}
	for i, r := range reports {
		if r.Phase != Finished || r.Profile != head.Profile {
			return Report{}, fmt.Errorf("report %d is not that of a finished run of profile %q", i+1, head.Profile)
		}
		for _, shard := range r.Shards {
			if merged[part{r.Region, shard}] {
				return Report{}, fmt.Errorf("shard %d/%d is given twice", shard.Index, shard.Count)
			}
			merged[part{r.Region, shard}] = true
		}
		// Shards of one region share their target.
		if !regions[r.Region] {
			regions[r.Region] = true
			sum.TargetRate += r.TargetRate
		}
		sum.add(r)
	}
	if len(regions) > 1 {
		sum.Region = ""
	}
	sum.derive()
	return sum, nil
}

func (r *Report) add(part Report) {
	r.Shards = append(r.Shards, part.Shards...)
	late := part.Start.Sub(r.Start)
	r.Seconds = max(r.Seconds, late.Seconds()+part.Seconds)
	r.Answered += part.Answered
	// Not the sum of the rates: shards that did not overlap would pass for more load.
	if r.Seconds > 0 {
		r.Rate = float64(r.Answered) / r.Seconds
	}
	r.Balance, r.Post, r.List = sumWaits(r.Balance, part.Balance), sumWaits(r.Post, part.Post), sumWaits(r.List, part.List)
	r.SendLag = sumWaits(r.SendLag, part.SendLag)
	for step, wait := range part.Timeline {
		r.Timeline.add(late+time.Duration(step)*TimelineStep, wait)
	}
	r.GeneratorCores += part.GeneratorCores
	r.ServerCores = max(r.ServerCores, part.ServerCores) // each shard saw the same servers
	r.Wrong += part.Wrong
	r.Failed += part.Failed
	r.WrongExamples = append(r.WrongExamples, part.WrongExamples...)
	r.FailedExamples = append(r.FailedExamples, part.FailedExamples...)
	r.Preloaded += part.Preloaded
	r.Opened += part.Opened
	r.Money.add(part.Money)
	r.Resolved += part.Resolved
	r.Touched += part.Touched
	r.Reconciled += part.Reconciled
	if part.Unfinished != "" {
		r.Unfinished = part.Unfinished
	}
}

// Progress describes the run in one line.
func (r Report) Progress() string {
	switch r.Phase {
	case Preloading:
		return fmt.Sprintf("preloading: %d entries", r.Preloaded)
	case Opening:
		return fmt.Sprintf("opening accounts: %d", r.Opened)
	case Checking:
		return fmt.Sprintf("checking: %d of %d merchants reconciled, %d wrong", r.Reconciled, r.Touched, r.Wrong)
	}
	return fmt.Sprintf("%s: %.0f s, %.0f requests/s, %d in flight, p99 %.1f ms, worst %.1f ms, %d failed, %d wrong",
		r.Phase, r.Seconds, r.Rate, r.InFlight, r.All.P99, r.WorstWait, r.Failed, r.Wrong)
}

// String returns the report for a person to read.
func (r Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "profile %s, seed %d: %d requests answered in %.1f s, %.0f a second\n\n", r.Profile, r.Seed.N, r.Answered, r.Seconds, r.Rate)
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "wait (ms)\tcount\tp50\tp99\tp99.9\tmax\tover 400 ms\tover 1 s\t")
	row := func(name string, w Waits) {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%d\t%d\t\n", name, w.Count, w.P50, w.P99, w.P999, w.Max, w.Over400ms, w.Over1s)
	}
	row("balance", r.Balance)
	row("post", r.Post)
	row("list", r.List)
	row("all", r.All)
	row("(send lag)", r.SendLag)
	_ = table.Flush() // a strings.Builder takes everything

	if step := slices.Index(r.Timeline, r.WorstWait); step >= 0 {
		fmt.Fprintf(&b, "\nworst wait: %.1f ms, scheduled %v into the run", r.WorstWait, time.Duration(step)*TimelineStep)
	}
	fmt.Fprintf(&b, "\ncpu: generator %.2f cores", r.GeneratorCores)
	if r.ServerCores > 0 {
		fmt.Fprintf(&b, ", servers %.2f cores, %.0f requests/s per server core", r.ServerCores, r.RequestsPerServerCore)
	}
	fmt.Fprintf(&b, "\nchecked: %d wrong answers, %d failed requests, %d unknown outcomes resolved, %d of %d merchants reconciled\n",
		r.Wrong, r.Failed, r.Resolved, r.Reconciled, r.Touched)
	if r.Money.Legs > 0 {
		fmt.Fprintf(&b, "money: %d legs add up to %d\n", r.Money.Legs, r.Money.Sum)
	}
	b.WriteString(r.Examples())
	return b.String()
}

// Examples returns a line for each problem that was described.
func (p Problems) Examples() string {
	var b strings.Builder
	for _, example := range p.WrongExamples {
		fmt.Fprintf(&b, "  wrong: %s\n", example)
	}
	for _, example := range p.FailedExamples {
		fmt.Fprintf(&b, "  failed: %s\n", example)
	}
	return b.String()
}
