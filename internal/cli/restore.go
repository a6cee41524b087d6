package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore URL",
		Short: "Create a cluster from a backup",
		Long: `Create a cluster from the backup at URL, in place of init: start the nodes on
empty directories first. The whole backup is checked before any node is asked
anything. The cluster refuses clients until it has all of it. If the command
stops, repeat it to go on. A cluster that exists already is never changed.

Certificates stay revoked if the backup lists them, or if 'cert revoke' has saved
them in the folder 'revoked' of --certs. Name other admins' folders with --revoked.

A continuous backup is restored as it was --at a time, or else at its last moment.
If it does not have that time, the last one before it is taken. --check prints the
times that it has. The log since the base is sorted on this machine, under TMPDIR.

To share the work among N machines, give each its own --shard. Each then checks and
loads only its share, and the last to finish opens the cluster. To find any damage
before the cluster is created, run them all with --check first.

` + locationHelp,
		Example: `  leasekeeper restore --addr 127.0.0.1:7001 /backups/monday
  leasekeeper restore --addr 10.0.1.1:7001 --nodes 90 s3://books/monday --shard 0/8
  leasekeeper restore s3://books/continuous --at 2027-01-08T14:30:00Z
  leasekeeper restore --check /backups/monday`,
		Args: arguments(1, 1),
	}
	flags := addCopyFlags(cmd, 0, parallelByNodes)
	flags.addShard(cmd)
	nodes := cmd.Flags().Uint32("nodes", 0, "wait for this many nodes (default those that --join names)")
	check := cmd.Flags().Bool("check", false, "only check the backup, with no cluster")
	noPlacement := cmd.Flags().Bool("no-placement", false, "leave out the placement policies but those set with --only, for a cluster with other regions")
	partial := cmd.Flags().Bool("partial", false, "restore a partial backup, whose missing keys will be unavailable")
	mixed := cmd.Flags().Bool("mixed-moments", false, "restore a backup that version 0.1 made, whose ranges are from different moments")
	revoked := cmd.Flags().StringArray("revoked", nil, "also apply the revocations that 'cert revoke' saved in this `DIR` (can be repeated)")
	var at momentFlag
	cmd.Flags().Var(&at, "at", "restore a continuous backup as it was at this time, such as 2027-01-08T14:30:00Z")
	explicit(cmd.Flags(), "at", "check", "no-placement", "partial", "mixed-moments")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		opts, err := flags.options(cmd)
		if err != nil {
			return err
		}
		began := time.Now()
		source, err := showCopying(cmd, "checked", func(p *backup.Progress) (*backup.Verified, error) {
			return backup.Verify(cmd.Context(), args[0], opts, p)
		})
		if errors.Is(err, backup.ErrContinuous) {
			var from *backup.Continuous
			if from, err = backup.OpenContinuous(cmd.Context(), args[0], opts); err == nil && *check && !at.given {
				return checkContinuous(cmd, from, opts)
			} else if err == nil {
				defer windDownOnHangUp(cmd)()
				source, err = verifyMoment(cmd, from, at, opts)
			}
		} else if err == nil && at.given {
			err = checkInstant(cmd, source.Manifest, at)
		}
		if err != nil && opts.Shard.Count > 1 && !*check {
			return fmt.Errorf("%w\nThis shard changed nothing. Others may have created the cluster, which stays closed until this one has succeeded", err)
		} else if err != nil {
			return fmt.Errorf("%w\nNothing was changed", err)
		}
		defer source.Close()
		printCaveats(cmd, source.Manifest)
		// A repeat goes on from the last key loaded, so every run must load the same keys.
		settleUndecided(cmd, source, false)
		if source.LostRevocations && !*partial {
			return fmt.Errorf("%w\nNothing was changed", backup.ErrLostRevocations)
		} else if source.LostRevocations {
			fmt.Fprintln(cmd.ErrOrStderr(), "This backup has lost its latest list of revoked certificates. Revoke them again in the restored cluster.")
		}
		if *check {
			result := newRestoreResult(source, source.Cluster, began)
			return printResult(cmd, result, func(w io.Writer) {
				switch {
				case opts.Shard.Count > 1:
					fmt.Fprintf(w, "share %v of %v is undamaged\n", opts.Shard, result)
				case source.Lost() != nil:
					fmt.Fprintf(w, "%v is undamaged\n", result)
				default:
					fmt.Fprintf(w, "%v is whole\n", result)
				}
			})
		}
		if source.Instant.IsZero() && !*mixed {
			return errors.New("nothing was changed. The cluster would be in a state that never existed: add --mixed-moments to restore it all the same")
		}
		if len(source.Missing) > 0 && !*partial {
			return errors.New("nothing was changed. The missing keys would be unavailable until they are restored from another backup or released: add --partial to restore it all the same")
		}

		later, err := laterRevocations(cmd, flags.certs, *revoked, source.Revoked)
		if err != nil {
			return fmt.Errorf("%w\nNothing was changed", err)
		}
		source.Revoked = append(source.Revoked, later...)

		layout := source.Layout()
		if *noPlacement {
			layout.Policies, layout.Nearness = slices.DeleteFunc(slices.Clone(layout.Policies), func(p placement.Policy) bool { return !p.Only }), nil
		}
		req := layout.Proto()
		req.Nodes, req.Restore.BeganUnixNanos, req.Restore.IdsBeforeUnixNanos = *nodes, time.Now().UnixNano(), source.IDsBefore
		if !source.Instant.IsZero() {
			req.Restore.TakenUnixNanos = source.Instant.UnixNano()
		}
		if _, err := sendInit(cmd, flags.cluster, req, flags.maxWait); err != nil {
			return fmt.Errorf("%w\nRepeat restore, and do not run init. If the nodes' regions are not the backup's, add --no-placement", err)
		}
		outcome, err := showCopying(cmd, "restored", func(p *backup.Progress) (backup.Outcome, error) { return source.Restore(cmd.Context(), opts, p) })
		if err != nil {
			return err
		}
		result := newRestoreResult(source, outcome.Cluster, began)
		result.Repeated, result.UnfinishedShards = outcome.Repeated, outcome.Unfinished
		return printResult(cmd, result, func(w io.Writer) {
			switch {
			case outcome.Revoked > 0:
				fmt.Fprintf(w, "cluster %s was restored from this backup already, and has now revoked %s\n", result.Cluster, count(outcome.Revoked, "more certificate"))
			case result.Repeated:
				fmt.Fprintf(w, "cluster %s was restored from this backup already, and was not changed\n", result.Cluster)
			case len(outcome.Unfinished) > 0:
				fmt.Fprintf(w, "loaded share %v of %v. Cluster %s opens once these shards have finished too: %v\n", opts.Shard, result, result.Cluster, outcome.Unfinished)
			default:
				fmt.Fprintf(w, "restored %v, as cluster %s\n", result, result.Cluster)
				if source.Lost() != nil {
					fmt.Fprintln(w, "The keys that the backup lacks are unavailable until 'leasekeeper lost restore' or 'leasekeeper lost release'.")
				}
			}
		})
	}
	return cmd
}

func newRestoreResult(source *backup.Verified, cluster string, began time.Time) backupResult {
	result := newBackupResult(source.Manifest, cluster, began)
	result.Keys, result.Bytes = source.Size()
	return result
}

// settleUndecided names the transactions whose outcomes a partial backup lacks, and leaves them out of it if asked to.
func settleUndecided(cmd *cobra.Command, source *backup.Verified, leaveOut bool) {
	if len(source.Undecided) == 0 {
		return
	}
	cmd.PrintErrln("Only the missing ranges know whether these transactions committed:")
	for _, r := range source.Undecided {
		cmd.PrintErrf("  in key group %q, one of %s among %q\n", r.Group, time.UnixMilli(r.BeganUnixMilli).UTC().Format(backup.TimeLayout), r.Groups)
	}
	if leaveOut {
		source.Undecided = nil
		cmd.PrintErrln("They are left out. Repeat those that had succeeded.")
		return
	}
	cmd.PrintErrln("Those key groups therefore count as lost. 'leasekeeper lost restore --mixed-moments' restores them from this backup, without those transactions.")
}
