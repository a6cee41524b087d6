package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/backup"
)

const lossParallel = 16

func newLostCommand() *cobra.Command {
	return group("lost", "List, restore or release keys that a recovery or a partial restore has lost",
		newLostListCommand(), newLostRestoreCommand(), newLostReleaseCommand())
}

// lostSpan is some lost keys of one range.
type lostSpan struct {
	Range uint64 `json:"range"`
	spanRow
}

func (l lostSpan) span() keys.Span { return keys.Span{Start: l.Start, End: l.End} }

func printLost(w io.Writer, lost []lostSpan) {
	if len(lost) == 0 {
		fmt.Fprintln(w, "No such keys are lost.")
		return
	}
	fmt.Fprintln(w, "RANGE\tLOST KEYS")
	for _, l := range lost {
		fmt.Fprintf(w, "%d\t%v\n", l.Range, l.spanRow)
	}
}

// findLost returns the lost keys that the command's span flags choose, in order, and that span.
func findLost(cmd *cobra.Command, cluster *cluster) (_ []lostSpan, chosen keys.Span, _ error) {
	if name := emptyBound(cmd); name != "" {
		return nil, chosen, usagef(cmd, "--%s is empty: leave it out if you mean no bound", name)
	}
	span, err := parseSpan(cmd, parsePlace)
	if err != nil {
		return nil, span, err
	}
	var found lostListing
	err = cluster.withAdmin(cmd.Context(), func(node api.AdminClient) (err error) {
		found, err = listLost(cmd.Context(), node, span, cluster.timeout)
		return err
	})
	if err != nil {
		return nil, span, err
	}
	doubts := found.doubts()
	if len(found.lost) == 0 {
		return []lostSpan{}, span, errors.Join(doubts...)
	}
	for _, doubt := range doubts {
		cmd.PrintErrf("Note that %v.\n", doubt)
	}
	return found.lost, span, nil
}

func spansOf(lost []lostSpan) (spans []keys.Span) {
	for _, l := range lost {
		spans = append(spans, l.span())
	}
	return spans
}

func newLostListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the spans of keys that are lost",
		Long: `List the spans of keys that 'recover' found in no copy, or that a restored backup
lacked. A request that depends on one of them fails, until it is restored or released.`,
		Example: `  leasekeeper lost list --addr 127.0.0.1:7001
  leasekeeper lost list --prefix east/ --json`,
		Args: arguments(0, 0),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	addSpanFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		lost, _, err := findLost(cmd, cluster)
		if err != nil {
			return err
		}
		return printResult(cmd, struct {
			Lost []lostSpan `json:"lost"`
		}{lost}, func(w io.Writer) { printLost(w, lost) })
	}
	return cmd
}

// addLossFlags gives cmd the flags that 'lost restore' and 'lost release' share.
func addLossFlags(cmd *cobra.Command) (flags *copyFlags, confirm *bool, survivors *survivorsFile) {
	flags = addCopyFlags(cmd, lossParallel, "how many ranges to work on at once")
	addSpanFlags(cmd)
	confirm, survivors = cmd.Flags().Bool("confirm", false, "make the change, which is otherwise only shown"), new(survivorsFile)
	cmd.Flags().StringVar(&survivors.path, "survivors", "", "drop the keys that have survived in partly lost key groups, after adding them to this `file`")
	explicit(cmd.Flags(), "confirm", "survivors")
	return flags, confirm, survivors
}

func newLostReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release",
		Short: "Give lost keys up, so that they read as absent and can be written",
		Long: `Give lost keys up: all of them, or those that the flags choose. They then read as
absent, so a ledger there shows a balance of 0 and takes old posts again. That
cannot be undone, and 'lost restore' no longer fills them. A key group is given
up as a whole, so one that is only partly lost needs --survivors.

An account's prefix has no closing brace, so that it covers the archive too.
Without --confirm it only shows what it would release.`,
		Example: `  leasekeeper lost release --addr 127.0.0.1:7001 --prefix 'east/{00000042'
  leasekeeper lost release --prefix 'east/{00000042' --confirm`,
		Args: arguments(0, 0),
	}
	flags, confirm, survivors := addLossFlags(cmd)
	cmd.Flag("rate").Hidden = true // It copies nothing.
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		opts, err := flags.options(cmd)
		if err != nil {
			return err
		}
		lost, err := findLostGroups(cmd, flags.cluster)
		if err != nil {
			return err
		}
		set := keys.NewSet(spansOf(lost)...)
		parted := set.PartedGroups()
		if *confirm && len(lost) > 0 {
			if len(parted) > 0 && survivors.path == "" {
				return survivors.missing(parted[0])
			}
			err := survivors.take(cmd, set, opts)
			if err == nil {
				_, err = showCopying(cmd, "released", func(p *backup.Progress) (struct{}, error) {
					return struct{}{}, backup.Release(cmd.Context(), slices.Concat(spansOf(lost), parted), opts, p)
				})
			}
			if err != nil {
				return fmt.Errorf("%w\nSome of the keys may have been released: repeat the command", err)
			}
		}
		result := struct {
			Released bool       `json:"released"`
			Lost     []lostSpan `json:"lost"`
			partedResult
		}{*confirm && len(lost) > 0, lost, survivors.result(parted)}
		return printResult(cmd, result, func(w io.Writer) {
			printLost(w, lost)
			switch result.print(w, result.Released); {
			case len(lost) == 0:
			case *confirm:
				fmt.Fprintf(w, "Released %s. Those keys now read as absent.\n", count(len(lost), "span"))
			default:
				fmt.Fprintln(w, "Nothing was changed. To let those keys read as absent, so that a ledger there shows a balance of 0, add: --confirm")
			}
		})
	}
	return cmd
}

type refillResult struct {
	// Restored is false for a plan.
	Restored bool   `json:"restored"`
	Backup   string `json:"backup"`
	// Spans are the lost keys that the backup can give back, and Left those that it lacks too.
	Spans []spanRow `json:"spans"`
	Left  []spanRow `json:"left,omitempty"`
	Keys  int64     `json:"keys"`
	partedResult
}

func newLostRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore URL",
		Short: "Put lost keys back from a backup, into the running cluster",
		Long: `Put lost keys back as the backup at URL has them: all of them, or those that the
flags choose. They never read as absent meanwhile. Writes that they had after the
backup are gone. A key group goes back as a whole, so one that is only partly lost
needs --survivors. No other key changes, and it is safe to repeat.

Without --confirm it only checks the backup, and shows what it would restore.`,
		Example: `  leasekeeper lost restore --addr 127.0.0.1:7001 /backups/sunday
  leasekeeper lost restore /backups/sunday --prefix east/ --confirm`,
		Args: arguments(1, 1),
	}
	flags, confirm, survivors := addLossFlags(cmd)
	mixed := cmd.Flags().Bool("mixed-moments", false, "leave out the transactions that a partial backup cannot decide, or use a backup that version 0.1 made")
	foreign := cmd.Flags().Bool("other-cluster", false, "use a backup of a cluster that this one was not restored from")
	explicit(cmd.Flags(), "mixed-moments", "other-cluster")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		opts, err := flags.options(cmd)
		if err != nil {
			return err
		}
		lost, err := findLostGroups(cmd, flags.cluster)
		if err != nil {
			return err
		}
		source, err := showCopying(cmd, "checked", func(p *backup.Progress) (*backup.Verified, error) {
			return backup.Verify(cmd.Context(), args[0], opts, p)
		})
		if err == nil && !*foreign {
			err = refuseForeign(cmd, source, opts)
		}
		if err == nil && source.Instant.IsZero() && !*mixed {
			err = errors.New("version 0.1 made this backup, and copied each range at a different moment: add --mixed-moments to use it all the same")
		}
		if err != nil {
			return fmt.Errorf("%w\nNothing was changed", err)
		}
		settleUndecided(cmd, source, *mixed)
		left := keys.NewSet(spansOf(lost)...)
		known := source.Knows(left)
		left = left.Minus(known)
		result := refillResult{Restored: *confirm && known != nil, Backup: source.ID, Spans: append([]spanRow{}, newSpanRows(known.Spans()...)...), Left: newSpanRows(left.Spans()...)}
		if result.Restored {
			if survivors.path == "" {
				if err := refuseMixed(cmd, source, known, survivors, opts); err != nil {
					return err
				}
			}
			if err = survivors.take(cmd, known, opts); err == nil {
				result.Keys, err = showCopying(cmd, "restored", func(p *backup.Progress) (int64, error) {
					return source.Refill(cmd.Context(), known.WholeGroups(), opts, p)
				})
			}
			if err != nil {
				return errors.Join(err, errors.New("the keys that have not been restored are still lost: repeat the command"))
			}
		}
		if survivors.path != "" || !result.Restored {
			result.partedResult = survivors.result(known.PartedGroups())
		}
		return printResult(cmd, result, func(w io.Writer) { result.print(w, source.Manifest) })
	}
	return cmd
}

func refuseForeign(cmd *cobra.Command, source *backup.Verified, opts backup.Options) error {
	if foreign, err := source.IsForeign(cmd.Context(), opts); !foreign {
		return err
	}
	return fmt.Errorf("the backup is of another cluster, %s: name a backup of this one or of the one that it was restored from, or add --other-cluster to use it all the same", safeLines(source.Cluster))
}

func refuseMixed(cmd *cobra.Command, source *backup.Verified, wanted *keys.Set, survivors *survivorsFile, opts backup.Options) error {
	group, err := source.Mixed(cmd.Context(), wanted, opts)
	if group == nil {
		return err
	}
	return survivors.missing(*group)
}

func (r refillResult) print(w io.Writer, m *backup.Manifest) {
	for _, span := range r.Spans {
		fmt.Fprintf(w, "The backup has the lost keys in %v.\n", span)
	}
	for _, span := range r.Left {
		fmt.Fprintf(w, "The backup lacks the keys in %v too, so they stay lost.\n", span)
	}
	r.partedResult.print(w, r.Restored)
	switch source := fmt.Sprintf("%v, of cluster %s", newBackupResult(m, m.Cluster, m.Began), safeLines(m.Cluster)); {
	case r.Restored:
		fmt.Fprintf(w, "Restored %s from %s. Repeat any writes that they had after that.\n", count(r.Keys, "key"), source)
	case len(r.Spans) > 0:
		fmt.Fprintf(w, "Nothing was changed. To restore them from %s, add: --confirm\n", source)
	case len(r.Left) == 0:
		printLost(w, nil)
	}
}
