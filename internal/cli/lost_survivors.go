package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ops/backup"
)

// Programs trust a key group to be of one moment: with an older head, a post would write over an
// entry. So groups are restored and released only whole, and what they still had goes to a file.

// findLostGroups is findLost for a command that changes the keys. It refuses flags that choose part of a group.
func findLostGroups(cmd *cobra.Command, cluster *cluster) ([]lostSpan, error) {
	lost, chosen, err := findLost(cmd, cluster)
	for _, group := range keys.NewSet(spansOf(lost)...).PartedGroups() {
		if !chosen.Covers(group) {
			return nil, usagef(cmd, "the flags choose only part of the key group %q, which is restored or released as a whole: choose all of it, as --prefix does with that name", group.Start)
		}
	}
	return lost, err
}

// survivorsFile takes the keys that partly lost groups still have, as 'scan --json' would print them.
type survivorsFile struct {
	// path is empty unless the operator has agreed to drop them.
	path  string
	saved int64
}

func (f *survivorsFile) missing(group keys.Span) error {
	return fmt.Errorf("nothing was changed. Only part of the key group %q is lost, and its other keys cannot stay, since a group must be of one moment: "+
		"add --survivors FILE to save them there and drop them", group.Start)
}

// take adds to the file, which may have the only copy of what an interrupted command dropped.
func (f *survivorsFile) take(cmd *cobra.Command, lost *keys.Set, opts backup.Options) (err error) {
	if f.path == "" {
		return nil
	}
	file, err := os.OpenFile(f.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := errors.Join(endLastLine(file), file.Sync(), disk.SyncDir(vfs.Default, filepath.Dir(f.path))); err != nil {
		return err
	}
	return backup.TakeSurvivors(cmd.Context(), lost, func(page []*api.KeyValue) error {
		lines := bufio.NewWriter(file)
		for _, kv := range page {
			if err := writeJSON(lines, newKeyValue(kv)); err != nil {
				return err
			}
		}
		f.saved += int64(len(page))
		return errors.Join(lines.Flush(), file.Sync())
	}, opts)
}

// endLastLine keeps a line that an interruption tore from spoiling the next.
func endLastLine(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	var last [1]byte
	if _, err = file.ReadAt(last[:], info.Size()-1); err == nil && last[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
}

// partedResult tells of the key groups that were only partly lost.
type partedResult struct {
	PartlyLost []blob `json:"partly_lost,omitempty"`
	// Survivors counts the keys that this command has added to the file.
	Survivors int64 `json:"survivors,omitempty"`
	path      string
}

func (f *survivorsFile) result(parted []keys.Span) partedResult {
	r := partedResult{Survivors: f.saved, path: f.path}
	for _, group := range parted {
		r.PartlyLost = append(r.PartlyLost, group.Start)
	}
	return r
}

func (r partedResult) print(w io.Writer, done bool) {
	if done {
		if r.Survivors > 0 {
			fmt.Fprintf(w, "Dropped %s that had survived in partly lost key groups, after adding them to %s.\n", count(r.Survivors, "key"), safeLines(r.path))
		}
		return
	}
	for _, group := range r.PartlyLost {
		fmt.Fprintf(w, "Only part of the key group %v is lost. With --survivors FILE, its other keys are saved there and dropped.\n", group)
	}
}
