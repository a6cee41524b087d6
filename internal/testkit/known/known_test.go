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

func TestTheKnownIssuesAreExactlyTheMarkedBugs(t *testing.T) {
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
		return names(path, `known\.Failure\(\w+, "([^"]+)"`, marked)
	})
	for page, pattern := range map[string]string{"docs/known-issues.md": "(?m)^\\| `([a-z-]+)` \\|", "README.md": "(?m)^- `([a-z-]+)`: "} {
		listed := map[string]bool{}
		if err := errors.Join(err, names(page, pattern, listed)); err != nil {
			t.Fatal(err)
		}
		if !maps.Equal(listed, marked) {
			t.Errorf("%s lists %q, and tests are marked for %q", page, slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(marked)))
		}
	}
}
