package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// image is the contents of a data directory's files, by their paths within it.
type image map[string][]byte

// photograph leaves out set-aside/, which is no part of the node.
func photograph(dir string) (image, error) {
	files := image{}
	return files, fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case name == "set-aside":
			return fs.SkipDir
		case !d.IsDir():
			files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	})
}

// scene is a stopped node's directory, and what it held a few seconds of writes ago.
type scene struct {
	dir      string
	old, now image
	random   *rand.Rand
}

// harm is something that befalls a stopped node's directory.
type harm struct {
	name string
	// traceless harm comes with a reboot, and looks like an honest one.
	traceless bool
	fate      fate
	do        func(scene) error
}

// fate is what must become of the node's ID.
type fate int

const (
	either   fate = iota // The harm may be to something that the node can do without.
	replaced             // It has lost writes that it acknowledged.
	kept
	disowned // It exits, and leaves the directory for an operator to empty.
)

const (
	segments = "log/*.seg"
	tables   = "state/*.sst"
)

var (
	oldCopy     = harm{"old-copy", false, replaced, func(s scene) error { return s.replace(s.old) }}
	currentCopy = harm{"current-copy", false, kept, func(s scene) error { return s.replace(s.now) }}
)

var harms = []harm{
	oldCopy,
	currentCopy,
	{"rollback", true, replaced, func(s scene) error { return s.rollBack("") }},
	{"log-rollback", true, replaced, func(s scene) error { return s.rollBack("log/") }},
	{"log-byte", false, either, func(s scene) error {
		// Synced records follow it, so it cannot pass for a torn write. The node may go on
		// only if no replica needs that write, which the trap and the record put to the test.
		name := s.tail()
		return s.flip(name, s.earlyInNew(name))
	}},
	{"log-zeros", false, either, func(s scene) error {
		name := s.tail()
		at := s.earlyInNew(name)
		clear(s.now[name][at:min(at+4096, len(s.now[name]))])
		return s.write(name, s.now[name])
	}},
	{"log-cut", false, replaced, func(s scene) error { name := s.tail(); return s.cut(name, s.earlyInNew(name)) }},
	{"log-deleted", false, replaced, func(s scene) error { return s.remove(s.tail()) }},
	// Without its label, the tail must not pass for a spare.
	{"log-label", false, replaced, func(s scene) error { return s.flip(s.tail(), s.random.IntN(28)) }},
	{"log-last-file", false, either, func(s scene) error { return s.spoil(s.last(segments)) }}, // A spare, as a rule.
	{"log-gone", false, replaced, func(s scene) error { return s.remove("log") }},
	{"log-manifest", false, either, func(s scene) error { return s.spoil("log/MANIFEST") }},
	{"table-byte", false, kept, func(s scene) error { name := s.any(tables); return s.flip(name, s.random.IntN(len(s.now[name]))) }},
	{"table-cut", false, kept, func(s scene) error { name := s.any(tables); return s.cut(name, len(s.now[name])/2) }},
	{"table-deleted", false, kept, func(s scene) error { return s.remove(s.any(tables)) }},
	{"state-manifest", false, either, func(s scene) error { return s.spoil(s.last("state/MANIFEST-*")) }},
	{"state-gone", false, either, func(s scene) error { return s.remove("state") }},
	{"identity", false, kept, func(s scene) error { return s.spoil("identity") }},
	{"identities", false, disowned, func(s scene) error { return errors.Join(s.spoil("identity"), s.spoil("identity.spare")) }},
}

func (s scene) matching(pattern string) (names []string) {
	for name, data := range s.now {
		if ok, _ := filepath.Match(pattern, name); ok && len(data) > 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (s scene) last(pattern string) string { return slices.Max(s.matching(pattern)) }

func (s scene) any(pattern string) string { return pick(s.random, s.matching(pattern)...) }

// earlyInNew is an offset in the first half of what a file has gained.
func (s scene) earlyInNew(name string) int {
	end := max(1, written(s.now[name]))
	from := min(written(s.old[name]), end-1)
	return from + s.random.IntN(1+(end-1-from)/2)
}

// tail names the last segment that holds a write. Any that follow it are spares.
func (s scene) tail() string {
	name := slices.Max(slices.DeleteFunc(s.matching(segments), func(name string) bool { return written(s.now[name]) == 0 }))
	log.Printf("    the log ends at byte %d of %s, and its last file is %s", written(s.now[name]), name, s.last(segments))
	return name
}

// written is where a segment's last write ends, or 0. The sectors after it are blank,
// or left from the file's earlier life, and harm to them loses nothing. They are known
// by a position that is no later than the label's.
func written(segment []byte) (end int) {
	const sector, inLabel, inSector = 512, 16, 500
	position := func(at int) uint64 { return binary.LittleEndian.Uint64(segment[at:]) }
	for at := sector; at+sector <= len(segment) && position(at+inSector) > position(inLabel); at += sector {
		end = at + sector
	}
	return end
}

// spoil changes a byte of a file, cuts it short or deletes it.
func (s scene) spoil(name string) error {
	at := s.random.IntN(len(s.now[name]))
	switch s.random.IntN(3) {
	case 0:
		return s.flip(name, at)
	case 1:
		return s.cut(name, at)
	}
	return s.remove(name)
}

func (s scene) flip(name string, at int) error {
	log.Printf("    changing byte %d of %d in %s", at, len(s.now[name]), name)
	s.now[name][at] ^= byte(1 + s.random.IntN(255))
	return s.write(name, s.now[name])
}

func (s scene) cut(name string, size int) error {
	log.Printf("    cutting %s from %d bytes to %d", name, len(s.now[name]), size)
	return os.Truncate(filepath.Join(s.dir, name), int64(size))
}

func (s scene) remove(name string) error {
	log.Printf("    deleting %s", name)
	return os.RemoveAll(filepath.Join(s.dir, name))
}

// write keeps the inode of a file that exists.
func (s scene) write(name string, data []byte) error {
	path := filepath.Join(s.dir, name)
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600))
}

// replace makes every file anew, as a restore from a copy does.
func (s scene) replace(with image) error {
	entries, err := os.ReadDir(s.dir)
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, e.Name())))
	}
	for name, data := range with {
		err = errors.Join(err, s.write(name, data))
	}
	return err
}

// namingNoFile returns an identity without its record of the file that it was written to.
func namingNoFile(identity []byte) []byte {
	_, body, _ := bytes.Cut(identity, []byte("\n"))
	rest := regexp.MustCompile(`,\s*"file": \{[^}]*\}`).ReplaceAll(body, nil)
	if len(rest) == len(body) {
		return identity
	}
	return fmt.Appendf(nil, "leasekeeper 2 %08x\n%s", crc32.ChecksumIEEE(rest), rest)
}

// rollBack stands in for a block device's snapshot: a file that has not changed is not touched.
// A snapshot would bring back the old pulse file itself. Its content in the new file would show a
// copy, so the pulse is left empty, as after a loss of power, and the identities name no file.
func (s scene) rollBack(prefix string) (err error) {
	s.old["pulse"] = nil
	for _, name := range []string{"identity", "identity.spare"} {
		s.old[name] = namingNoFile(s.old[name])
	}
	for name := range s.now {
		if _, existed := s.old[name]; !existed && strings.HasPrefix(name, prefix) {
			err = errors.Join(err, os.Remove(filepath.Join(s.dir, name)))
		}
	}
	for name, data := range s.old {
		if current, exists := s.now[name]; strings.HasPrefix(name, prefix) && (!exists || !bytes.Equal(current, data)) {
			err = errors.Join(err, s.write(name, data))
		}
	}
	return err
}

func (l *lab) dataDir(n labNode) string { return filepath.Join(l.labDir(), fmt.Sprint("n", n)) }
