// Command outside checks leasekeeper's promises as a stranger would. It was
// written from the manual and the .proto files alone, and shares no client,
// model or checker with the store, so that the two cannot share a mistake.
//
// It starts a lab of its own on loopback, sends traffic while nodes fail, and
// prints each promise with what was measured. It exits 0 only if none broke.
//
//	go run -C test/blackbox . --binary /abs/path/leasekeeper --duration 5m --seed 1
//
// With --overload it confines the nodes to some CPUs, and floods them in place of
// the faults. Keep the checker itself off those:
//
//	taskset -c 2-3 go run -C test/blackbox . --binary /abs/path/leasekeeper --ranges 300 --overload 0-1
//
// journal/independent-check.md says how each workload judges, and has the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type options struct {
	mergers              int
	binary, rtt, faults  string
	idle, overload       string
	workloads, rangeSize string
	duration             time.Duration
	seed                 uint64
	port, writes         int
	times                float64
	capacity             int64
	lie, botch, onePass  bool
}

// run is what the workloads and the faults share.
type run struct {
	options
	lab               *lab
	client            *client
	leases            *watcher
	hot               []*hotGroup // One for each region.
	tickers           []*ticker   // One for each region.
	strikes, deposals int         // Brief faults, and those that moved a lease.
	backups           []backup
	relayed           atomic.Int64            // The last number that the relay has had acknowledged.
	lateAudits        []func(context.Context) // For traffic that a fault sent itself.
	*promises
}

// random gives each caller a generator of its own, decided by the seed.
func (r *run) random(caller int) *rand.Rand { return rand.New(rand.NewPCG(r.seed, uint64(caller))) }

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "", "the leasekeeper program, as an absolute path")
	flag.DurationVar(&o.duration, "duration", 5*time.Minute, "no fault under load starts after this long")
	flag.BoolVar(&o.onePass, "once", false, "try each fault once, however long that takes, in place of --duration")
	flag.Uint64Var(&o.seed, "seed", 1, "decides the faults and the requests")
	flag.IntVar(&o.port, "port", 17000, "the first of the 30 ports that it uses")
	flag.StringVar(&o.rtt, "rtt", defaultRTT, "as for 'lab up'")
	flag.StringVar(&o.faults, "faults", "", "only these faults under load, or the families simple, compound, brief, damage, mishap, reshape and space: "+strings.Join(faultNames(), ","))
	flag.StringVar(&o.idle, "idle", "", "these faults with no traffic, in place of the first six, or of none if --faults is given")
	flag.StringVar(&o.workloads, "workloads", usualWorkloads, "the traffic under faults. There is also tycoon, which needs a --range-size of some MiB")
	flag.StringVar(&o.rangeSize, "range-size", "128KiB", "as for 'start', under faults")
	flag.IntVar(&o.mergers, "mergers", 0, "how many callers keep splitting and merging the workloads' ranges")
	flag.IntVar(&labRanges, "ranges", labRanges, "as for 'lab up', and at least 30")
	flag.StringVar(&o.overload, "overload", "", "in place of the faults, confine the nodes to these CPUs (as for taskset -c) and overload them")
	flag.IntVar(&o.writes, "writes", 20, "with --overload, the percentage of requests that write")
	flag.Float64Var(&o.times, "times", 3, "with --overload, the multiple of capacity to offer")
	flag.Int64Var(&o.capacity, "capacity", 0, "with --overload, the requests a second to take as capacity, in place of a search")
	flag.BoolVar(&o.lie, "lie", false, "falsify some answers, to see the checks fail")
	flag.BoolVar(&o.botch, "botch", false, "leave out a step that some faults rely on, or confirm a restored disk, to see their checks fail")
	flag.Parse()
	nearest = nearestRegions(o.rtt)
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := check(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "outside:", err)
		os.Exit(1)
	}
}

func check(ctx context.Context, o options) (err error) {
	if o.binary == "" {
		return errors.New("give --binary: build it with 'go build ./cmd/leasekeeper'")
	}
	chosen, err := chooseFaults(o.faults)
	if err != nil {
		return err
	}
	traffic, err := chooseWorkloads(o.workloads)
	if err != nil {
		return err
	}
	var quiet []fault
	if o.idle != "" {
		if quiet, err = chooseFaults(o.idle); err != nil {
			return err
		}
	} else if o.faults == "" {
		quiet = faults[:idleFaults]
	}
	dir, err := os.MkdirTemp("", "outside-")
	if err != nil {
		return err
	}
	r := &run{options: o, promises: newPromises(), lab: &lab{binary: o.binary, dir: dir, cpus: o.overload}}
	for region := range regions {
		r.hot = append(r.hot, &hotGroup{group: merchant(region, hotMerchant)})
		r.tickers = append(r.tickers, newTicker(region))
	}
	defer func() {
		err = errors.Join(err, r.lab.do("down"))
		if r.lab.smallDisks {
			err = errors.Join(err, r.lab.unmountDisks())
		}
		if err == nil || o.lie || o.botch {
			os.RemoveAll(dir)
		} else {
			log.Print("the nodes' logs and data, and the record of appends, are in ", dir)
		}
	}()
	if r.lab.smallDisks = slices.ContainsFunc(slices.Concat(quiet, chosen), fault.needsSmallDisks); r.lab.smallDisks {
		if err := r.lab.mountDisks(); err != nil {
			return err
		}
	}
	// The traffic itself must cause splits, and a long fault must cause repairs.
	startFlags := []string{"--range-size", o.rangeSize, "--dead-after", deadAfter.String(), "--split-load", strconv.Itoa(splitLoad)}
	if o.overload != "" {
		startFlags = nil
	}
	if err := r.lab.up(o.port, o.rtt, startFlags...); err != nil {
		return err
	}
	r.leases = newWatcher(r.promises)
	if r.client, err = dial(ctx, r); err != nil {
		return err
	}
	r.leases.poll(ctx, r.lab.nodes, o.lie)
	if o.overload != "" {
		err = r.overwhelm(ctx)
	} else {
		err = r.exercise(ctx, quiet, chosen, traffic)
	}
	r.leases.checkSuccession()
	if broken := r.print(os.Stdout); broken > 0 {
		err = errors.Join(err, fmt.Errorf("%d promises broke with seed %d", broken, o.seed))
	}
	return err
}

// A workload sends traffic until ctx ends, and returns the check to make once
// every node has been through one more power cut.
type workload func(ctx context.Context, r *run) (audit func(context.Context))

const usualWorkloads = "sequences,banks,modelled,spans,blobs,etcd,hot,newcomers,postings,relay,tickers,bulk,meddle"

func chooseWorkloads(names string) (chosen []workload, err error) {
	known := map[string]workload{
		"sequences": sequences, "banks": banks, "modelled": modelled, "spans": spans, "blobs": blobs, "etcd": etcdMarks, "hot": hotKeys,
		"newcomers": newcomers, "postings": postings, "relay": relay, "tickers": tickers, "bulk": bulkPuts, "meddle": meddle, "tycoon": tycoon,
	}
	for name := range strings.SplitSeq(names, ",") {
		if known[name] == nil {
			return nil, fmt.Errorf("no workload is called %q: see --help", name)
		}
		chosen = append(chosen, known[name])
	}
	return chosen, nil
}

func (r *run) exercise(ctx context.Context, quiet, chosen []fault, workloads []workload) error {
	if err := r.awaitWhole(ctx); err != nil {
		return err
	}
	random := r.random(0)
	for _, f := range quiet {
		if err := r.round(ctx, f, r.leases.systemHolder(), random, idle); err != nil {
			return err
		}
	}
	r.probeLimits(ctx)
	r.probeEtcd(ctx)
	r.probeCommands()
	if err := r.probeRoles(ctx); err != nil {
		return err
	}

	traffic, stop := context.WithCancel(ctx)
	defer stop()
	audits := make([]func(context.Context), len(workloads))
	var running sync.WaitGroup
	for i, w := range workloads {
		running.Go(func() { audits[i] = w(traffic, r) })
	}
	sleep(ctx, 3*time.Second)
	err := r.rounds(ctx, chosen, random)
	stop()
	running.Wait()
	if err != nil {
		return err
	}
	if err := r.round(ctx, blackout, 1, random, idle); err != nil {
		return err
	}
	for _, audit := range slices.Concat(audits, r.lateAudits) {
		audit(ctx)
	}
	r.lab.checkLogs(r.noPanic)
	return ctx.Err()
}

// sleep reports whether ctx is still live afterwards.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

var began = time.Now()

// now is the one monotonic clock of the record.
func now() time.Duration { return time.Since(began) }

func pick[T ~string | ~int | ~int32 | ~int64](random *rand.Rand, from ...T) T {
	return from[random.IntN(len(from))]
}
