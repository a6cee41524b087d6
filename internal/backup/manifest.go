// Package backup copies a running cluster into a directory, and fills a new cluster
// from one.
//
// Each range is copied at one instant, under its lease, so a backup is atomic for
// each key group and has every write acknowledged before it began. Different ranges
// are copied at different instants. A directory is a backup only once it has a
// manifest, which is written last.
package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/bootstrap"
	"tallybrook.example/leasekeeper/internal/disk"
	"tallybrook.example/leasekeeper/internal/placement"
	"tallybrook.example/leasekeeper/internal/state"
)

const (
	format       = 1
	manifestName = "manifest"
	// manifestHeader is its first line: the format, then the SHA-256 of the JSON after it.
	manifestHeader = "leasekeeper backup %d %x\n"

	// revisionGap puts a restored cluster's revisions also above those that the old one
	// gave out after the backup, for 23 days of one range's 5,000 writes a second.
	// Otherwise a client's remembered revision could match another value.
	revisionGap = 10_000_000_000
)

// ErrUnusable means that a directory is not a whole backup that this version reads.
var ErrUnusable = errors.New("the backup cannot be restored")

// Manifest lists all that a backup holds.
type Manifest struct {
	ID       string             `json:"id"`
	Cluster  string             `json:"cluster"`
	Began    time.Time          `json:"began"`
	Policies []placement.Policy `json:"policies"`
	Nearness placement.Nearness `json:"round_trips"`
	// Pieces are in key order, and cover every key.
	Pieces []Piece `json:"ranges"`
}

// Piece is one range's export, and where it is kept.
type Piece struct {
	state.Exported
	File   int   `json:"file"`
	Offset int64 `json:"offset"`
	Bytes  int64 `json:"bytes"`
}

func dataPath(dir string, file int) string { return filepath.Join(dir, fmt.Sprintf("data-%02d", file)) }

// Size returns how many keys the backup has, and the size of its data files.
func (m *Manifest) Size() (keys, bytes int64) {
	for _, p := range m.Pieces {
		keys, bytes = keys+p.Keys, bytes+p.Bytes
	}
	return keys, bytes
}

// Layout returns the cluster that a restore starts from.
func (m *Manifest) Layout() bootstrap.Layout {
	l := bootstrap.Layout{Policies: m.Policies, Nearness: m.Nearness, Source: bootstrap.Source{Backup: m.ID}}
	for i, p := range m.Pieces {
		l.Source.Revision = max(l.Source.Revision, p.Revision+revisionGap)
		if i > 0 {
			l.Splits = append(l.Splits, p.Start)
		}
	}
	return l
}

func (m *Manifest) checkCoverage() error {
	var next []byte
	for i, p := range m.Pieces {
		last := i == len(m.Pieces)-1
		if !bytes.Equal(p.Start, next) || last != (len(p.End) == 0) {
			break
		}
		next = p.End
		if last {
			return nil
		}
	}
	return fmt.Errorf("its ranges do not cover the keys from %q on, each once", next)
}

func (m *Manifest) save(dir string) error {
	body, err := json.Marshal(m)
	if err := errors.Join(err, m.checkCoverage()); err != nil {
		return err
	}
	return disk.WriteFile(vfs.Default, filepath.Join(dir, manifestName), append(fmt.Appendf(nil, manifestHeader, format, sha256.Sum256(body)), body...))
}

func loadManifest(dir string) (*Manifest, error) {
	content, err := os.ReadFile(filepath.Join(dir, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no manifest, so it is not a backup, or is one that never finished", dir)
	} else if err != nil {
		return nil, err
	}
	first, body, _ := bytes.Cut(content, []byte("\n"))
	var version int
	var sum []byte
	if fields, _ := fmt.Sscanf(string(first), manifestHeader, &version, &sum); fields > 0 && version != format {
		return nil, fmt.Errorf("it has format %d, and this version reads format %d: run the version that wrote it", version, format)
	}
	if want := sha256.Sum256(body); !bytes.Equal(sum, want[:]) {
		return nil, errors.New("its manifest is damaged")
	}
	m := new(Manifest)
	if err := json.Unmarshal(body, m); err != nil {
		return nil, fmt.Errorf("its manifest: %w", err)
	}
	return m, m.checkCoverage()
}
