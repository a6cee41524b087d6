package lab

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDisksGoBackAndGoBad(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, ctx := &Lab{dir: t.TempDir()}, t.Context()
	c, err := l.plan(Options{Nodes: MinNodes, Ranges: 3})
	check(err)
	check(l.save(c))
	files := []string{"identity", "log/1", "state/1"}
	write := func(text string) {
		for _, name := range files {
			path := filepath.Join(c.Nodes[0].Dir, name)
			check(cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)))
		}
	}
	read := func() string {
		var texts []string
		for _, name := range files {
			data, err := os.ReadFile(filepath.Join(c.Nodes[0].Dir, name))
			check(err)
			texts = append(texts, string(data))
		}
		return strings.Join(texts, " ")
	}

	write("old")
	if err := l.RestoreDisk(ctx, 1); err == nil || read() != "old old old" {
		t.Errorf("with no copy, a restore returns %v and leaves %q", err, read())
	}
	check(l.CopyDisk(ctx, 1))
	write("new")
	if check(l.RestoreDisk(ctx, 1)); read() != "old old old" {
		t.Errorf("a restore leaves %q", read())
	}
	check(l.CopyDisk(ctx, 1))
	write("new")
	if check(l.RollBackDisk(ctx, 1)); read() != "new old old" {
		t.Errorf("a rollback leaves %q", read())
	}

	damage, err := l.Corrupt(ctx, 1, rand.New(rand.NewPCG(1, 1)))
	if check(err); read() == "new old old" {
		t.Errorf("%+v leaves %q", damage, read())
	}

	write("old")
	if _, err := l.FlipBit(ctx, 1, []byte("new")); !errors.Is(err, ErrNotStored) {
		t.Errorf("flipping a bit of what is not there gives %v", err)
	}
	_, err = l.FlipBit(ctx, 1, []byte("ld"))
	if check(err); read() != "old old omd" {
		t.Errorf("a flipped bit leaves %q", read())
	}

	aside := filepath.Join(l.dir, "aside")
	check(l.DetachDisk(ctx, 1, aside))
	write("new")
	if check(l.AttachDisk(ctx, 1, aside)); read() != "old old omd" {
		t.Errorf("a late mount leaves %q", read())
	}
}
