//go:build faults

package faults

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheMarketplaceTutorialPrintsWhatItsPageShows(t *testing.T) {
	c := newClusterOf(t, 5, 6)
	u := &newcomer{t: t, home: t.TempDir(), env: []string{"LEASEKEEPER_ADDR=" + strings.Join(c.Addrs(), ",")}}
	check(t, os.Symlink(binary, filepath.Join(u.home, "leasekeeper")))
	u.env = append(u.env, "PATH="+u.home+":"+os.Getenv("PATH"))
	page := string(must(os.ReadFile("../../docs/marketplace.md"))(t))
	steps := regexp.MustCompile("(?m)^\\$ (.*)\n((?:[^$`].*\n)*)").FindAllStringSubmatch(page, -1)
	if len(steps) == 0 || len(steps) != strings.Count(page, "\n$ ") {
		t.Fatalf("only %d of the page's commands were read", len(steps))
	}
	for _, step := range steps {
		command, shown := step[1], step[2]
		want := regexp.MustCompile(`(?s)^` + strings.ReplaceAll(regexp.QuoteMeta(shown), `\.\.\.`, `.+`) + `$`)
		out, err := u.command(c.ctx, command).CombinedOutput()
		if !want.Match(out) || (err != nil) != strings.HasPrefix(shown, "leasekeeper: ") {
			t.Fatalf("%s\ngave %v, and printed:\n%s\nThe page shows:\n%s", command, err, out, shown)
		}
	}
}
