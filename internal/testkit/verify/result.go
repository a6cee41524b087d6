package verify

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Verdict is what a run found of one promise.
type Verdict string

// The verdicts.
const (
	Held   Verdict = "held"
	Broken Verdict = "BROKEN"
	// Untested means that the run gave the promise no chance to fail.
	Untested Verdict = "untested"
)

// Promise is one thing that a run checked.
type Promise struct {
	Claim      string   `json:"claim"`
	Verdict    Verdict  `json:"verdict"`
	Measured   string   `json:"measured"`
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

// Seconds is a time in a result.
type Seconds float64

func seconds(d time.Duration) Seconds { return Seconds(d.Round(time.Millisecond).Seconds()) }

func (s Seconds) String() string { return fmt.Sprintf("%.2f s", float64(s)) }

// Round is the figures of one round of faults.
type Round struct {
	Number  int     `json:"number"`
	Began   Seconds `json:"began_s"`
	Faults  string  `json:"faults"`
	Traffic bool    `json:"traffic"`
	// Timed is whether every range kept a live majority. If so, System and User are
	// the longest that a range had no lease.
	Timed  bool    `json:"timed"`
	System Seconds `json:"system_s,omitempty"`
	User   Seconds `json:"user_s,omitempty"`
	// WorstWait is that of a ledger request.
	WorstWait Seconds `json:"worst_wait_s,omitempty"`
	// Home and Whole count from the end of the faults, until 99% of leases were home
	// and until every replica was back.
	Home  Seconds `json:"home_s"`
	Whole Seconds `json:"whole_s"`
	Load  float64 `json:"load_average"`
}

func (r Round) String() string {
	text := fmt.Sprintf("round %d: %s\n   ", r.Number, r.Faults)
	if r.Timed {
		text += fmt.Sprintf(" no lease for %v (system), %v (user);", r.System, r.User)
	}
	if r.Traffic {
		text += fmt.Sprintf(" worst wait %v;", r.WorstWait)
	}
	return text + fmt.Sprintf(" home in %v, whole in %v; load %.0f", r.Home, r.Whole, r.Load)
}

// Result is a finished run.
type Result struct {
	Seed     uint64    `json:"seed,string"`
	Took     Seconds   `json:"took_s"`
	Promises []Promise `json:"promises"`
	// Kinds counts the faults that were injected and the operations that succeeded.
	Kinds  map[Kind]int `json:"kinds"`
	Rounds []Round      `json:"rounds"`
	// Unfinished says why the run could not make all its checks.
	Unfinished string `json:"unfinished,omitempty"`
	// Dir has the timeline, histories and logs, if they were kept.
	Dir string `json:"dir,omitempty"`
}

// Err is nil if the run finished and no promise was broken.
func (r Result) Err() error {
	var errs []error
	for _, p := range r.Promises {
		if p.Verdict == Broken {
			errs = append(errs, fmt.Errorf("a promise was broken: %s", p.Claim))
		}
	}
	if r.Unfinished != "" {
		errs = append(errs, fmt.Errorf("the run did not finish: %s", r.Unfinished))
	}
	return errors.Join(errs...)
}

// WriteText prints the result for a person, with tabs between columns.
func (r Result) WriteText(w io.Writer) {
	var counts []string
	for _, name := range Kinds() {
		if n := r.Kinds[Kind(name)]; n > 0 {
			counts = append(counts, fmt.Sprint(name, " ", n))
		}
	}
	fmt.Fprintf(w, "\nSeed %d, %d rounds in %.0f s: %s.\n\n", r.Seed, len(r.Rounds), float64(r.Took), strings.Join(counts, ", "))
	for _, p := range r.Promises {
		fmt.Fprintf(w, "%s\t%s\t%s\n", p.Verdict, p.Claim, p.Measured)
	}
	for _, p := range r.Promises {
		if p.Violations > 0 {
			fmt.Fprintf(w, "\nViolations of %q: %d\n  %s\n", p.Claim, p.Violations, strings.Join(p.Examples, "\n  "))
		}
	}
	switch {
	case r.Err() != nil:
	case slices.ContainsFunc(r.Promises, func(p Promise) bool { return p.Verdict == Untested }):
		fmt.Fprintln(w, "\nEvery promise that was tested held.")
	default:
		fmt.Fprintln(w, "\nEvery promise held.")
	}
	if r.Dir != "" {
		fmt.Fprintf(w, "\nThe timeline, histories and logs are in %s\n", r.Dir)
	}
}
