package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func pulsing(synced ranges.LogPosition) func(*Dir) error {
	return func(d *Dir) error { return d.Pulse(synced) }
}

// Each copy is one pulse older than the node's end, and of the same process.
func TestAToolThatRestoresOnlyWhatDiffersIsNoticed(t *testing.T) {
	const (
		byContent = "cmp -s backup/$f node/$f"
		bySize    = "[ $(wc -c < backup/$f) = $(wc -c < node/$f) ]"
	)
	for name, restore := range map[string]string{
		"by content, into new files":        byContent + " || { cp backup/$f new; mv new node/$f; }",
		"by content, in place":              byContent + " || cp backup/$f node/$f",
		"by size, in place and with times":  bySize + " || cp -p backup/$f node/$f",
		"by size, into new files and times": bySize + " || { cp -p backup/$f new; mv new node/$f; }",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			opts := options(filepath.Join(root, "node"))
			visit(t, opts, assign, pulsing(1), func(*Dir) error {
				shell(t, root, "cp -Rp node backup")
				return nil
			})
			shell(t, root, "for f in identity mark pulse; do "+restore+"; done")
			if id := visit(t, opts); !id.Copied {
				t.Errorf("got %+v", id)
			}
		})
	}
}

func TestAPulseThatAPowerCutHasSpoiledIsNoCopy(t *testing.T) {
	opts := options(t.TempDir())
	path := filepath.Join(opts.Path, pulseName)
	visit(t, opts, assign)
	for name, spoil := range map[string]func([]byte) []byte{
		"empty":     func([]byte) []byte { return nil },
		"cut short": func(data []byte) []byte { return data[:20] },
		"unpadded":  func(data []byte) []byte { return data[:len(pulse{}.encode())] },
		"zeros":     func(data []byte) []byte { return make([]byte, len(data)) },
		"garbage":   func(data []byte) []byte { return append([]byte("stale"), data...) },
	} {
		data, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, spoil(data), 0o600))
		if id := visit(t, opts); id.Copied {
			t.Fatalf("%s: got %+v", name, id)
		}
	}
}

func TestTheLogsReachOutlivesRestartsButNotItsNode(t *testing.T) {
	opts := options(t.TempDir())
	reached := func(want ranges.LogPosition) func(*Dir) error {
		return func(d *Dir) error {
			if got := d.Reached(); got != want {
				t.Errorf("the log has reached %d, want %d", got, want)
			}
			return nil
		}
	}
	visit(t, opts, assign, pulsing(40))
	visit(t, opts, pulsing(0))
	visit(t, opts, reached(40), func(d *Dir) error { return d.Retire("heir") }, assign)
	visit(t, opts, reached(0))
}
