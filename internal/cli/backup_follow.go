package cli

import (
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/ops/backup"
)

const followHelp = `With --follow it takes a first copy, called a base, and then saves every change
until it is stopped, so that 'restore --at' can go back to any moment. At most the
last 15 seconds of writes are unsaved. Run again, it goes on from where it stopped,
so long as the nodes still have the changes. Otherwise it takes a new base.
Every node reports the backup's age in its metrics, until --forget.

On SIGTERM or Ctrl-C it first saves every write that has been acknowledged, and
prints the last time that it saved. It exits 1 if it cannot do so within
--stop-wait. A second signal ends it at once.`

// followFlags are those of a continuous backup.
type followFlags struct {
	follow, forget            bool
	baseEvery, keep, stopWait time.Duration
}

func addFollowFlags(cmd *cobra.Command) *followFlags {
	f := new(followFlags)
	cmd.Flags().BoolVar(&f.follow, "follow", false, "go on saving every change, until stopped")
	cmd.Flags().DurationVar(&f.baseEvery, "base-every", 24*time.Hour, "with --follow, how often to take a new base")
	cmd.Flags().DurationVar(&f.keep, "keep", 0, "with --follow, delete what is needed only to go back further than this, such as 168h (default keep all)")
	cmd.Flags().DurationVar(&f.stopWait, "stop-wait", 8*time.Second, "with --follow, how long a stop may take, to save the last writes (0 leaves them to the next run)")
	cmd.Flags().BoolVar(&f.forget, "forget", false, "only tell the cluster that its continuous backup has ended for good")
	explicit(cmd.Flags(), "follow", "keep", "forget")
	return f
}

func (f *followFlags) check(cmd *cobra.Command, args []string) error {
	switch {
	case f.forget && (f.follow || len(args) > 0):
		return usagef(cmd, "--forget takes no URL and no --follow, and deletes nothing")
	case !f.forget && len(args) == 0:
		return arguments(1, 1)(cmd, args)
	case !f.follow && cmd.Flags().Changed("keep"):
		return usagef(cmd, "--keep needs --follow")
	case f.follow && switchedOn(cmd, "partial"):
		return usagef(cmd, "a continuous backup cannot be --partial")
	case (f.follow || f.forget) && cmd.Flags().Changed("prefix"):
		return usagef(cmd, "a continuous backup takes every key, and no --prefix")
	case f.baseEvery <= 0 || f.keep < 0 || f.stopWait < 0:
		return usagef(cmd, "--base-every must be above zero, and --keep and --stop-wait must not be below")
	}
	return nil
}

func (f *followFlags) run(cmd *cobra.Command, location string, opts backup.Options) error {
	stopped, err := backup.Follow(cmd.Context(), location, backup.FollowOptions{
		Options: opts, BaseEvery: f.baseEvery, Keep: f.keep, StopWait: f.stopWait, Logger: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)),
	})
	if err != nil {
		return fmt.Errorf("changes are not being saved: %w", err)
	}
	summary := "stopped following"
	if !stopped.Through.IsZero() {
		summary += ", and saved through " + stopped.Through.Format(backup.TimeLayout)
		if opts.Shard.Count > 1 {
			summary += " in this shard"
		}
	}
	if stopped.Unsaved != nil && f.stopWait > 0 {
		return fmt.Errorf("%s, but the backup may lack the last writes: %w\nRepeat the command to go on from here", summary, stopped.Unsaved)
	}
	result := struct {
		SavedThrough time.Time `json:"saved_through,omitzero"`
	}{stopped.Through}
	return printWritten(cmd, result, func(w io.Writer) { fmt.Fprintf(w, "%s. Repeat the command to go on from here\n", summary) })
}

func forgetBackup(cmd *cobra.Command, opts backup.Options) error {
	if err := backup.Forget(cmd.Context(), opts); err != nil {
		return err
	}
	return printWritten(cmd, struct{}{}, func(w io.Writer) {
		fmt.Fprintln(w, "the nodes will report no backup's age, unless one is still following")
	})
}
