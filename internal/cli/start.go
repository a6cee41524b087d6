package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/memory"
	"tallybrook.example/leasekeeper/internal/cluster/allocator"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/node"
	"tallybrook.example/leasekeeper/internal/node/marker"
	"tallybrook.example/leasekeeper/internal/store/changes"
	"tallybrook.example/leasekeeper/internal/testkit/lab/hooks"
)

func newStartCommand() *cobra.Command {
	var (
		cfg          node.Config
		join         addrList
		cache        byteSize
		headroom     = byteSize(160 << 20)
		memTable     byteSize
		snapshotRate byteRate
		logRetention byteSize
		historySize  byteSize
		rangeSize    = byteSize(allocator.DefaultRangeBytes)
		inLab        bool
	)
	cmd := &cobra.Command{
		Use:   "start --dir DIR",
		Short: "Run a node",
		Long: `Run a node until SIGTERM or SIGINT, on which it hands over its leases and exits.
A second signal ends it at once.

A node with an empty directory joins the cluster of the nodes in --join, or waits
for 'init' if they have none yet.

The node keeps a marker in $RUNTIME_DIRECTORY, or else in /dev/shm. A start that
finds none follows a reboot, after which the disk might be an old snapshot. The
node then counts in a range only once the other replicas have shown it to be
current, or after 'node confirm'.`,
		Example: `  leasekeeper start --dir n1 --region east --addr 127.0.0.1:7001 --http 127.0.0.1:7002 --join 127.0.0.1:7001,127.0.0.1:7004`,
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveOutput()
			cfg.Join, cfg.Log, cfg.MarkerDirs = join.list, cmd.ErrOrStderr(), marker.Dirs()
			cfg.CacheBytes, cfg.MemTableBytes = int64(cache), int64(memTable)
			cfg.SnapshotBytesPerSecond = int(snapshotRate.byteSize)
			cfg.LogRetentionBytes, cfg.History.Bytes = int64(logRetention), int64(historySize)
			cfg.Limits.RangeBytes = int64(rangeSize)
			pinned := disk.Pin(cfg.Dir)
			cfg.FS = pinned
			if inLab {
				faults, err := hooks.Start(cfg.Dir, clock.System{})
				if err != nil {
					return fmt.Errorf("--lab is for the nodes of a lab: %w", err)
				}
				defer faults.Close()
				cfg.FS, cfg.Clock, cfg.WrapLink = faults.WrapFS(pinned), faults.Clock(), faults.WrapLink
			}
			if os.Getenv("GOGC") == "" {
				failovers := make(chan struct{}, 1)
				cfg.Failover = func() {
					select {
					case failovers <- struct{}{}:
					default:
					}
				}
				cfg.Shortage = new(atomic.Bool)
				go paceGC(cmd.Context(), uint64(headroom), failovers, cfg.Shortage)
			}
			go memory.UseHugePages(cmd.Context(), newBusyCheck())
			if os.Getenv("GOMAXPROCS") == "" {
				fitThreads(cmd.Context())
			}
			err := whileInPlace(cmd.Context(), pinned, cfg.Dir, func(ctx context.Context) error { return node.Run(ctx, cfg) })
			cmd.Root().SetErr(impatientWriter{cfg.Log})
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "", "the data directory, made if it is missing")
	flags.StringVar(&cfg.Addr, "addr", defaultAddr, "where gRPC listens, for clients and other nodes")
	flags.StringVar(&cfg.Advertise, "advertise", "", "where others reach --addr (default --addr)")
	flags.StringVar(&cfg.HTTP, "http", "", "where leases, metrics, probes and the ledger's JSON calls are served (default nowhere)")
	flags.StringVar(&cfg.Region, "region", "default", "the node's region, fixed by the directory's first start")
	flags.StringVar(&cfg.Zone, "zone", "", "the part of its region that fails together, so that a range's replicas avoid sharing it")
	flags.Var(&join, "join", "other nodes' addresses, which may include this one's")
	flags.StringVar(&cfg.Certs, "certs", "", "a directory with ca.crt, node.crt and node.key, for mutual TLS on both ports")
	flags.BoolVar(&cfg.Insecure, "insecure", false, "allow addresses other than loopback without certificates")
	addKeyFlags(cmd, &cfg.Keys, "--dir")
	flags.BoolVar(&cfg.Moved, "moved", false, "say that --dir has come from another address, so that it finds its cluster through --join alone")
	flags.BoolVar(&cfg.Migrate, "migrate", false, "open a directory that cannot be upgraded by rolling, once every node of the earlier release has stopped")
	flags.BoolVar(&cfg.TrustDisk, "trust-disk", false, "promise that the disk is never restored from a snapshot, so that the node confirms itself once a range has waited a minute for it")
	flags.Var(&cache, "cache", "memory for the state engine's caches (default 3/8 of the machine's or container's)")
	flags.Var(&memTable, "memtable", "memory for each of the state engine's write buffers (default 1/6 of --cache, from 32MiB to 512MiB)")
	flags.Var(&headroom, "gc-headroom", "garbage that a busy node may keep to save CPU, unless GOGC is set")
	flags.Var(&snapshotRate, "snapshot-rate", "limit on all the snapshots that the node sends (default: as fast as they can go without delaying requests)")
	flags.Var(&logRetention, "log-retention", "the log that the node keeps for peers that are away (default 1GiB)")
	flags.DurationVar(&cfg.History.Age, "history", changes.DefaultAge, "how long the node keeps changes for feeds that are behind")
	flags.Var(&historySize, "history-size", "the most disk space that those changes may take (default a tenth of the disk)")
	flags.Var(&rangeSize, "range-size", "the size at which a range splits")
	flags.IntVar(&cfg.Limits.SplitLoad, "split-load", allocator.DefaultSplitLoad, "the requests a second at which a range splits, if they last")
	flags.DurationVar(&cfg.Limits.DeadAfter, "dead-after", membership.DefaultDeadAfter, "how long a node is silent before its replicas are rebuilt")
	flags.TextVar(&cfg.LogLevel, "log-level", slog.LevelInfo, "the least `level` that is logged: debug, info, warn or error")
	flags.BoolVar(&inLab, "lab", false, "obey the delays and faults of the lab that --dir is in")
	// Each of these is a decision about one start, which a variable would repeat.
	explicit(flags, "lab", "moved")
	require(cmd, "dir")
	return cmd
}
