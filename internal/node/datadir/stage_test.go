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
	expect("leasekeeper 2 ", version.Stage{})

	prepared := version.Stage{Floor: version.V3, Active: version.V2}
	visit(t, opts, func(d *Dir) error { return d.Advance(prepared) })
	expect("leasekeeper 3 ", prepared)

	for _, stage := range []version.Stage{version.At(version.V3), prepared} {
		visit(t, opts, func(d *Dir) error { return d.Advance(stage) })
		expect("leasekeeper 3 ", version.At(version.V3))
	}
}
