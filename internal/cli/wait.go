package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
)

const (
	firstPoll, slowestPoll = 100 * time.Millisecond, 2 * time.Second
	// maxFailedPolls rides out a restart of the node that is asked.
	maxFailedPolls = 15
)

// await shows what check says remains, until it says nothing. It gives up after
// limit, unless that is 0. The work itself goes on in the cluster regardless.
func await(cmd *cobra.Command, limit time.Duration, check func() (remains string, err error)) error {
	report, failed := newProgress(cmd), 0
	for pause := firstPoll; ; pause = min(2*pause, slowestPoll) {
		remains, err := check()
		switch {
		case err != nil:
			remains = "progress is unknown: " + err.Error()
			failed++
		case remains == "":
			return nil
		default:
			failed = 0
		}
		if failed == maxFailedPolls || limit > 0 && time.Since(report.began) >= limit {
			return fmt.Errorf("not finished after %v: %s\nThe cluster goes on with it: repeat the command to wait again", time.Since(report.began).Round(time.Second), remains)
		}
		report.printf("%s", remains)
		select {
		case <-time.After(pause):
		case <-cmd.Context().Done():
			return errors.New("interrupted. The cluster goes on with it: repeat the command to wait again")
		}
	}
}

type rangeGroup struct {
	Reason   string   `json:"reason"`
	Count    uint64   `json:"count"`
	Examples []uint64 `json:"examples"`
}

func newRangeGroups(groups []*api.RangeGroup) []rangeGroup {
	all := []rangeGroup{}
	for _, g := range groups {
		all = append(all, rangeGroup{g.GetReason(), g.GetCount(), g.GetExamples()})
	}
	return all
}

// describeGroups gives each group an indented line, to follow a heading.
func describeGroups(groups []*api.RangeGroup) string {
	var text strings.Builder
	for _, g := range groups {
		if g.GetCount() == 0 {
			text.WriteString("\n  " + g.GetReason())
			continue
		}
		examples := join(g.GetExamples(), ", ", func(id uint64) string { return strconv.FormatUint(id, 10) })
		if g.GetCount() > uint64(len(g.GetExamples())) {
			examples += ", ..."
		}
		fmt.Fprintf(&text, "\n  %s (%s): %s", count(g.GetCount(), "range"), examples, g.GetReason())
	}
	return safeLines(text.String())
}

func join[T any](items []T, separator string, text func(T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = text(item)
	}
	return strings.Join(texts, separator)
}
