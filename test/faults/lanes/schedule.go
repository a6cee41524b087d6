package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
)

// A job is one run of go test.
type job struct {
	tests []string
	needs needs
}

// A lane is a set of CPUs that runs one job at a time.
type lane struct {
	cpus []uint64
	// only means that there is no other lane, so output can be shown as it comes.
	only bool
}

// String lists the CPUs as taskset takes them.
func (l lane) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(l.cpus), "[]"), " ", ",")
}

// plan sorts the tests into jobs. Those in lanes come longest first, so that the lanes
// end together. A test with no recorded time may be long, and so comes before them all.
// The others have the whole machine, one after another.
func plan(tests []string, needsOf map[string]needs, seconds map[string]int) (inLanes, wholeMachine []job) {
	together := job{needs: parallel}
	for _, test := range tests {
		switch alone := (job{[]string{test}, needsOf[test]}); {
		case alone.needs.has(parallel):
			together.tests = append(together.tests, test)
		case alone.needs.has(machine):
			wholeMachine = append(wholeMachine, alone)
		default:
			inLanes = append(inLanes, alone)
		}
	}
	length := func(j job) int {
		if recorded, ok := seconds[j.tests[0]]; ok {
			return recorded
		}
		return math.MaxInt
	}
	slices.SortStableFunc(inLanes, func(a, b job) int { return cmp.Compare(length(b), length(a)) })
	if len(together.tests) > 0 {
		wholeMachine = append(wholeMachine, together)
	}
	return inLanes, wholeMachine
}

// runInLanes runs every job once, with at most so many at a time, on CPUs of their own.
//
// One half of the CPUs runs the jobs that need the disk, so that no two of those overlap.
// The other half is divided among the remaining lanes for the small jobs, and is one
// lane again when those are done. Both halves then take what is left.
func runInLanes(jobs []job, cpus []uint64, lanes int, run func(job, lane)) {
	q := &queue{jobs: jobs, run: run}
	if lanes == 1 {
		q.drain(lane{cpus: cpus, only: true}, anyJob)
		return
	}
	first, second := cpus[:len(cpus)/2], cpus[len(cpus)/2:]
	var firstHalf, narrowLanes sync.WaitGroup
	firstHalf.Go(func() {
		q.drain(lane{cpus: first}, func(n needs) bool { return n.has(disk) })
		q.drain(lane{cpus: first}, anyJob)
	})
	for i := range lanes - 1 {
		narrow := lane{cpus: second[i*len(second)/(lanes-1) : (i+1)*len(second)/(lanes-1)]}
		narrowLanes.Go(func() { q.drain(narrow, func(n needs) bool { return !n.has(wide | disk) }) })
	}
	narrowLanes.Wait()
	q.drain(lane{cpus: second}, func(n needs) bool { return !n.has(disk) })
	firstHalf.Wait()
}

// maxLanes leaves each lane at least one CPU.
func maxLanes(cpus int) int {
	if cpus == 1 {
		return 1
	}
	return 1 + (cpus+1)/2
}

func anyJob(needs) bool { return true }

// queue hands out jobs in order, to any goroutine.
type queue struct {
	run func(job, lane)

	mu   sync.Mutex
	jobs []job
}

// drain runs jobs in a lane until none is left that fits.
func (q *queue) drain(l lane, fits func(needs) bool) {
	for j, ok := q.take(fits); ok; j, ok = q.take(fits) {
		q.run(j, l)
	}
}

func (q *queue) take(fits func(needs) bool) (job, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.IndexFunc(q.jobs, func(j job) bool { return fits(j.needs) })
	if i < 0 {
		return job{}, false
	}
	taken := q.jobs[i]
	q.jobs = slices.Delete(q.jobs, i, i+1)
	return taken, true
}
