package datadir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/version"
)

func TestTheIdentityKeepsThePreviousFormatUntilTheFloorRises(t *testing.T) {
	opts := options(t.TempDir())
	expect := func(header string, stage version.Stage) {
		t.Helper()
		// Each start writes the identity again.
		if got := visit(t, opts, assign).Stage; got != stage {
			t.Errorf("the stage is %+v, want %+v", got, stage)
		}
		for _, name := range []File{identityFile, spareFile} {
			content, err := os.ReadFile(filepath.Join(opts.Path, string(name)))
			if err != nil || !strings.HasPrefix(string(content), header) {
				t.Errorf("%s is %.20q, %v, and must start with %q", name, content, err, header)
			}
		}
	}
	visit(t, opts, assign)
	expect("leasekeeper 4 ", version.At(version.V4))

	prepared := version.Stage{Floor: version.V5, Active: version.V4}
	visit(t, opts, func(d *Dir) error { return d.Advance(prepared) })
	expect("leasekeeper 5 ", prepared)

	for _, stage := range []version.Stage{version.At(version.V5), prepared} {
		visit(t, opts, func(d *Dir) error { return d.Advance(stage) })
		expect("leasekeeper 5 ", version.At(version.V5))
	}
}
