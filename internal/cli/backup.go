package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/storage/crypt"
)

// leastNodeRate keeps each of a node's exports from falling silent for a whole --timeout.
const leastNodeRate = 1 << 20

const locationHelp = `URL is a directory, or s3://BUCKET/PATH. A bucket is reached through AWS's usual
variables: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or AWS_PROFILE, AWS_REGION,
and AWS_ENDPOINT_URL for storage other than Amazon's.`

const parallelByNodes = "how many ranges to copy at once (default two for each node, divided among the shards, and at least 16)"

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup URL",
		Short: "Copy a running cluster, as it is at one instant, into a directory or a bucket",
		Long: `Copy a running cluster's keys, range boundaries and placement into URL, which must
be new or empty. The backup is the whole cluster at one instant after the command
began. It carries on through splits, moves and failovers.

If ranges are still down after --max-wait, it names them and fails. With --partial
it saves the others instead, and records what is missing.

With --prefix it takes only those keys, so that each region's can stay in storage of
its own. It first splits the ranges at the prefix's edges.

` + followHelp + `

To share the work among N machines, run the command on all of them at once, with
the same URL and each with its own --shard. The result is one backup.

` + locationHelp,
		Example: `  leasekeeper backup --addr 127.0.0.1:7001 /backups/monday
  leasekeeper backup s3://books/monday
  leasekeeper backup s3://books/monday --shard 0/8
  leasekeeper backup s3://books/continuous --follow --keep 168h
  leasekeeper backup s3://eu-books --prefix eu/
  leasekeeper backup --node-rate 10MB /backups/monday
  leasekeeper backup --partial --max-wait 15s /backups/during-the-outage`,
		Args: arguments(0, 1),
	}
	flags := addCopyFlags(cmd, 0, parallelByNodes)
	flags.addShard(cmd)
	nodeRate := byteRate{32 << 20}
	cmd.Flags().Var(&nodeRate, "node-rate", "the most to read from each node in a second")
	partial := cmd.Flags().Bool("partial", false, "leave out the ranges that are still down after --max-wait")
	unencrypted := cmd.Flags().Bool("unencrypted", false, "back an encrypted cluster up with no key")
	prefixes := cmd.Flags().StringArray("prefix", nil, "take only the keys under this `PREFIX` (can be repeated)")
	addEscapedFlag(cmd)
	explicit(cmd.Flags(), "partial", "unencrypted", "prefix")
	continuous := addFollowFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := continuous.check(cmd, args); err != nil {
			return err
		}
		opts, err := flags.options(cmd)
		if err != nil {
			return err
		}
		if nodeRate.byteSize < leastNodeRate {
			return usagef(cmd, "--node-rate must be at least 1MiB: --rate can set a lower limit on all nodes together")
		}
		opts.NodeBytesPerSecond, opts.Partial = int64(nodeRate.byteSize), *partial
		for _, text := range *prefixes {
			prefix, err := parsePlace(cmd, text)
			if err != nil {
				return err
			}
			if group := keys.ThroughBrace(prefix); len(group) != len(prefix) {
				return usagef(cmd, "--prefix %s is inside the key group %s, which is backed up whole", blob(prefix), blob(group))
			}
			opts.Prefixes = append(opts.Prefixes, prefix)
		}
		// A wrong address or certificate is not worth --max-wait.
		encrypted, err := isEncrypted(cmd.Context(), flags.cluster)
		if err != nil {
			return err
		}
		if encrypted && len(opts.Keys) == 0 && !*unencrypted && !continuous.forget {
			return usagef(cmd, "the cluster is encrypted, so give the backup a key with --key-file or --key-command, or say --unencrypted")
		}
		if len(opts.Keys) > 0 {
			if err := flags.keys[0].Confirm(cmd.Context(), opts.Keys[0]); err != nil {
				return err
			}
		}
		defer windDownOnHangUp(cmd)()
		switch {
		case continuous.forget:
			return forgetBackup(cmd, opts)
		case continuous.follow:
			return continuous.run(cmd, args[0], opts)
		}
		for _, edge := range backup.Edges(opts.Prefixes) {
			if _, err := ask(cmd, flags.cluster, api.AdminClient.Split, &api.SplitRequest{Key: edge}); err != nil {
				return fmt.Errorf("no backup was made, since no range could be made to end at %s: %w", blob(edge), err)
			}
		}
		began := time.Now()
		m, err := showCopying(cmd, "copied", func(p *backup.Progress) (*backup.Manifest, error) {
			return backup.Take(cmd.Context(), args[0], opts, p)
		})
		if _, down := errors.AsType[*backup.DownError](err); down && !*partial {
			return fmt.Errorf("no backup was made: %w\nBring their nodes back, or add --partial to save the other ranges", err)
		} else if errors.Is(err, backup.ErrRevocationsUnknown) {
			return fmt.Errorf("no backup was made: %w\nBring its nodes back, or add --partial to save the revocations that the other nodes know", err)
		} else if err != nil {
			return fmt.Errorf("no backup was made: %w", err)
		}
		printCaveats(cmd, m)
		result := newBackupResult(m, m.Cluster, began)
		return printWritten(cmd, result, func(w io.Writer) { fmt.Fprintf(w, "made %v, of cluster %s\n", result, result.Cluster) })
	}
	return cmd
}

// windDownOnHangUp lets cmd clean up when its terminal or its reader goes away. Under nohup it carries on.
func windDownOnHangUp(cmd *cobra.Command) (stop func()) {
	outliveReader()
	if signal.Ignored(syscall.SIGHUP) {
		return func() {}
	}
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
	cmd.SetContext(ctx)
	return stop
}

// printCaveats says, on standard error, how the backup falls short of the whole cluster at one instant.
func printCaveats(cmd *cobra.Command, m *backup.Manifest) {
	w := cmd.ErrOrStderr()
	if m.Instant.IsZero() {
		fmt.Fprintln(w, "This backup is not one instant. An earlier version made it, and copied each range at a different moment, so it may have\n"+
			"a write to one key group and lack an earlier write to another. Reconcile whatever spans key groups, such as archived ledgers.")
	}
	named := func(prefixes [][]byte) string {
		return join(prefixes, ", ", func(p []byte) string { return blob(p).String() })
	}
	if len(m.Prefixes) > 0 {
		fmt.Fprintf(w, "This backup has only the keys under %s.\n", named(m.Prefixes))
	}
	if confined := m.Confined(); len(confined) > 0 {
		fmt.Fprintf(w, "This backup has keys that may be only in certain regions, so mind where it is stored: %s\n", named(confined))
	}
	if down := m.Down(); len(down) > 0 {
		fmt.Fprintf(w, "This backup is partial. It is missing these keys, whose ranges were down:\n%s\n", backup.ListGaps(down))
	}
	if lost := lostBefore(m); len(lost) > 0 {
		fmt.Fprintf(w, "This backup lacks these keys, which the cluster had lost. A restore keeps them unavailable:\n  %s\n", join(lost, "\n  ", spanRow.String))
	}
	if m.PlacementCached {
		fmt.Fprintln(w, "The placement range was down, so this backup has one node's last copy of the placement policies, and may lack the latest revocations of certificates.")
	}
}

// lostBefore returns the keys that the cluster had lost when the backup was made.
func lostBefore(m *backup.Manifest) (lost []spanRow) {
	for _, p := range m.Pieces {
		lost = append(lost, newSpanRows(p.Lost...)...)
	}
	return lost
}

// copyFlags are those that backup and restore share.
type copyFlags struct {
	*cluster
	parallel int
	rate     byteRate
	maxWait  time.Duration
	shard    shardFlag
	keys     []crypt.Source
}

func addCopyFlags(cmd *cobra.Command, parallel int, parallelUsage string) *copyFlags {
	f := &copyFlags{cluster: addClusterFlags(cmd, certs.Admin)}
	cmd.Flags().IntVar(&f.parallel, "parallel", parallel, parallelUsage)
	cmd.Flags().Var(&f.rate, "rate", "the most to copy in a second, such as 50MB (default no limit)")
	cmd.Flags().DurationVar(&f.maxWait, "max-wait", 2*time.Minute, "how long to wait for a range that no node can serve, or for a backup's storage")
	addKeyFlags(cmd, &f.keys, "the backup")
	return f
}

func (f *copyFlags) addShard(cmd *cobra.Command) {
	cmd.Flags().Var(&f.shard, "shard", "do only share I of N of the work, counted from 0")
	explicit(cmd.Flags(), "shard")
}

func (f *copyFlags) options(cmd *cobra.Command) (backup.Options, error) {
	if f.parallel < 1 && cmd.Flags().Changed("parallel") || f.parallel > backup.MaxParallel {
		return backup.Options{}, usagef(cmd, "--parallel must be from 1 to %d", backup.MaxParallel)
	}
	if f.timeout <= 0 || f.maxWait <= 0 {
		return backup.Options{}, usagef(cmd, "--timeout and --max-wait must be above zero")
	}
	if f.shard.Index < 0 || f.shard.Index >= max(f.shard.Count, 1) || f.shard.Count > backup.MaxShards {
		return backup.Options{}, usagef(cmd, "--shard I/N needs an I from 0 to N-1, and an N of at most %d", backup.MaxShards)
	}
	keys, err := crypt.ReadKeys(cmd.Context(), f.keys)
	if err != nil {
		return backup.Options{}, err
	}
	security, err := certs.AdminDialing(f.certs)
	return backup.Options{
		Addrs: f.addrs.list, Security: security, Timeout: f.timeout, Patience: f.maxWait, Parallel: f.parallel, BytesPerSecond: int64(f.rate.byteSize),
		Shard: backup.Shard(f.shard), Keys: keys,
	}, err
}

// showCopying reports on work until it returns.
func showCopying[T any](cmd *cobra.Command, verb string, work func(*backup.Progress) (T, error)) (T, error) {
	var p backup.Progress
	status := func() string {
		if why := p.Waiting.Load(); why != nil {
			return "waiting for an instant: " + *why
		}
		unit := "range"
		if p.InLog.Load() {
			unit = "log file"
		}
		return fmt.Sprintf("%s %d of %s, %s", verb, p.Ranges.Load(), count(p.Total.Load(), unit), megabytes(p.Bytes.Load()))
	}
	result, err := meanwhile(cmd, status, func() (T, error) { return work(&p) })
	if err != nil && cmd.Context().Err() != nil {
		err = errors.Join(errors.New("interrupted"), err)
	}
	return result, err
}

type backupResult struct {
	Backup string    `json:"backup"`
	Began  time.Time `json:"began"`
	// OneInstant is false, and Instant absent, for a backup in format 1.
	OneInstant bool      `json:"one_instant"`
	Instant    time.Time `json:"instant,omitzero"`
	// From and To bound the times that can be restored, which are only the instant.
	From    time.Time    `json:"from,omitzero"`
	To      time.Time    `json:"to,omitzero"`
	Missing []backup.Gap `json:"missing,omitempty"`
	Lost    []spanRow    `json:"lost,omitempty"`
	// Cluster is the one that was backed up, or the one that was restored.
	Cluster  string  `json:"cluster"`
	Ranges   int     `json:"ranges"`
	Keys     int64   `json:"keys"`
	Bytes    int64   `json:"bytes"`
	Seconds  float64 `json:"seconds"`
	Repeated bool    `json:"repeated,omitempty"`
	// UnfinishedShards are those that a restored cluster still waits for.
	UnfinishedShards []uint32 `json:"unfinished_shards,omitempty"`
}

func newBackupResult(m *backup.Manifest, cluster string, began time.Time) backupResult {
	keys, bytes := m.Size()
	return backupResult{
		Backup: m.ID, Began: m.Began, OneInstant: !m.Instant.IsZero(), Instant: m.Instant, From: m.Instant, To: m.Instant,
		Missing: m.Missing, Lost: lostBefore(m),
		Cluster: cluster, Ranges: len(m.Pieces), Keys: keys, Bytes: bytes, Seconds: time.Since(began).Seconds(),
	}
}

func (r backupResult) String() string {
	kind := "backup"
	if len(r.Missing) > 0 {
		kind = "partial backup"
	}
	return fmt.Sprintf("%s %s (%s, %s, %s, %s)", kind, r.Backup, cmp.Or(r.Instant, r.Began).Format(time.RFC3339), count(r.Ranges, "range"), count(r.Keys, "key"), megabytes(r.Bytes))
}
