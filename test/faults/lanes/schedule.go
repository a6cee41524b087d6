package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
)

// A job is one run of the test program.
type job struct {
	tests []string
	// needs has only the strictest of the tests' needs.
	needs needs
}

// A lane is a set of CPUs that runs one job at a time.
type lane struct {
	cpus []uint64
	// only means that no other lane is running, so output can be shown as it comes.
	only bool
}

// String lists the CPUs as taskset takes them.
func (l lane) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(l.cpus), "[]"), " ", ",")
}

// plan sorts the tests into jobs. The longest come first, so that the lanes end together.
// A test with no recorded time may be long, and so comes before them all.
func plan(tests []string, needsOf map[string]needs, seconds map[string]int) (jobs []job) {
	together := job{needs: parallel}
	for _, test := range tests {
		if need := needsOf[test].strictest(); need == parallel {
			together.tests = append(together.tests, test)
		} else {
			jobs = append(jobs, job{[]string{test}, need})
		}
	}
	length := func(j job) int {
		if recorded, ok := seconds[j.tests[0]]; ok {
			return recorded
		}
		return math.MaxInt
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(length(b), length(a)) })
	if len(together.tests) > 0 {
		jobs = append(jobs, together)
	}
	return jobs
}

// runInLanes runs every job once, with at most so many at a time, on CPUs of their own.
//
// The lanes share one disk, so the jobs run in phases, each of which ends before the next begins.
// The bulk writers come last, because a disk may stay slow for a while after them.
func runInLanes(jobs []job, cpus []uint64, lanes int, run func(job, lane)) {
	q := &queue{jobs: jobs, run: run}
	whole := lane{cpus: cpus, only: true}
	firstHalf, secondHalf := whole, lane{}
	if lanes > 1 {
		firstHalf, secondHalf = lane{cpus: cpus[:len(cpus)/2]}, lane{cpus: cpus[len(cpus)/2:]}
	}

	var running sync.WaitGroup
	for i := range lanes {
		narrow := lane{cpus: cpus[i*len(cpus)/lanes : (i+1)*len(cpus)/lanes], only: lanes == 1}
		running.Go(func() { q.drain(narrow, small) })
	}
	running.Wait()

	q.drain(lane{cpus: firstHalf.cpus, only: true}, quiet)
	q.drain(whole, machine)
	q.drain(whole, parallel)

	if lanes > 1 {
		running.Go(func() { q.drain(secondHalf, wide) })
	}
	q.drain(firstHalf, wide)
	running.Wait()

	q.drain(lane{cpus: firstHalf.cpus, only: true}, disk)
}

// queue hands out jobs in order, to any goroutine.
type queue struct {
	run func(job, lane)

	mu   sync.Mutex
	jobs []job
}

// drain runs jobs in a lane until none with the given need is left.
func (q *queue) drain(l lane, need needs) {
	for j, ok := q.take(need); ok; j, ok = q.take(need) {
		q.run(j, l)
	}
}

func (q *queue) take(need needs) (job, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.IndexFunc(q.jobs, func(j job) bool { return j.needs == need })
	if i < 0 {
		return job{}, false
	}
	taken := q.jobs[i]
	q.jobs = slices.Delete(q.jobs, i, i+1)
	return taken, true
}
