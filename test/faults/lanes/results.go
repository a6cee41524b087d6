package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// These bound what is repeated of each failure, since the suite prints thousands of lines.
// Of a long message, only the first line and the last messageTail are repeated. A table or a node's log
// would crowd out the cause, and a program's output ends with its error.
const repeatedLines, repeatedWidth, messageTail = 60, 200, 5

var (
	// Only a top-level test's verdict is at the start of a line.
	verdictLine = regexp.MustCompile(`^--- (PASS|FAIL|SKIP): (\S+) \(([0-9.]+)s\)`)
	// With one of these, go test says whose output follows.
	speakerLine = regexp.MustCompile(`^=== (?:RUN|PAUSE|CONT|NAME) +([^/\s]+)`)
	// This is the first line of a message, or a failed test's verdict.
	tellingLine = regexp.MustCompile(`_test\.go:\d+: |--- FAIL`)
	crashLine   = regexp.MustCompile(`^(panic|fatal error): `)
)

type outcome struct {
	// verdict is PASS, FAIL or SKIP, or empty if the test did not run to its end.
	verdict string
	seconds float64
	noise   noise
	lines   []string
	// tail is how many of the lines follow the first line of the last message.
	tail int
}

// note keeps a line of the test's output if it may be worth repeating.
func (o *outcome) note(line string) {
	const laterLineIndent = "        "
	switch {
	case tellingLine.MatchString(line):
		o.lines, o.tail = append(o.lines, line), 0
	case !strings.HasPrefix(line, laterLineIndent) || strings.TrimSpace(line) == "":
	case o.tail < messageTail:
		o.lines, o.tail = append(o.lines, line), o.tail+1
	default:
		oldest := len(o.lines) - o.tail
		o.lines = append(slices.Delete(o.lines, oldest, oldest+1), line)
	}
}

// results has an outcome for each test that must run.
type results struct {
	tests map[string]*outcome
	// unexplained has the output of each job that crashed, or failed with no failed test.
	unexplained [][]string
}

func newResults(tests []string) *results {
	r := &results{tests: map[string]*outcome{}}
	for _, test := range tests {
		r.tests[test] = new(outcome)
	}
	return r
}

// add records the output of one run of go test -v, and how that ended.
func (r *results) add(output string, err error) {
	var speaker *outcome
	lines, explained := strings.Split(output, "\n"), false
	for _, line := range lines {
		if m := speakerLine.FindStringSubmatch(line); m != nil {
			speaker = r.tests[m[1]]
			continue
		}
		if m := verdictLine.FindStringSubmatch(line); m != nil && r.tests[m[2]] != nil {
			speaker, explained = r.tests[m[2]], explained || m[1] == "FAIL"
			// With -count, a later pass must not hide a failure.
			if speaker.verdict != "FAIL" {
				speaker.verdict = m[1]
				speaker.seconds, _ = strconv.ParseFloat(m[3], 64) // go test wrote the number.
			}
		}
		if speaker != nil {
			speaker.note(line)
		}
	}
	if crash := slices.IndexFunc(lines, crashLine.MatchString); err != nil && crash >= 0 {
		r.unexplained = append(r.unexplained, lines[crash:min(crash+repeatedLines, len(lines))])
	} else if err != nil && !explained {
		r.unexplained = append(r.unexplained, append(lines, err.Error()))
	}
}

// summarize prints each test's time, the longest first, and reports whether the suite passed.
func (r *results) summarize(w io.Writer) (passed bool) {
	count := map[string]int{}
	for _, test := range r.longestFirst() {
		o := r.tests[test]
		count[o.verdict]++
		fmt.Fprintf(w, "%4.0f %s %s\n", o.seconds, test, cmp.Or(o.verdict, "DID NOT FINISH"))
	}
	failed := count["FAIL"] + count[""]
	fmt.Fprintf(w, "faults: %d passed, %d failed, %d skipped\n", count["PASS"], failed, count["SKIP"])
	return failed == 0 && len(r.unexplained) == 0
}

// repeatFailures prints what led to each failure.
func (r *results) repeatFailures(w io.Writer) {
	repeat := func(heading string, lines []string) {
		fmt.Fprintln(w, heading)
		for _, line := range lines[max(len(lines)-repeatedLines, 0):] {
			fmt.Fprintf(w, "  %.*s\n", repeatedWidth, line)
		}
	}
	for _, lines := range r.unexplained {
		repeat("go test itself failed:", lines)
	}
	for _, test := range r.longestFirst() {
		switch o := r.tests[test]; o.verdict {
		case "FAIL":
			repeat(fmt.Sprint(test, " failed. ", o.noise), o.lines)
		case "":
			fmt.Fprintln(w, test, "did not finish")
		}
	}
}

func (r *results) longestFirst() []string {
	return slices.SortedFunc(maps.Keys(r.tests), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.tests[b].seconds, r.tests[a].seconds), cmp.Compare(a, b))
	})
}

// readSeconds reads times as summarize prints them, and ignores any other line.
func readSeconds(text string) map[string]int {
	all := map[string]int{}
	for line := range strings.Lines(text) {
		var seconds int
		var test string
		if _, err := fmt.Sscan(line, &seconds, &test); err == nil {
			all[test] = seconds
		}
	}
	return all
}
