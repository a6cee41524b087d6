// Versus runs the same checked ledger traffic against five etcd members and five
// leasekeeper nodes in turn, and compares their requests per server core.
//
//	compat/build && bin/versus
//
// It finds the programs etcd and leasekeeper beside itself. Every trial has a new
// cluster, and a wrong answer in any of them ends the run.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"tallybrook.example/leasekeeper/internal/testkit/workload"
)

const nodes = 5

// ballastBytes makes the load generator collect garbage seldom. Its own heap is so
// small that it would do little else, and its pauses would pass for the servers'.
const ballastBytes = 256 << 20

type settings struct {
	bin, dir         string
	profiles         []string
	contenders       []string
	rates            []float64
	from             float64
	steps, repeats   int
	ranges, preload  int
	port, threads    int
	warmup, duration time.Duration
	seed             uint64
}

func main() {
	var s settings
	pflag.StringSliceVar(&s.profiles, "profiles", []string{"day", "night"}, "traffic profiles")
	pflag.StringSliceVar(&s.contenders, "contenders", []string{"etcd", "compat", "native"}, "etcd, or ours through etcd's client (compat), our own (native) or the ledger's service (service, json)")
	pflag.Float64SliceVar(&s.rates, "rates", nil, "requests a second to try, instead of searching")
	pflag.Float64Var(&s.from, "from", 4000, "the rate at which the search starts")
	pflag.IntVar(&s.steps, "steps", 6, "trials of each contender in each of the two searches")
	pflag.IntVar(&s.repeats, "repeats", 1, "times to repeat it all; the summary takes the median")
	pflag.IntVar(&s.ranges, "ranges", 60, "ranges of 75 merchants, a multiple of 3")
	pflag.IntVar(&s.preload, "preload", 10, "entries that each merchant starts with")
	pflag.IntVar(&s.port, "port", 0, "the first of 15 ports (default free ones)")
	pflag.IntVar(&s.threads, "threads", max(runtime.GOMAXPROCS(0)/(nodes+1), 2), "GOMAXPROCS of every server process")
	pflag.DurationVar(&s.warmup, "warmup", 2*time.Second, "untimed traffic before each trial")
	pflag.DurationVar(&s.duration, "duration", 8*time.Second, "timed traffic in each trial")
	pflag.Uint64Var(&s.seed, "seed", rand.Uint64(), "seed of the traffic")
	pflag.StringVar(&s.dir, "dir", os.TempDir(), "where the clusters keep their data: a real disk, or syncs cost nothing")
	pflag.Parse()

	ballast := make([]byte, ballastBytes)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := s.run(ctx)
	stop()
	runtime.KeepAlive(ballast)
	if err != nil {
		fmt.Fprintln(os.Stderr, "versus:", err)
		os.Exit(1)
	}
}

func (s settings) run(ctx context.Context) error {
	if pflag.NArg() > 0 || min(s.steps, s.repeats, s.threads) < 1 || s.duration <= 0 {
		return errors.New("it takes only flags, and --steps, --repeats, --threads and --duration must be positive")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	s.bin = filepath.Dir(self)
	// Both kinds of server inherit this. Our own runtime has read it already.
	if err := os.Setenv("GOMAXPROCS", strconv.Itoa(s.threads)); err != nil {
		return err
	}
	profiles := make([]workload.Profile, len(s.profiles))
	for i, name := range s.profiles {
		if profiles[i], err = workload.ProfileNamed(name); err != nil {
			return err
		}
	}
	racing, err := contendersNamed(s.contenders)
	if err != nil {
		return err
	}

	fmt.Printf("%d cores, %d threads a server, %d ranges, %d entries a merchant, %v a trial, seed %d\n\n%s\n",
		runtime.NumCPU(), s.threads, s.ranges, s.preload, s.duration, s.seed, heading)
	summaries := make([]string, len(bars))
	for _, profile := range profiles {
		var rounds [][]search
		for range s.repeats {
			round, err := s.race(ctx, racing, profile)
			if err != nil {
				return err
			}
			rounds, s.seed = append(rounds, round), s.seed+1
		}
		for i, b := range bars {
			summaries[i] += summarize(racing, profile, b, rounds)
		}
	}
	for i, b := range bars {
		fmt.Printf("\nAt the highest rate that kept %v:\n%s\n%s", b, heading, summaries[i])
	}
	return nil
}

// race returns a search for each contender. They take turns, so that a change in
// the machine falls on all alike.
func (s settings) race(ctx context.Context, racing []contender, profile workload.Profile) ([]search, error) {
	searches := make([]search, len(racing))
	for step := range cmp.Or(len(s.rates), len(bars)*s.steps) {
		for i, c := range racing {
			var rate float64
			if len(s.rates) == 0 {
				rate = searches[i].next(bars[step/s.steps], s.from)
			} else if rate = s.rates[step]; searches[i].hopeless(rate) {
				continue
			}
			report, err := s.trial(ctx, c, profile, rate)
			if err != nil {
				return nil, fmt.Errorf("%s, %s at %.0f a second: %w", c.name, profile.Name, rate, err)
			}
			fmt.Println(row(c, report), verdict(report))
			searches[i] = append(searches[i], report)
		}
	}
	return searches, nil
}
