package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// timeline is what happened, for a person to read.
type timeline []moment

// moment is formatted only if it is read, so its arguments must not change.
type moment struct {
	at time.Duration
	// about is zero for what concerns whole nodes.
	about  ranges.ID
	format string
	args   []any
}

func (w *world) note(about ranges.ID, format string, args ...any) {
	for i, arg := range args {
		switch arg.(type) {
		case *machine, *process:
			args[i] = fmt.Sprint(arg) // An empty disk renames it.
		}
	}
	w.timeline = append(w.timeline, moment{w.now, about, format, args})
}

// tell returns the story of the nodes and of one range, or with zero of every range.
func (w *world) tell(about ranges.ID) string {
	var lineage []ranges.ID
	for id := about; id != 0; id = w.operator.parents[id] {
		lineage = append(lineage, id)
	}
	concerns := func(id ranges.ID) bool { return about == 0 || slices.Contains(lineage, id) }

	var b strings.Builder
	for _, m := range w.timeline {
		switch text := fmt.Sprintf(m.format, m.args...); {
		case m.about == 0:
			fmt.Fprintf(&b, "%8.3f  %s\n", m.at.Seconds(), text)
		case concerns(m.about):
			fmt.Fprintf(&b, "%8.3f      r%d: %s\n", m.at.Seconds(), m.about, text)
		}
	}
	for _, p := range w.running() {
		for _, r := range p.reports {
			if about != 0 && concerns(r.Desc.ID) {
				fmt.Fprintf(&b, "%8.3f  %v has %s: term %d, leader n%d, applied %d, lease %d on n%d: %s\n", p.reportedAt.Seconds(), p,
					describe(r.Desc), r.Term, r.Leader, r.Applied, r.Lease.Sequence, r.Holder, r.Reason)
				for _, f := range r.Followers {
					fmt.Fprintf(&b, "%14s n%d lags by %d: healthy %t, caught up %t, needs a snapshot %t\n", "", f.Replica.Node, f.Lag, f.Healthy, f.CaughtUp, f.NeedsSnapshot)
				}
			}
		}
	}
	return b.String()
}

// describe lists a range's replicas as node/replica, with any role but voter.
func describe(desc *ranges.Descriptor) string {
	var members []string
	for _, r := range desc.Replicas {
		members = append(members, fmt.Sprintf("n%d/%d%s", r.Node, r.ID, [...]string{"", "(learner)", "(incoming)", "(outgoing)"}[r.Role]))
	}
	return fmt.Sprintf("r%d generation %d %v", desc.ID, desc.Generation, members)
}

// logHandler puts a store's log on the timeline.
type logHandler struct{ *machine }

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (h logHandler) Handle(_ context.Context, r slog.Record) error {
	attrs := slices.Collect(r.Attrs)
	h.note(0, "    %v logs: %s %v", h.machine, r.Message, attrs)
	return nil
}

func (h logHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h logHandler) WithGroup(string) slog.Handler { return h }
