package marker

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// directory is as much of a data directory as a marker knows about. Assigning it makes a copy.
type directory struct {
	last ranges.ProcessID
	log  ranges.LogPosition
}

// machine runs one process after another.
type machine struct {
	testing.TB
	memory    string
	processes ranges.ProcessID
}

func newMachine(t testing.TB) *machine { return &machine{TB: t, memory: t.TempDir()} }

func (m *machine) open(d directory) (*Marker, error) {
	return Open(Options{Dirs: []string{m.memory}, Cluster: "c/1", Node: 3, Last: d.last})
}

func (m *machine) begin(marker *Marker, d *directory) error {
	m.processes++
	return marker.Begin(m.processes, d.log, func() error {
		d.last = m.processes
		return nil
	})
}

// run has a process sync the log some times and end.
func (m *machine) run(d *directory, syncs int) *Marker {
	m.Helper()
	marker, err := m.open(*d)
	must(m, errors.Join(err, m.begin(marker, d)))
	for range syncs {
		d.log++
		marker.Advance(d.log)
	}
	must(m, marker.Close())
	return marker
}

func (m *machine) rewrite(path string, edit func(*record)) {
	data, err := os.ReadFile(path)
	must(m, err)
	var r record
	_, err = binary.Decode(data, binary.NativeEndian, &r)
	edit(&r)
	_, encodeErr := binary.Encode(data, binary.NativeEndian, r)
	must(m, errors.Join(err, encodeErr, os.WriteFile(path, data, 0o600)))
}

func TestAnIncarnationIsKeptOnlyByTheDirectoryThatLastRanHere(t *testing.T) {
	errCrash := errors.New("the process died")
	crashWhileStarting := func(recorded bool) func(*machine, *directory, string) {
		return func(m *machine, d *directory, _ string) {
			for range 2 {
				marker, err := m.open(*d)
				must(m, err)
				m.processes++
				_ = marker.Begin(m.processes, d.log, func() error {
					if recorded {
						d.last = m.processes
					}
					return errCrash
				})
				must(m, marker.Close())
			}
		}
	}
	for _, c := range []struct {
		name    string
		between func(m *machine, d *directory, path string)
		kept    bool
	}{
		{"a restart", func(*machine, *directory, string) {}, true},
		{"a crash between a sync and its marker", func(_ *machine, d *directory, _ string) { d.log++ }, true},
		{"crashes before the start is recorded", crashWhileStarting(false), true},
		{"crashes after the start is recorded", crashWhileStarting(true), true},
		{"a reboot", func(m *machine, _ *directory, path string) { must(m, os.Remove(path)) }, false},
		{"a reboot that the file outlives", func(m *machine, _ *directory, path string) {
			m.rewrite(path, func(r *record) { r.Boot[0]++ })
		}, false},
		{"a marker of another format", func(m *machine, _ *directory, path string) {
			m.rewrite(path, func(r *record) { r.Format++ })
		}, false},
		{"a marker that was cut short", func(m *machine, _ *directory, path string) { must(m, os.Truncate(path, 70)) }, false},
		{"a run of 0.2, or on another machine", func(_ *machine, d *directory, _ string) { d.last, d.log = 1000, d.log+5 }, false},
		{"a run of a copy, though this log is longer", func(m *machine, d *directory, _ string) {
			copied := *d
			d.log += 2
			m.run(&copied, 1)
		}, false},
		{"a directory that has recorded no start", func(_ *machine, d *directory, _ string) { d.last = 0 }, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			m, d := newMachine(t), new(directory)
			first := m.run(d, 10)
			c.between(m, d, first.Path())
			second := m.run(d, 1)
			if same := second.Incarnation() == first.Incarnation(); same != c.kept || second.Kept() != c.kept {
				t.Errorf("the incarnation is the same: %t, and Kept reports %t", same, second.Kept())
			}
			if third := m.run(d, 1); third.Incarnation() != second.Incarnation() {
				t.Error("the next restart changed the incarnation")
			}
		})
	}
}

func TestALogThatLacksOneSyncIsRefusedUntilItIsPutRight(t *testing.T) {
	m, d := newMachine(t), new(directory)
	first := m.run(d, 10)
	old := directory{d.last, d.log - 1}
	marker, err := m.open(old)
	must(t, err)
	if err := m.begin(marker, &old); !errors.Is(err, ErrBehind) {
		t.Fatalf("Begin returned %v", err)
	}
	must(t, marker.Close())
	if m.run(d, 1).Incarnation() != first.Incarnation() {
		t.Error("the refusal cost the right files their incarnation")
	}
}

func TestAConfirmationLastsAsLongAsItsIncarnation(t *testing.T) {
	m, d := newMachine(t), new(directory)
	marker, err := m.open(*d)
	must(t, errors.Join(err, m.begin(marker, d)))
	marker.Confirm()
	must(t, marker.Close())
	for range 2 {
		if !m.run(d, 1).Confirmed() {
			t.Error("a restart forgot the confirmation")
		}
	}
	d.last = 1000
	for range 2 {
		if m.run(d, 1).Confirmed() {
			t.Error("a new incarnation inherited the confirmation")
		}
	}
}

func TestAMarkerThatCannotBeTrustedOrStoredGivesANewIncarnation(t *testing.T) {
	for name, spoil := range map[string]func(m *machine, d directory, path string) error{
		"others can write it":   func(_ *machine, _ directory, path string) error { return os.Chmod(path, 0o622) },
		"it has a second name":  func(_ *machine, _ directory, path string) error { return os.Link(path, path+".link") },
		"there is no directory": func(m *machine, _ directory, _ string) error { return os.RemoveAll(m.memory) },
		"it is a symbolic link": func(_ *machine, _ directory, path string) error {
			return errors.Join(os.Rename(path, path+".real"), os.Symlink(path+".real", path))
		},
		"another process has it": func(m *machine, d directory, _ string) error {
			other, err := m.open(d)
			m.Cleanup(func() { must(m, other.Close()) })
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, d := newMachine(t), new(directory)
			first := m.run(d, 10)
			must(t, spoil(m, *d, first.Path()))
			marker, err := m.open(*d)
			if err == nil || marker.Kept() || marker.Incarnation() == first.Incarnation() || marker.Incarnation() == 0 {
				t.Fatalf("Open returned %+v and %v", marker, err)
			}
			must(t, m.begin(marker, d))
			marker.Advance(11)
			marker.Confirm()
			if must(t, marker.Close()); d.last != m.processes {
				t.Error("the start was not recorded")
			}
		})
	}
}

func TestTheFirstDirectoryThatWorksHoldsTheMarker(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	marker, err := Open(Options{Dirs: []string{filepath.Join(first, "missing"), first, second}, Cluster: "c", Node: 1})
	if must(t, errors.Join(err, marker.Close())); filepath.Dir(marker.Path()) != first {
		t.Errorf("the marker is at %s", marker.Path())
	}
	for variable, want := range map[string][]string{"": {"/dev/shm"}, "/run/a:/run/b": {"/run/a", "/dev/shm"}} {
		if t.Setenv(DirVariable, variable); !slices.Equal(Dirs(), want) {
			t.Errorf("with %q the directories are %q", variable, Dirs())
		}
	}
}

func FuzzNoContentVouchesForADirectory(f *testing.F) {
	f.Add([]byte(nil), uint64(0))
	f.Add(make([]byte, binary.Size(record{})), uint64(1))
	f.Fuzz(func(t *testing.T, content []byte, last uint64) {
		m := newMachine(t)
		must(t, os.WriteFile(m.run(new(directory), 0).Path(), content, 0o600))
		if m.run(&directory{last: ranges.ProcessID(last)}, 1).Kept() {
			t.Error("content that does not name this boot kept an incarnation")
		}
	})
}

func BenchmarkAdvance(b *testing.B) {
	m, d := newMachine(b), new(directory)
	marker, err := m.open(*d)
	must(b, errors.Join(err, m.begin(marker, d)))
	b.Run("mapped", func(b *testing.B) {
		for b.Loop() {
			marker.Advance(1)
		}
	})
	b.Run("written", func(b *testing.B) {
		for b.Loop() {
			must(b, marker.file.write(marker.start))
		}
	})
	must(b, marker.Close())
}
