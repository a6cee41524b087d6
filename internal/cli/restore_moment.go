package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/ops/backup"
)

// momentFlag is a time in RFC 3339.
type momentFlag struct {
	time  time.Time
	given bool
}

func (m *momentFlag) Type() string { return "TIME" }

func (m *momentFlag) String() string {
	if !m.given {
		return ""
	}
	return m.time.Format(time.RFC3339Nano)
}

func (m *momentFlag) Set(text string) (err error) {
	if m.time, err = time.Parse(time.RFC3339, text); err != nil {
		return errors.New("give a time in RFC 3339, with its zone, such as 2027-01-08T14:30:00Z")
	}
	m.given = true
	return nil
}

// verifyMoment checks what a continuous backup needs for the time in at, or else for its last.
func verifyMoment(cmd *cobra.Command, from *backup.Continuous, at momentFlag, opts backup.Options) (*backup.Verified, error) {
	if !at.given {
		at.time = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	source, err := showCopying(cmd, "checked", func(p *backup.Progress) (*backup.Verified, error) {
		return from.VerifyAt(cmd.Context(), at.time, opts, p)
	})
	switch {
	case err != nil:
	case !at.given:
		fmt.Fprintf(cmd.ErrOrStderr(), "The backup's last moment is %s. Give that as --at to other shards, and to repeat this restore.\n", source.Instant.Format(backup.TimeLayout))
	default:
		warnIfEarlier(cmd, source.Instant, at)
	}
	return source, err
}

// checkInstant lets --at name an ordinary backup, whose one moment must then not be later.
func checkInstant(cmd *cobra.Command, m *backup.Manifest, at momentFlag) error {
	if m.Instant.IsZero() || m.Instant.After(at.time) {
		return fmt.Errorf("this backup is not continuous, and has no moment at or before %v: it began at %s", &at, m.Began.Format(backup.TimeLayout))
	}
	warnIfEarlier(cmd, m.Instant, at)
	return nil
}

func warnIfEarlier(cmd *cobra.Command, moment time.Time, at momentFlag) {
	if moment.UnixMilli() < at.time.UnixMilli() {
		fmt.Fprintf(cmd.ErrOrStderr(), "The backup does not have the time %v. Its last moment before that is %s, which is %v earlier.\n",
			&at, moment.Format(backup.TimeLayout), at.time.Sub(moment).Round(time.Millisecond))
	}
}

// checkContinuous reads all of a continuous backup, and prints the times that it can restore.
func checkContinuous(cmd *cobra.Command, from *backup.Continuous, opts backup.Options) error {
	windows, err := showCopying(cmd, "checked", func(p *backup.Progress) ([]backup.Window, error) { return from.Check(cmd.Context(), opts, p) })
	if err != nil && len(windows) > 0 {
		return fmt.Errorf("an earlier part of the backup is damaged: %w\nIts later bases are undamaged, and can restore any time\n  %s", err, join(windows, "\n  ", backup.Window.String))
	} else if err != nil {
		return err
	}
	return printResult(cmd, struct {
		// Window is the last of Windows, of which there are several only if the log has gaps.
		backup.Window
		Windows []backup.Window `json:"windows"`
		Backup  string          `json:"backup"`
		Cluster string          `json:"cluster"`
	}{windows[len(windows)-1], windows, from.ID, from.Cluster}, func(w io.Writer) {
		if opts.Shard.Count > 1 {
			fmt.Fprintf(w, "share %v of ", opts.Shard)
		}
		fmt.Fprintf(w, "continuous backup %s, of cluster %s, is undamaged. It can restore any time\n  %s\n", from.ID, from.Cluster, join(windows, "\n  ", backup.Window.String))
	})
}
