// Command lanes runs the whole fault suite in less time than one go test does, and
// with the same sizes, rates and node threads.
//
// The tests that judge time run one at a time in each of a few lanes, which are
// disjoint sets of cores. A directive on a test, or on a function that it calls, says
// where and when it runs. These are the kinds, in the order in which they run:
//
//	no directive      a narrow lane, beside other such tests
//	//lanes:quiet     half of the cores and the whole disk, if a slow sync could fail it
//	//lanes:machine   every core, and nothing beside it
//	t.Parallel()      every core, shared with the other parallel tests
//	//lanes:wide      half of the cores, beside another such test
//	//lanes:disk      half of the cores and the whole disk, for a test that writes in bulk
//
// The quiet tests and the bulk writers are the solo part of the suite. They need the disk to
// themselves and only half of the cores, so .ci/run gives the other half to steps that need no disk.
//
// It fails unless every test that go test lists has run to its end. Beside each failure it
// reports how much CPU the host withheld meanwhile, and how long the disk took to sync.
package main

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	suiteDir = "./test/faults"
	// A growing cluster of full size uses up to 16 cores, and a lane has at most half of the machine.
	leastCoresForLanes, defaultLanes = 32, 4
	// Some of the parallel tests' clusters take 3 GB of disk, so only so many run at a time.
	parallelTests = 10

	usage = `Runs the fault suite on several sets of cores at once. Run it from the repository's root.

  go run ./test/faults/lanes
  go run ./test/faults/lanes -lanes 2 -run 'Failover|Overload' -- -test.count 3

What follows -- is passed to each run of the test program.

`
)

// recordedSeconds only orders the tests. One that it leaves out still runs.
//
//go:embed seconds.txt
var recordedSeconds string

var (
	laneCount    = flag.Int("lanes", 0, fmt.Sprintf("how many small tests that judge time run at once (default %d with %d cores or more, and otherwise 1)", defaultLanes, leastCoresForLanes))
	pattern      = flag.String("run", "", "run only the top-level tests that match this `regexp`")
	failuresPath = flag.String("failures", "", "write what led to each failure to this `file` (default standard error)")
	partName     = flag.String("part", "all", "run only this part: solo (the quiet tests and the bulk writers), shared (the others) or all")
	planOnly     = flag.Bool("n", false, "print the plan, and run no test")
)

func main() {
	flag.Usage = func() {
		fmt.Fprint(flag.CommandLine.Output(), usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	// A signal to the process group reaches the tests too. They get time to stop their nodes.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "lanes:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	cpus, err := allowedCPUs()
	if err != nil {
		return err
	}
	if *laneCount == 0 {
		*laneCount = 1
		if min(len(cpus), runtime.GOMAXPROCS(0)) >= leastCoresForLanes {
			*laneCount = defaultLanes
		}
	}
	if *laneCount < 0 || *laneCount > len(cpus) {
		return fmt.Errorf("-lanes must be from 1 to the number of cores, which is %d", len(cpus))
	}
	part, ok := parts[*partName]
	if !ok {
		return fmt.Errorf("-part is %q, and must be solo, shared or all", *partName)
	}
	tests, err := listTests(ctx)
	if err != nil {
		return err
	}
	needsOf, err := readNeeds(suiteDir)
	if err != nil {
		return err
	}
	tests = slices.DeleteFunc(tests, func(test string) bool { return !slices.Contains(part, needsOf[test].strictest()) })
	jobs := plan(tests, needsOf, readSeconds(recordedSeconds))
	if *planOnly {
		for _, j := range jobs {
			fmt.Printf("%-8v %s\n", j.needs, strings.Join(j.tests, " "))
		}
		return nil
	}

	dir, err := os.MkdirTemp("", "leasekeeper-lanes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s, err := newSuite(ctx, dir, tests)
	if err != nil {
		return err
	}
	probing, stopProbing := context.WithCancel(ctx)
	var probe errgroup.Group
	probe.Go(func() error { return s.host.probe(probing, filepath.Join(dir, "probe")) })
	runInLanes(jobs, cpus, *laneCount, func(j job, l lane) {
		if ctx.Err() == nil {
			s.run(j, l)
		}
	})
	stopProbing()
	return errors.Join(probe.Wait(), s.report())
}

func allowedCPUs() ([]uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
}

// listTests asks go test, so that a new test needs no entry anywhere.
func listTests(ctx context.Context) ([]string, error) {
	out, err := exec.CommandContext(ctx, "go", "test", "-tags", "faults", "-list", cmp.Or(*pattern, "."), suiteDir).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("listing the tests: %w\n%s", err, out)
	}
	tests := regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`).FindAllString(string(out), -1)
	if len(tests) == 0 {
		return nil, fmt.Errorf("no test matches %q", *pattern)
	}
	return tests, nil
}

// suite runs jobs, from any goroutine, and collects their results.
type suite struct {
	binary, testProgram string
	machineCores        int
	began               time.Time
	host                host

	// mu guards results, and keeps one job's output from falling into another's.
	mu      sync.Mutex
	results *results
}

// newSuite builds the program under test in dir, and the tests too, which go test would link again for each job.
func newSuite(ctx context.Context, dir string, tests []string) (*suite, error) {
	cores, err := lab.MachineCores()
	if err != nil {
		return nil, err
	}
	binary := filepath.Join(dir, "leasekeeper")
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "./cmd/leasekeeper").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building leasekeeper: %w\n%s", err, out)
	}
	testProgram := filepath.Join(dir, "faults.test")
	if out, err := exec.CommandContext(ctx, "go", "test", "-c", "-tags", "faults", "-o", testProgram, suiteDir).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building the tests: %w\n%s", err, out)
	}
	return &suite{binary: binary, testProgram: testProgram, machineCores: cores, began: time.Now(), results: newResults(tests)}, nil
}

func (s *suite) run(j job, l lane) {
	name := j.tests[0]
	if j.needs.has(parallel) {
		name = fmt.Sprint("the group of ", len(j.tests), " parallel tests")
	}
	cmd := exec.Command("taskset", slices.Concat([]string{
		"-c", l.String(), s.testProgram, "-test.v", "-test.paniconexit0", "-test.timeout", "70m", "-test.parallel", strconv.Itoa(parallelTests),
		"-test.run", "^(" + strings.Join(j.tests, "|") + ")$", "-binary", s.binary,
	}, flag.Args())...)
	cmd.Dir = suiteDir
	// A node that outlives a crashed test must not hold up the suite by keeping its output open.
	cmd.WaitDelay = time.Minute
	cmd.Env = append(cmd.Environ(), fmt.Sprint(lab.MachineCoresVariable, "=", s.machineCores))
	var output bytes.Buffer
	cmd.Stdout = &output
	if l.only {
		cmd.Stdout = io.MultiWriter(&output, os.Stdout)
	}
	cmd.Stderr = cmd.Stdout

	s.say("%s starts on cores %v\n", name, l)
	first := s.host.next()
	err := cmd.Run()
	noise := s.host.since(first)
	if l.only {
		s.say("%s has ended. %v\n", name, noise)
	} else {
		s.say("%s has ended, on cores %v. %v\n%s", name, l, noise, &output)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.results.add(output.String(), err)
	for _, test := range j.tests {
		s.results.tests[test].noise = noise
	}
}

func (s *suite) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Printf("lanes: at %.0f s, %s", time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
}

func (s *suite) report() error {
	if s.results.summarize(os.Stdout) {
		return nil
	}
	var failures bytes.Buffer
	s.results.repeatFailures(&failures)
	failed := errors.New("the fault suite failed")
	if *failuresPath == "" {
		return fmt.Errorf("%w\n%s", failed, &failures)
	}
	return errors.Join(failed, os.WriteFile(*failuresPath, failures.Bytes(), 0o644))
}
