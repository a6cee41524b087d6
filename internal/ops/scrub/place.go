package scrub

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// place is what the scrub keeps across restarts. Without it, a node that restarts every few
// hours would check the same first part of its data again and again.
type place struct {
	// The latest pass is over the tables up to Last, and has done those up to Through. Newer
	// ones were written after it began.
	Began   clock.Wall `json:"began"`
	Through uint64     `json:"through"`
	Last    uint64     `json:"last"`
	// Covered is when the last pass to finish began, or else when the first one did.
	Covered clock.Wall `json:"covered"`

	// Ranges has those that this node has held, for as long as it has their replicas.
	Ranges map[ranges.ID]compared `json:"ranges"`
	// Diverged has those whose replicas differed, until a comparison shows that they agree.
	Diverged map[ranges.ID]bool `json:"diverged"`

	// saved is what the file holds.
	saved []byte
}

// compared is what a node knows of a range's comparisons.
type compared struct {
	// Tried is when one last began here, if ever.
	Tried clock.Wall `json:"tried,omitempty"`
	// Since is when the replicas last all agreed, or when this node got the lease if that is later.
	Since clock.Wall `json:"since"`
}

func (p *place) load(fs vfs.FS, path string) error {
	data, err := disk.ReadFile(fs, path)
	if err == nil {
		err = json.Unmarshal(data, p)
	}
	if err != nil || p.Ranges == nil || p.Diverged == nil {
		*p = place{Ranges: make(map[ranges.ID]compared), Diverged: make(map[ranges.ID]bool)}
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// save is called only by Run.
func (s *Scrubber) save() {
	s.mu.Lock()
	data, err := json.Marshal(&s.place)
	s.mu.Unlock()
	if err == nil && !bytes.Equal(data, s.place.saved) {
		err = disk.WriteFile(s.cfg.FS, s.cfg.Path, data)
	}
	if err != nil {
		s.cfg.Logger.Warn("cannot save the scrub's place", "error", err)
		return
	}
	s.place.saved = data
}
