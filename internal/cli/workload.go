package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/hooks"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// maxReportBytes holds the timeline of a month's run.
	maxReportBytes = 256 << 20
	// workloadHeadroom is the garbage that a load generator may keep, in order to
	// spend its CPU on requests.
	workloadHeadroom = 512 << 20
	// garbagePerRequest is about what profile day leaves. The generator keeps two seconds of it.
	garbagePerRequest = 8 << 10
)

func newWorkloadCommand() *cobra.Command {
	return group("workload", "Send traffic to a cluster, and check every answer",
		newWorkloadLedgerCommand(), newWorkloadCheckCommand(), newWorkloadMergeCommand())
}

// ledgerTarget is a cluster named by --addr, or a lab named by --dir.
type ledgerTarget struct {
	*cluster
	dir string
	// from is the lab's region that the client is in, or empty for no delay to any node.
	from string
}

func addLedgerTargetFlags(cmd *cobra.Command) *ledgerTarget {
	t := &ledgerTarget{cluster: addClusterFlags(cmd, certs.Client)}
	cmd.Flags().StringVar(&t.dir, "dir", "", "a lab's directory, instead of --addr")
	// An operator's shell has LEASEKEEPER_ADDR set to the real ledger, and a node's
	// machine has it at the default address. Neither may get a test's load by accident.
	explicit(cmd.Flags(), "addr", "dir")
	cmd.Flag("addr").DefValue = ""
	cmd.MarkFlagsOneRequired("addr", "dir")
	cmd.MarkFlagsMutuallyExclusive("addr", "dir")
	return t
}

// with calls use with the ledger, and with the lab if there is one.
func (t *ledgerTarget) with(cmd *cobra.Command, use func(*ledger.Ledger, *lab.Cluster) error) error {
	var local *lab.Cluster
	if t.dir != "" {
		var err error
		if local, err = lab.Read(t.dir); err != nil {
			return err
		}
		t.addrs.list, t.certs = local.Addrs(), local.Certs
	}
	if t.from != "" {
		if local == nil || !slices.Contains(lab.Regions[:], t.from) {
			return usagef(cmd, "--from needs --dir, and one of %s", strings.Join(lab.Regions[:], ", "))
		}
		t.connect = hooks.ConnectFrom(local, t.from)
	}
	t.busy = true
	return t.withClient(cmd.Context(), func(kv *client.Client) error { return use(ledger.New(kv), local) })
}

// withClients calls use with n ledgers: first, and others that each have a new client.
func (t *ledgerTarget) withClients(ctx context.Context, n int, first *ledger.Ledger, use func(workload.Clients) error) error {
	open := workload.Clients{first}
	for len(open) < n {
		kv, err := t.dial(ctx)
		if err != nil {
			return err
		}
		defer kv.Close()
		open = append(open, ledger.New(kv))
	}
	return use(open)
}

func newWorkloadLedgerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ledger",
		Short: "Send ledger traffic, check every answer, and report the waits",
		Long: `Send ledger traffic, check every answer, and report the waits.

Arrivals are Poisson, and a wait runs from a request's scheduled time to its final
answer. Profile day is 70% balance, 20% post and 10% list, over merchants chosen
by Zipf 0.99. Night is 25%, 70% and 5%, nearly flat. Marketplace is day with a
payment for each post: 60% transfers, 30% holds and captures with a fee, and 10%
transfers across regions. Afterwards, or at Ctrl-C, each merchant that was touched
is reconciled. Exits 1 on any wrong answer or failed request.

It never touches a real merchant's keys. It keeps accounts of its own in the same
ranges, such as east/{00000042~load/{00000042}, and leaves them there. It does use
the cluster's CPU and disk, so --addr or --dir must be on the command line. No other
run may use the same merchants meanwhile, unless all have --shared. Marketplace first
opens its accounts in XTS, the currency for tests. They then show in listings, trial
balances and the feed, so keep that profile off a cluster whose books are read.

To use several load machines, give each the same --rate and --seed and its own
--shard, and pass their --json results to 'workload merge'.`,
		Example: `  leasekeeper workload ledger --dir mylab --rate 2000 --duration 1m
  leasekeeper workload ledger --addr 10.0.0.1:7001 --merchants 9000000 --rate 400000 --seed 7 --shard 0/8 --json`,
		Args: arguments(0, 0),
	}
	target := addLedgerTargetFlags(cmd)
	var cfg workload.Config
	flags := cmd.Flags()
	profile := flags.String("profile", workload.Day.Name, "day, night or marketplace")
	save := flags.String("save", "", "write the acknowledged posts to this new file, for 'workload check'")
	clients := flags.Int("clients", 1, "how many clients share the requests, each with its own connections")
	flags.IntVar(&cfg.Merchants, "merchants", 0, "how many merchants there are (default with --dir: the lab's)")
	flags.Float64Var(&cfg.Rate, "rate", 1000, "requests a second, of all shards together")
	flags.DurationVar(&cfg.Duration, "duration", 30*time.Second, "how long to send; 0 for until Ctrl-C")
	flags.DurationVar(&cfg.Warmup, "warmup", 0, "first send for this long, checking answers but not timing them")
	flags.Uint64Var(&cfg.Seed, "seed", 0, "decides arrivals, calls and merchants (default: a new one)")
	flags.StringVar(&cfg.Region, "region", "", "send only to the merchants homed in this region")
	flags.StringVar(&target.from, "from", "", "put the client in this region of the lab, with its round trips to the others")
	flags.StringSliceVar(&cfg.Regions, "regions", lab.Regions[:], "the regions that merchants are dealt to, in equal blocks")
	flags.Var((*shardFlag)(&cfg.Shard), "shard", "send only to share I of N of the merchants, counted from 0")
	flags.Float64Var(&cfg.Hot, "hot", 0, "the share of requests, from 0 to 1, that go to one merchant")
	flags.BoolVar(&cfg.Shared, "shared", false, "let other runs post to the same merchants, and do not bound a balance by the posts sent")
	flags.IntVar(&cfg.Preload, "preload", 0, "first bring each merchant up to this many entries")
	flags.IntVar(&cfg.MaxInFlight, "max-in-flight", workload.DefaultMaxInFlight, "the most requests under way; the rest wait their turn")
	target.timeout, flags.Lookup("timeout").DefValue = workload.DefaultTimeout, workload.DefaultTimeout.String()
	explicit(flags, "merchants", "from", "region", "regions", "shard", "save")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Profile, err = workload.ProfileNamed(*profile); err != nil {
			return usagef(cmd, "%w", err)
		}
		if cfg.Merchants == 0 && target.dir == "" {
			return usagef(cmd, "say how many merchants there are with --merchants, or name a lab with --dir")
		}
		if *clients < 1 {
			return usagef(cmd, "--clients must be at least 1, not %d", *clients)
		}
		if !flags.Changed("seed") {
			cfg.Seed = rand.Uint64()
		}
		cfg.Timeout = target.timeout
		return target.with(cmd, func(l *ledger.Ledger, local *lab.Cluster) error {
			if local != nil {
				cfg.Merchants, cfg.ServerCPU = cmp.Or(cfg.Merchants, local.Merchants), workload.LabCPU(local)
			}
			if err := cfg.Validate(); err != nil {
				return usagef(cmd, "%w", err)
			}
			run := func(all workload.Clients) error { return runWorkload(cmd, all, cfg) }
			if *save == "" {
				return target.withClients(cmd.Context(), *clients, l, run)
			}
			file, err := os.OpenFile(*save, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			if errors.Is(err, fs.ErrExist) {
				return usagef(cmd, "%s exists, and may be an earlier run's record: name a new file", *save)
			} else if err != nil {
				return err
			}
			cfg.Acknowledged = file
			return errors.Join(target.withClients(cmd.Context(), *clients, l, run), file.Sync(), file.Close())
		})
	}
	return cmd
}

func runWorkload(cmd *cobra.Command, l workload.Ledger, cfg workload.Config) error {
	// Ctrl-C ends the traffic and not the checks. A second one kills the process.
	ctx, cancel := context.WithCancel(context.WithoutCancel(cmd.Context()))
	defer cancel()
	// The ballast is never touched, and only makes collections rarer. It must be there from the
	// start: a generator that falls behind has more stacks to scan, and then falls further behind.
	garbage := 2 * garbagePerRequest * cfg.Rate / float64(max(cfg.Shard.Count, 1))
	defer runtime.KeepAlive(make([]byte, int(min(garbage, workloadHeadroom))))
	run, err := workload.Start(ctx, l, cfg)
	if err != nil {
		return err
	}
	defer context.AfterFunc(cmd.Context(), run.Stop)()
	cmd.PrintErrf("seed %d, profile %s, hottest merchant %s\n", cfg.Seed, cfg.Profile.Name, safeLines(run.Hottest().String()))
	report, _ := meanwhile(cmd, func() string { return run.Report().Progress() }, func() (workload.Report, error) { return run.Wait(), nil })
	return printWorkloadReport(cmd, report)
}

// printWorkloadReport returns the report's verdict.
func printWorkloadReport(cmd *cobra.Command, r workload.Report) error {
	return errors.Join(printResult(cmd, r, func(w io.Writer) { fmt.Fprint(w, safeLines(r.String())) }), r.Err())
}

type shardFlag workload.Shard

func (s *shardFlag) Type() string   { return "I/N" }
func (s *shardFlag) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

func (s *shardFlag) Set(value string) error {
	index, count, _ := strings.Cut(value, "/")
	var errIndex, errCount error
	s.Index, errIndex = strconv.Atoi(index)
	s.Count, errCount = strconv.Atoi(count)
	if errIndex != nil || errCount != nil || s.Count < 1 {
		return errors.New("the form is I/N, such as 0/4")
	}
	return nil
}

func newWorkloadCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Check that the posts saved by 'workload ledger --save' are all stored",
		Long: `Check that each post saved by 'workload ledger --save' is stored as its receipt
said, and that its merchant reconciles. It only reads. Exits 3 if any is not.`,
		Example: "  leasekeeper workload check --dir mylab posts.jsonl",
		Args:    arguments(1, 1),
	}
	target := addLedgerTargetFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		return target.with(cmd, func(l *ledger.Ledger, _ *lab.Cluster) error {
			progress := newProgress(cmd)
			v, err := workload.Verify(cmd.Context(), l, file, target.timeout, func(posts int64) { progress.print(fmt.Sprint("checking post ", posts)) })
			verdict := v.Err()
			if v.Wrong > 0 {
				verdict = exitError{verdict, exitNo}
			}
			if err != nil {
				return errors.Join(verdict, fmt.Errorf("checking %s: %w", args[0], err))
			}
			return errors.Join(printResult(cmd, v, func(w io.Writer) {
				fmt.Fprintf(w, "checked %s of %s: %d wrong\n%s", count(v.Posts, "post"), count(v.Merchants, "merchant"), v.Wrong, safeLines(v.Examples()))
			}), verdict)
		})
	}
	return cmd
}

func newWorkloadMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Combine the --json results of shards that ran together",
		Example: "  leasekeeper workload merge shard0.json shard1.json",
		Args:    arguments(1, math.MaxInt),
		RunE: func(cmd *cobra.Command, paths []string) error {
			reports := make([]workload.Report, len(paths))
			for i, path := range paths {
				data, err := readInput(cmd, path, maxReportBytes)
				if err != nil {
					return err
				}
				if err := json.Unmarshal(data, &reports[i]); err != nil {
					return fmt.Errorf("%s is not a result of 'workload ledger --json': %w", path, err)
				}
			}
			sum, err := workload.Merge(reports)
			if err != nil {
				return err
			}
			return printWorkloadReport(cmd, sum)
		},
	}
	addJSONFlag(cmd)
	return cmd
}
