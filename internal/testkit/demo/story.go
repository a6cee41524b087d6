package demo

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

// style is an ANSI text attribute.
type style string

const (
	bold   style = "1"
	faint  style = "2"
	red    style = "31"
	green  style = "32"
	yellow style = "33"
)

const (
	barWidth  = 24
	cellWidth = 5
)

// story prints the commentary and the board's rows. It only ever appends lines,
// so it reads the same in a terminal and in a log.
type story struct {
	out    io.Writer
	colour bool
	mu     sync.Mutex // keeps lines whole
}

func (s *story) print(text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintln(s.out, text)
}

func (s *story) say(format string, args ...any) {
	s.print(s.paint(bold, "» "+fmt.Sprintf(format, args...)))
}

func (s *story) paint(with style, text string) string {
	if !s.colour || text == "" {
		return text
	}
	return "\x1b[" + string(with) + "m" + text + "\x1b[0m"
}

// showBoard prints a row each second until stop is called.
func (s *story) showBoard(ctx context.Context, l *lab.Lab, traffic *workload.Run) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var showing sync.WaitGroup
	s.print(s.heading())
	showing.Go(func() {
		for began, tick := time.Now(), time.Tick(time.Second); ; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			c, err := l.Cluster()
			if err != nil {
				continue // The drill meets the same error, and reports it.
			}
			if counts, err := l.Counts(ctx); err == nil && ctx.Err() == nil {
				s.print(s.row(time.Since(began), c, counts, traffic.Report().InFlight))
			}
		}
	})
	return func() {
		cancel()
		showing.Wait()
	}
}

func (s *story) heading() string {
	var regions, numbers strings.Builder
	for i, region := range lab.Regions {
		fmt.Fprintf(&regions, "    %-*s", cellWidth*nodes/len(lab.Regions)-2, region)
		numbers.WriteString("  ")
		for id := i + 1; id <= nodes; id += len(lab.Regions) {
			fmt.Fprintf(&numbers, "%*s", cellWidth, fmt.Sprintf("n%d", id))
		}
	}
	legend := s.paint(green, "█") + " home  " + s.paint(yellow, "▒") + " away  " + s.paint(red, "·") + " none  "
	return fmt.Sprintf("\n     %s  %-*s  requests\n time%s  %s   waiting", &regions, barWidth, "leases", &numbers, legend)
}

// row shows how many user leases each node serves, and where they all are.
func (s *story) row(at time.Duration, c *lab.Cluster, counts map[lab.NodeID]lab.Counts, waiting int64) string {
	var row strings.Builder
	row.WriteString(s.paint(faint, fmt.Sprintf("%3.0f s", at.Seconds())))
	for _, region := range lab.Regions {
		row.WriteString("  ")
		for _, n := range c.Nodes {
			if n.Region != region {
				continue
			}
			switch held, answered := counts[n.ID]; {
			case answered:
				fmt.Fprintf(&row, "%*d", cellWidth, held.User)
			case c.Conditions(n.ID).DiskStalled:
				row.WriteString(s.paint(red, " disk"))
			default:
				row.WriteString(s.paint(red, " down"))
			}
		}
	}
	fmt.Fprintf(&row, "  %s  %8d", s.bar(lab.Total(counts), c.Ranges), waiting)
	return row.String()
}

// bar rounds against the store, so that one missing lease still shows.
func (s *story) bar(leases lab.Counts, ranges int) string {
	cells := func(n int) int { return min(max(n*barWidth+ranges-1, 0)/ranges, barWidth) }
	none := cells(ranges - leases.User)
	away := min(cells(leases.User-leases.Home), barWidth-none)
	return s.paint(green, strings.Repeat("█", barWidth-away-none)) +
		s.paint(yellow, strings.Repeat("▒", away)) + s.paint(red, strings.Repeat("·", none))
}
