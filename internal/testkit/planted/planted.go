// Package planted shows that tests can fail. It builds them with one bug at a time, and leaves the source as it is.
package planted

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

var plant = flag.Bool("plant", false, "build each planted bug, and check that the tests catch it")

// Bug puts Broken in place of Sound, which File must have exactly once.
type Bug struct{ File, Sound, Broken string }

// Check fails t unless the bug still fits the source. With the flag -plant, go test with the given arguments must also catch it.
func (b Bug) Check(t *testing.T, args ...string) {
	t.Helper()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	source, err := os.ReadFile(b.File)
	must(err)
	if n := strings.Count(string(source), b.Sound); n != 1 {
		t.Fatalf("%s has %q %d times", b.File, b.Sound, n)
	}
	if !*plant {
		return
	}
	file, err := filepath.Abs(b.File)
	must(err)
	broken, overlay := filepath.Join(t.TempDir(), filepath.Base(b.File)), filepath.Join(t.TempDir(), "overlay.json")
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {file: broken}})
	must(err)
	must(os.WriteFile(broken, []byte(strings.Replace(string(source), b.Sound, b.Broken, 1)), 0o600))
	must(os.WriteFile(overlay, replace, 0o600))
	args = append([]string{"test", "-overlay", overlay, "-vet=off", "-failfast", "-parallel=1"}, args...)
	out, _ := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
	if _, failure, caught := strings.Cut(string(out), "--- FAIL"); caught {
		t.Logf("caught by%.300s", failure)
	} else {
		t.Errorf("it was not caught:\n%s", out)
	}
}
