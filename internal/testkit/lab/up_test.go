package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRangesAndHomes(t *testing.T) {
	req := planned(t, 5, 6).initRequest()
	if got, want := fmt.Sprintf("%s", req.GetSplitKeys()), "[central/{00000225} east/ east/{00000075} west/ west/{00000375}]"; got != want {
		t.Errorf("split keys are %s, want %s", got, want)
	}
	var homes []string
	for _, p := range req.GetPolicies() {
		homes = append(homes, fmt.Sprintf("%s%s", p.GetPrefix(), p.GetRegions()))
	}
	if got, want := strings.Join(homes, " "), "east/[east central west] central/[central east west] west/[west central east]"; got != want {
		t.Errorf("policies are %s, want %s", got, want)
	}
}

func TestUpRefusesAndLeavesNoLab(t *testing.T) {
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer busy.Close()
	for want, opts := range map[string]Options{
		"at least 5":           {Nodes: 4, Ranges: 3},
		"multiple of 3":        {Nodes: 5, Ranges: 100},
		"not 0":                {Nodes: 5},
		"do not fit":           {Nodes: 5, Ranges: 3, Port: 65522},
		"cannot have its port": {Nodes: 5, Ranges: 3, Port: busy.Addr().(*net.TCPAddr).Port},
	} {
		opts.Dir = filepath.Join(t.TempDir(), "lab")
		if _, err := Up(t.Context(), opts); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", opts, err, want)
		}
		if _, err := os.Stat(filepath.Join(opts.Dir, clusterFile)); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%+v left a lab behind: %v", opts, err)
		}
	}
}

func TestUpKeepsTheShapeOfALabThatExists(t *testing.T) {
	l := &Lab{dir: t.TempDir()}
	if err := l.save(planned(t, 6, 30)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		opts Options
		fits bool
	}{
		{Options{}, true},
		{Options{Nodes: 6, Ranges: 30, Port: DefaultPort}, true},
		{Options{Nodes: 5, Ranges: 30}, true},
		{Options{Nodes: 7}, false},
		{Options{Ranges: 33}, false},
		{Options{Port: 8001}, false},
	} {
		got, err := l.plan(c.opts)
		if (err == nil) != c.fits || c.fits && (len(got.Nodes) != 6 || got.Merchants != 2250) {
			t.Errorf("%+v: got %+v, %v", c.opts, got, err)
		}
	}
}
