package state

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// checkManifest makes sure that Pebble may open the store, and reports whether a crash cut
// its manifest's last record short. Pebble takes a bad record for the end of its manifest, and
// a missing manifest for a new store. Either way it then deletes the tables that it does not know.
func (e *Engine) checkManifest() (torn bool, err error) {
	names, err := e.fs.List(e.dir)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	store, err := pebble.Peek(e.dir, e.fs)
	switch {
	case err != nil:
		return false, err
	case !store.Exists && slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, tableSuffix) }):
		return false, fmt.Errorf("%w: it has tables and no manifest", ErrCorrupt)
	case !store.Exists:
		return false, nil
	}
	if err := e.checkOptions(store.OptionsFilename); err != nil {
		return false, err
	}
	return e.readManifest(store.ManifestFilename)
}

func (e *Engine) readManifest(path string) (torn bool, err error) {
	data, err := disk.ReadFile(e.fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return false, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return false, err
	}
	records := record.NewReader(bytes.NewReader(data), 0)
	for {
		start := records.Offset()
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		switch {
		case err == nil:
		case errors.Is(err, io.EOF) && start > 0:
			return false, nil
		case start > 0 && record.IsInvalidRecord(err) && !hasLaterRecord(data[start:]):
			return true, nil
		default:
			return false, fmt.Errorf("%w: %s has a bad record at offset %d: %w", ErrCorrupt, path, start, err)
		}
	}
}

// CheckManifest verifies Pebble's list of its tables, and replaces it if it is bad. It reports
// whether it was. Pebble reads the list only when it opens, which is too late: while it runs,
// it still has all of it in memory.
func (e *Engine) CheckManifest(ctx context.Context) (bad bool, err error) {
	current := func() (string, error) {
		store, err := pebble.Peek(e.dir, e.fs)
		if err != nil {
			return "", err
		}
		return store.ManifestFilename, nil
	}
	path, err := current()
	if err != nil {
		return false, err
	}
	// A record that is being written looks torn. One that is bad shows once another follows it.
	_, cause := e.readManifest(path)
	if !IsDamage(cause) && !errors.Is(cause, syscall.EIO) {
		return false, cause
	}
	// Pebble starts a new manifest once enough has been added to the old one, and at no other time.
	for ; ; bad = true {
		if now, err := current(); err != nil || now != path {
			return bad, err
		}
		if !bad {
			e.bad.found.Add(1)
			e.log.Error("the list of tables is damaged, and will be written again", "error", cause)
		}
		if err := cmp.Or(ctx.Err(), e.db.Set(formatKey, []byte(formatVersion), pebble.NoSync), e.db.Flush()); err != nil {
			return true, err
		}
	}
}

// hasLaterRecord reports whether a sound record starts after the one that data starts with.
// Pebble syncs each before it writes the next, so only the last can be torn.
func hasLaterRecord(data []byte) bool {
	// A chunk starts with its checksum, its length and its kind. Two kinds start a record.
	const headLen, whole, first = 7, 1, 2
	for rest := data[min(headLen, len(data)):]; len(rest) >= headLen; rest = rest[1:] {
		end, kind := headLen+int(binary.LittleEndian.Uint16(rest[4:])), rest[6]
		if (kind == whole || kind == first) && end <= len(rest) && masked(crc32.Checksum(rest[6:end], castagnoli)) == binary.LittleEndian.Uint32(rest) {
			return true
		}
	}
	return false
}

// checkOptions removes Pebble's note of its last options if that would make it refuse the
// store. The note has no checksum, and is written anew at each open.
func (e *Engine) checkOptions(path string) error {
	if path == "" {
		return nil
	}
	data, err := disk.ReadFile(e.fs, path)
	if err != nil || e.options.CheckCompatibility(e.dir, string(data)) == nil {
		return err
	}
	if err := e.keepDamaged(e.fs.PathBase(path), data); err != nil {
		return err
	}
	return e.fs.Remove(path)
}
