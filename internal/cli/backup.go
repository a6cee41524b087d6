package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/backup"
	"tallybrook.example/leasekeeper/internal/certs"
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a running cluster into a new directory",
		Long: `Copy a running cluster's keys, range boundaries and placement into DIR, which must
be new or empty. The backup has every write acknowledged before it began, and each
key group as it was at one instant. It carries on through splits and failovers.`,
		Example: `  leasekeeper backup --addr 127.0.0.1:7001 /backups/monday
  leasekeeper backup --rate 20MB --parallel 4 /backups/monday`,
		Args: arguments(1, 1),
	}
	flags := addCopyFlags(cmd, 128<<20)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		opts, err := flags.options(cmd)
		if err != nil {
			return err
		}
		// A wrong address or certificate is not worth --max-wait.
		if err := flags.withAdmin(cmd.Context(), func(api.AdminClient) error { return nil }); err != nil {
			return err
		}
		began := time.Now()
		m, err := showCopying(cmd, "copied", func(p *backup.Progress) (*backup.Manifest, error) {
			return backup.Take(cmd.Context(), args[0], opts, p)
		})
		if err != nil {
			return fmt.Errorf("no backup was made: %w", err)
		}
		result := newBackupResult(m, m.Cluster, began)
		return printResult(cmd, result, func(w io.Writer) { fmt.Fprintf(w, "made %v, of cluster %s\n", result, result.Cluster) })
	}
	return cmd
}

// copyFlags are those that backup and restore share.
type copyFlags struct {
	*cluster
	parallel int
	rate     byteRate
	maxWait  time.Duration
}

func addCopyFlags(cmd *cobra.Command, rate byteSize) *copyFlags {
	f := &copyFlags{cluster: addClusterFlags(cmd, certs.Admin), rate: byteRate{rate}}
	cmd.Flags().IntVar(&f.parallel, "parallel", 16, "how many ranges to copy at once")
	cmd.Flags().Var(&f.rate, "rate", "the most to copy in a second, such as 50MB")
	cmd.Flags().DurationVar(&f.maxWait, "max-wait", 2*time.Minute, "how long to wait for a range that no node can serve")
	return f
}

func (f *copyFlags) options(cmd *cobra.Command) (backup.Options, error) {
	if f.parallel < 1 || f.parallel > backup.MaxParallel {
		return backup.Options{}, usagef(cmd, "--parallel must be from 1 to %d", backup.MaxParallel)
	}
	if f.timeout <= 0 || f.maxWait <= 0 {
		return backup.Options{}, usagef(cmd, "--timeout and --max-wait must be above zero")
	}
	security, err := certs.AdminDialing(f.certs)
	return backup.Options{
		Addrs: f.addrs.list, Security: security, Timeout: f.timeout, Patience: f.maxWait, Parallel: f.parallel, BytesPerSecond: int64(f.rate.byteSize),
	}, err
}

// showCopying reports on work until it returns.
func showCopying[T any](cmd *cobra.Command, verb string, work func(*backup.Progress) (T, error)) (T, error) {
	var p backup.Progress
	status := func() string {
		return fmt.Sprintf("%s %d of %s, %s", verb, p.Ranges.Load(), count(p.Total.Load(), "range"), megabytes(p.Bytes.Load()))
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
	// Cluster is the one that was backed up, or the one that was restored.
	Cluster  string  `json:"cluster"`
	Ranges   int     `json:"ranges"`
	Keys     int64   `json:"keys"`
	Bytes    int64   `json:"bytes"`
	Seconds  float64 `json:"seconds"`
	Repeated bool    `json:"repeated,omitempty"`
}

func newBackupResult(m *backup.Manifest, cluster string, began time.Time) backupResult {
	keys, bytes := m.Size()
	return backupResult{Backup: m.ID, Began: m.Began, Cluster: cluster, Ranges: len(m.Pieces), Keys: keys, Bytes: bytes, Seconds: time.Since(began).Seconds()}
}

func (r backupResult) String() string {
	return fmt.Sprintf("backup %s (%s, %s, %s, %s)", r.Backup, r.Began.Format(time.RFC3339), count(r.Ranges, "range"), count(r.Keys, "key"), megabytes(r.Bytes))
}
