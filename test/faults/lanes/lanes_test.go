package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func needsIn(t *testing.T, source string) (map[string]needs, error) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "a_test.go"), []byte("package a\n"+source), 0o644); err != nil {
		t.Fatal(err)
	}
	return readNeeds(dir)
}

func TestATestHasTheNeedsOfAllThatItCalls(t *testing.T) {
	got, err := needsIn(t, `
func TestPlain(t *testing.T) { options.Parallel = 2 }
func TestDirect(t *testing.T) { t.Parallel() }
func TestSubtests(t *testing.T) { t.Run("", func(t *testing.T) { t.Parallel() }) }
func TestIndirect(t *testing.T) { first(t) }
func first(t *testing.T) { c.second(t) }
//lanes:wide
func (c cluster) second(t *testing.T) { first(t) }
// It has a comment too.
//
//lanes:machine
func TestBoth(t *testing.T) { first(t) }
`)
	if err != nil {
		t.Fatal(err)
	}
	for test, want := range map[string]needs{
		"TestPlain": 0, "TestDirect": parallel, "TestSubtests": wide, "TestIndirect": wide, "TestBoth": wide | machine,
	} {
		if got[test] != want {
			t.Errorf("%s needs %04b, want %04b", test, got[test], want)
		}
	}
	if _, err := needsIn(t, "//lanes:wdie\nfunc f() {}"); err == nil {
		t.Error("a misspelt directive was ignored")
	}
}

func TestThePlanHasEveryTestOnceAndTheLongestFirst(t *testing.T) {
	jobs := plan(
		[]string{"short", "small", "long", "storm", "new", "tiny"},
		map[string]needs{"small": parallel, "tiny": parallel | machine, "storm": machine, "long": wide | quiet},
		readSeconds("# a comment\n   0 short PASS\n  90 long PASS\n  50 gone PASS\n"),
	)
	want := []job{
		{[]string{"storm"}, machine}, {[]string{"new"}, small}, {[]string{"long"}, quiet}, {[]string{"short"}, small},
		{[]string{"small", "tiny"}, parallel},
	}
	if !reflect.DeepEqual(jobs, want) {
		t.Errorf("the plan is %v", jobs)
	}
}

func someCPUs(count int) (cpus []uint64) {
	for i := range count {
		cpus = append(cpus, uint64(100+i))
	}
	return cpus
}

func TestJobsThatOverlapCannotDisturbEachOther(t *testing.T) {
	mayOverlap := func(a, b needs) bool {
		return slices.Contains([][2]needs{{small, small}, {wide, wide}}, [2]needs{a, b})
	}
	rapid.Check(t, func(t *rapid.T) {
		cpus := someCPUs(rapid.IntRange(1, 40).Draw(t, "cores"))
		lanes := rapid.IntRange(1, len(cpus)).Draw(t, "lanes")
		var jobs []job
		seconds := rapid.SliceOf(rapid.IntRange(1, 300)).Draw(t, "seconds")
		for i := range seconds {
			need := rapid.SampledFrom([]needs{small, wide, disk, quiet, machine, parallel}).Draw(t, "needs")
			jobs = append(jobs, job{[]string{strconv.Itoa(i)}, need})
		}
		rapid.SyncTest(t, func(t *rapid.T) {
			var mu sync.Mutex
			running, runs := map[int]lane{}, make([]int, len(jobs))
			runInLanes(slices.Clone(jobs), cpus, lanes, func(j job, l lane) {
				if len(l.cpus) == 0 || j.needs != small && len(l.cpus) < len(cpus)/2 || j.needs.has(machine|parallel) && len(l.cpus) < len(cpus) {
					t.Errorf("a %v job got the cores %v", j.needs, l)
				}
				i, _ := strconv.Atoi(j.tests[0])
				mu.Lock()
				for other, its := range running {
					shareACore := slices.ContainsFunc(l.cpus, func(cpu uint64) bool { return slices.Contains(its.cpus, cpu) })
					if shareACore || l.only || its.only || !mayOverlap(j.needs, jobs[other].needs) {
						t.Errorf("a %v job on %v overlaps a %v job on %v", j.needs, l, jobs[other].needs, its)
					}
				}
				running[i] = l
				runs[i]++
				mu.Unlock()
				time.Sleep(time.Duration(seconds[i]) * time.Second)
				mu.Lock()
				delete(running, i)
				mu.Unlock()
			})
			if slices.ContainsFunc(runs, func(n int) bool { return n != 1 }) {
				t.Errorf("the jobs ran so many times: %v", runs)
			}
		})
	})
}

func TestBulkWritersRunLastAndAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		began, got := time.Now(), map[string]string{}
		jobs := []job{
			{[]string{"a"}, wide}, {[]string{"b"}, disk}, {[]string{"c"}, disk}, {[]string{"d"}, small}, {[]string{"e"}, small},
			{[]string{"f"}, quiet}, {[]string{"g"}, parallel}, {[]string{"h"}, wide},
		}
		runInLanes(jobs, someCPUs(32), defaultLanes, func(j job, l lane) {
			mu.Lock()
			got[j.tests[0]] = fmt.Sprint(len(l.cpus), " cores at ", time.Since(began))
			mu.Unlock()
			time.Sleep(time.Second)
		})
		want := map[string]string{
			"d": "8 cores at 0s", "e": "8 cores at 0s", "f": "16 cores at 1s", "g": "32 cores at 2s",
			"a": "16 cores at 3s", "h": "16 cores at 3s", "b": "16 cores at 4s", "c": "16 cores at 5s",
		}
		if !maps.Equal(got, want) {
			t.Errorf("the jobs got %v", got)
		}
	})
}

func TestTheSuitePassesOnlyIfEveryTestRanAndNoneFailed(t *testing.T) {
	const first = "=== RUN   TestA\n--- PASS: TestA (1.00s)\n=== RUN   TestB\n"
	long := "    b_test.go:2: its output\n" + strings.Repeat("        more of it\n", 100)
	exited := errors.New("exit status 1")
	for name, c := range map[string]struct {
		output   string
		err      error
		repeated string
	}{
		"all pass":              {first + "--- PASS: TestB (2.00s)\n", nil, ""},
		"one skips":             {first + "--- SKIP: TestB (0.00s)\n", nil, ""},
		"one never starts":      {"=== RUN   TestA\n--- PASS: TestA (1.00s)\nPASS\n", nil, "TestB did not finish"},
		"only its subtest ends": {first + "    --- PASS: TestB/part (1.00s)\n", nil, "TestB did not finish"},
		"one fails":             {first + "    b_test.go:1: the cause\n--- FAIL: TestB (2.00s)\n", exited, "the cause"},
		"a message ends in why": {first + long + "        the cause\n    b_test.go:3: exit status 1\n--- FAIL: TestB (2.00s)\n", exited, "the cause"},
		"a log follows why":     {first + "    b_test.go:1: the cause\n" + long + "--- FAIL: TestB (2.00s)\n", exited, "the cause"},
		"a repeat passes":       {first + "--- FAIL: TestB (2.00s)\n=== RUN   TestB\n--- PASS: TestB (2.00s)\n", exited, "TestB failed"},
		"one panics":            {first + "--- FAIL: TestB (2.00s)\npanic: why\n" + strings.Repeat("a frame\n", 100), exited, "panic: why"},
		"go test fails later":   {first + "--- PASS: TestB (2.00s)\nFAIL\n", exited, "exit status 1"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newResults([]string{"TestA", "TestB"})
			r.add(c.output, c.err)
			var repeated strings.Builder
			r.repeatFailures(&repeated)
			if passed := r.summarize(io.Discard); passed != (c.repeated == "") || !strings.Contains(repeated.String(), c.repeated) {
				t.Errorf("passed is %v, and it repeated:\n%s", passed, &repeated)
			}
		})
	}
}

func TestEveryKindOfTestIsInExactlyOnePart(t *testing.T) {
	for need := range machine << 1 {
		if kind := need.strictest(); slices.Contains(parts["solo"], kind) == slices.Contains(parts["shared"], kind) {
			t.Errorf("%v tests would run twice or never", kind)
		}
	}
}

func TestNoiseCoversOnlyAJobsOwnTime(t *testing.T) {
	began := time.Now()
	var h host
	for i, withheld := range []float64{0, 50, 50, 53, 53} {
		h.readings = append(h.readings, reading{began.Add(time.Duration(i) * time.Second), withheld, time.Duration(10-i) * time.Millisecond})
	}
	if got, want := h.since(1), (noise{1, 3, 7 * time.Millisecond, 8 * time.Millisecond}); got != want {
		t.Errorf("%v, want: %v", got, want)
	}
}
