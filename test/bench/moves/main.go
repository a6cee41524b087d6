// Moves counts the leases that a settled cluster moves, and measures how long
// requests wait while an operator moves some on purpose.
//
// It runs the commands of any leasekeeper binary, so each version brings its own
// client. It exits with 1 if an answer was wrong, a request failed or a figure could
// not be taken. A slow figure is only reported.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

var (
	binary = flag.String("binary", "leasekeeper", "the program to measure")
	ranges = flag.Int("ranges", 12_000, "user ranges, a multiple of 3")
	rate   = flag.Int("rate", 40_000, "ledger requests a second")
	port   = flag.Int("port", 9000, "the cluster's first port")
	seed   = flag.Uint64("seed", uint64(rand.Uint32()), "decides the traffic, and so the hottest merchant's region")
	settle = flag.Duration("settle", 2*time.Minute, "how long the load runs before the cluster counts as settled")
	watch  = flag.Duration("watch", time.Minute, "how long the settled cluster is watched")
)

// warmup lets a new client learn its routes before its waits count.
const warmup = 5 * time.Second

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	b := &bench{}
	if b.dir, err = os.MkdirTemp("", "leasekeeper-moves-"); err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, command(context.WithoutCancel(ctx), nil, "lab", "down", "--dir", b.dir), os.RemoveAll(b.dir))
	}()
	if err = command(ctx, nil, "lab", "up", "--dir", b.dir, "--nodes", 9, "--ranges", *ranges, "--port", *port, "--tls"); err != nil {
		return err
	}
	if b.cluster, err = lab.Read(b.dir); err != nil {
		return err
	}

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "part\ts\tmoved\tbalancing\ttaken\trefused\tgap\tread\tpost\tp99\tlag")
	for _, p := range []part{
		{"settled", *settle, func(ctx context.Context) error { return sleep(ctx, *watch) }},
		{"within", warmup, func(ctx context.Context) error { return b.transfer(ctx, true, 5) }},
		{"across", warmup, func(ctx context.Context) error { return b.transfer(ctx, false, 1) }},
		{"drain", warmup, b.drain},
		{"undrain", warmup, b.undrain},
	} {
		if err = b.measure(ctx, p, table); err != nil {
			err = fmt.Errorf("%s: %w", p.name, err)
			break
		}
	}
	fmt.Printf("seed %d, hottest merchant %s\n", *seed, b.hottest)
	return errors.Join(err, table.Flush())
}

type bench struct {
	dir     string
	cluster *lab.Cluster
	hottest string
	drained uint32
	refused int // transfers that the present part ordered in vain
}

// A part has a run of the workload to itself, since a run reports the worst wait
// of each call only for its whole length.
type part struct {
	name   string
	warmup time.Duration
	act    func(context.Context) error
}

func (b *bench) measure(ctx context.Context, p part, out io.Writer) error {
	load := exec.CommandContext(ctx, *binary, words("workload", "ledger", "--dir", b.dir, "--rate", *rate, "--seed", *seed,
		"--warmup", p.warmup, "--duration", 0, "--json")...)
	var result bytes.Buffer
	load.Stdout = &result
	pipe, err := load.StderrPipe()
	if err != nil {
		return err
	}
	if err := load.Start(); err != nil {
		return err
	}
	progress := bufio.NewReader(pipe)
	first, _ := progress.ReadString('\n')
	var found bool
	if _, b.hottest, found = strings.Cut(strings.TrimSpace(first), "hottest merchant "); !found {
		return errors.Join(fmt.Errorf("the workload began with %q", first), load.Process.Kill(), load.Wait())
	}
	go func() { _, _ = io.Copy(io.Discard, progress) }()

	b.refused = 0
	rise, took, err := b.count(ctx, p)
	var r workload.Report
	if err := errors.Join(err, load.Process.Signal(os.Interrupt), load.Wait(), json.Unmarshal(result.Bytes(), &r)); err != nil {
		return fmt.Errorf("%d wrong, %d failed: %w", r.Wrong, r.Failed, err)
	}
	_, err = fmt.Fprintf(out, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\n", p.name, took.Seconds(),
		rise.moves, rise.balancing, max(rise.acquisitions-rise.moves, 0), b.refused, 1000*max(rise.gapSeconds, 0)/max(rise.gaps, 1),
		max(r.Balance.Max, r.List.Max), r.Post.Max, r.Post.P99, r.SendLag.Max)
	return err
}

// counts is how far the counters of all nodes together have risen.
type counts struct{ moves, balancing, acquisitions, gaps, gapSeconds float64 }

// count waits out the warm-up, and reads the nodes before and after the part acts.
func (b *bench) count(ctx context.Context, p part) (rise counts, took time.Duration, err error) {
	if err = sleep(ctx, p.warmup+time.Second/2); err != nil {
		return rise, 0, err
	}
	if err = b.add(ctx, &rise, -1); err != nil {
		return rise, 0, err
	}
	began := time.Now()
	err = p.act(ctx)
	took = time.Since(began)
	err = errors.Join(err, b.add(ctx, &rise, 1))
	return rise, took, err
}

func (b *bench) add(ctx context.Context, c *counts, sign float64) error {
	for _, n := range b.cluster.Nodes {
		all, err := n.Metrics(ctx)
		if err != nil {
			return err
		}
		for name, total := range map[string]*float64{"moves": &c.moves, "balancing_moves": &c.balancing, "acquisitions": &c.acquisitions} {
			sum, err := all.Sum("leasekeeper_lease_" + name + "_total")
			if err != nil {
				return err
			}
			*total += sign * sum
		}
		for _, series := range all["leasekeeper_lease_handover_seconds"].GetMetric() {
			c.gaps += sign * float64(series.GetHistogram().GetSampleCount())
			c.gapSeconds += sign * series.GetHistogram().GetSampleSum()
		}
	}
	return nil
}

// lease is what 'lease explain' says of the hottest range.
type lease struct {
	Holder    uint32   `json:"holder"`
	Preferred []string `json:"preferred_regions"`
	Replicas  []struct {
		Node   uint32 `json:"node"`
		Region string `json:"region"`
	} `json:"replicas"`
}

func (b *bench) explain(ctx context.Context) (l lease, err error) {
	err = b.admin(ctx, &l, "lease", "explain", "--key", b.hottest, "--json")
	if err == nil && (l.Holder == 0 || len(l.Preferred) == 0) {
		err = errors.New("the hottest range has no holder or no home")
	}
	return l, err
}

// transfer sends the hottest lease to each other replica at home, or else to each
// one abroad, and back again.
func (b *bench) transfer(ctx context.Context, atHome bool, rounds int) error {
	l, err := b.explain(ctx)
	if err != nil {
		return err
	}
	for range rounds {
		for _, r := range l.Replicas {
			if r.Node == l.Holder || (r.Region == l.Preferred[0]) != atHome {
				continue
			}
			for _, to := range []uint32{r.Node, l.Holder} {
				if err := b.admin(ctx, nil, "lease", "transfer", "--key", b.hottest, "--to", to); err != nil {
					log.Print(err)
					b.refused++
				}
				if err := sleep(ctx, time.Second); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (b *bench) drain(ctx context.Context) error {
	l, err := b.explain(ctx)
	if err != nil {
		return err
	}
	b.drained = l.Holder
	return errors.Join(b.admin(ctx, nil, "node", "drain", b.drained), sleep(ctx, 2*time.Second))
}

func (b *bench) undrain(ctx context.Context) error {
	return errors.Join(b.admin(ctx, nil, "node", "undrain", b.drained), sleep(ctx, 12*time.Second))
}

func (b *bench) admin(ctx context.Context, result any, args ...any) error {
	return command(ctx, result, append(args, "--addr", b.cluster.Nodes[0].Addr, "--certs", b.cluster.Certs)...)
}

// command runs the binary, and decodes its output into result unless that is nil.
func command(ctx context.Context, result any, args ...any) error {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, *binary, words(args...)...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("%v: %w: %s", args[:2], err, complaints.Bytes())
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(out, result)
}

func words(args ...any) (all []string) {
	for _, arg := range args {
		all = append(all, fmt.Sprint(arg))
	}
	return all
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
