package known

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestAnExpectedFailureDoesNotFailTheTest(t *testing.T) {
	Failure(t, "example", errors.New("the bug showed"))
	if t.Failed() {
		t.Error("the mark excused nothing")
	}
}

// verdict notes whether it was failed.
type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestALimitMustShow(t *testing.T) {
	for _, err := range []error{nil, errors.New("it showed")} {
		v := &verdict{TB: t}
		if Limit(v, "example", err); v.failed != (err == nil) {
			t.Errorf("with %v, the test failed: %t", err, v.failed)
		}
	}
}

const nameInTable = "(?m)^\\| `([a-z]+(?:-[a-z]+)+)` \\|"

func TestTheKnownIssuesAreExactlyTheMarkedBugs(t *testing.T) {
	expectListed(t, "Failure", "docs/known-issues.md")
}

func TestTheReadmeNamesOnlyOpenIssues(t *testing.T) {
	readme, readmeErr := os.ReadFile("../../../README.md")
	issues, issuesErr := os.ReadFile("../../../docs/known-issues.md")
	if err := errors.Join(readmeErr, issuesErr); err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("(?m)^- (`[a-z-]+`): ").FindAllSubmatch(readme, -1) {
		if !strings.Contains(string(issues), "| "+string(match[1])+" |") {
			t.Errorf("%s is not a known issue", match[1])
		}
	}
}

func TestTheStatedLimitsAreExactlyTheAssertedOnes(t *testing.T) {
	expectListed(t, "Limit", "docs/guarantees.md")
}

// expectListed compares the names that tests give to a function of this package with those in the page's tables.
func expectListed(t *testing.T, function, page string) {
	root := os.DirFS("../../..")
	names := func(path, pattern string, into map[string]bool) error {
		text, err := fs.ReadFile(root, path)
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
			into[string(match[1])] = true
		}
		return err
	}
	marked := map[string]bool{}
	err := fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case (path == "bin" || path == ".git") && entry.IsDir():
			return fs.SkipDir
		case err != nil || !strings.HasSuffix(path, "_test.go"):
			return err
		}
		return names(path, `known\.`+function+`\(\w+, "([^"]+)"`, marked)
	})
	listed := map[string]bool{}
	if err := errors.Join(err, names(page, nameInTable, listed)); err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(listed, marked) {
		t.Errorf("%s lists %q, and tests are marked for %q", page, slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(marked)))
	}
}
