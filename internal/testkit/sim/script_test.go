package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// TestScripts runs each file in testdata. A file is a series of blocks: commands,
// a line of four dashes, and what the commands must print, which is "ok" for nothing.
//
// Scripts name nodes by their roles, so each must hold whatever the seed. Every one
// ends with the checks of a random run, once its faults have been lifted.
func TestScripts(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, seed := range seedsFor(string(text)) {
				s := &script{world: newWorld(seed), names: make(map[string]*machine)}
				v := attempt(func() { s.play(string(text)) })
				if v != nil {
					t.Errorf("%s\n%s:%d: seed %d fails at %.3f: %s", s.tell(v.about), path, s.line, seed, s.now.Seconds(), v.what)
				} else if *verbose {
					t.Logf("timeline of seed %d:\n%s", seed, s.tell(0))
				}
				s.close()
				if v != nil {
					return
				}
			}
		})
	}
}

// seedsFor adds to the flags' seeds those on a script's line "# Seeds: N N", which are known
// to fail without its fix where the first few do not.
func seedsFor(text string) (seeds []uint64) {
	for i := range *scriptSeeds {
		seeds = append(seeds, *firstSeed+i)
	}
	_, named, _ := strings.Cut(text, "\n# Seeds: ")
	named, _, _ = strings.Cut(named, "\n")
	for word := range strings.FieldsSeq(named) {
		seeds = append(seeds, uint64(number(word)))
	}
	return seeds
}

// script is one playing of a file.
type script struct {
	*world
	// prober is set from probe until probed.
	prober *prober
	// series is set from the command series until served.
	series *series
	line   int
	said   []string
	names  map[string]*machine

	// These are left by one command for another.
	backup    drive
	sent      []*call
	sequences uint64
	terms     map[ranges.ID]uint64
	meddling  int
}

func (s *script) play(text string) {
	lines := strings.Split(text, "\n")
	for s.line < len(lines) {
		line := lines[s.line]
		switch s.line++; {
		case line == "----":
			end := s.line
			for lines[end] != "" {
				end++
			}
			if len(s.said) == 0 {
				s.say("ok")
			}
			if got, want := strings.Join(s.said, "\n"), strings.Join(lines[s.line:end], "\n"); got != want {
				violated(0, "got\n%s\nwant\n%s", got, want)
			}
			s.said, s.line = nil, end
		case line != "" && !strings.HasPrefix(line, "#"):
			s.run(line)
		}
	}
	if len(s.said) > 0 {
		violated(0, "the last commands have no expected output")
	}
	s.meddling++
	s.ease()
	s.settle()
}

// run takes one command, or "repeat N: COMMAND; COMMAND".
func (s *script) run(line string) {
	if head, body, repeated := strings.Cut(line, ": "); repeated {
		for range number(strings.TrimPrefix(head, "repeat ")) {
			for command := range strings.SplitSeq(body, "; ") {
				s.run(command)
			}
		}
		return
	}
	words := strings.Fields(line)
	command, known := commands[words[0]]
	if !known {
		violated(0, "there is no command %q", words[0])
	}
	command(s, words[1:])
}

func (s *script) say(format string, args ...any) {
	s.said = append(s.said, fmt.Sprintf(format, args...))
}

// some reads a list of names and regions, with commas, or "all".
func (s *script) some(list string) (found []*machine) {
	for word := range strings.SplitSeq(list, ",") {
		switch m := s.names[word]; {
		case m != nil:
			found = append(found, m)
		case word == "all":
			found = append(found, s.machines...)
		default:
			found = append(found, s.inRegion(regionNamed(word))...)
		}
	}
	return found
}

func (s *script) one(name string) *machine { return s.some(name)[0] }

// nameOf returns what the script calls m, or else its region.
func (s *script) nameOf(m *machine) string {
	for name, named := range s.names {
		if named == m {
			return name
		}
	}
	return regions[m.region]
}

func regionNamed(name string) int {
	for i, region := range regions {
		if region == name {
			return i
		}
	}
	panic(fmt.Sprintf("%q is neither a name nor a region", name))
}

func groupNamed(name string) group {
	for g := range everyGroup.all() {
		if g.String() == name {
			return g
		}
	}
	panic(fmt.Sprintf("there is no key group %q", name))
}

func duration(word string) time.Duration {
	d, err := time.ParseDuration(word)
	must(err)
	return d
}

func number(word string) int {
	n, err := strconv.Atoi(word)
	must(err)
	return n
}

// setting returns the value of the word name=VALUE, or fallback.
func setting(words []string, name, fallback string) string {
	for _, word := range words {
		if value, ok := strings.CutPrefix(word, name+"="); ok {
			return value
		}
	}
	return fallback
}
