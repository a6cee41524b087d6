// Package marker tells a restart of a node's process from a restart of its machine.
//
// A disk cannot show that it has been put back from a snapshot, but the machine's memory can.
// The marker is a small file in tmpfs with the node's incarnation, which is a random number, and
// the position of its log's last sync. A start keeps the incarnation only if the marker is there
// and the log reaches that position. So a node that has kept its incarnation has all that it ever
// acknowledged under it. Any doubt gives a new incarnation, which costs time and never an answer.
//
// The caller must call Begin before the log is written, and Advance after each sync and before
// anything in that sync is acknowledged.
package marker

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// ErrBehind means that the log lacks a write which this machine saw it sync.
var ErrBehind = errors.New("the log ends before the position in the reboot marker")

// record is the content of a marker file, in the machine's byte order.
type record struct {
	// Position and Flags come first, since they are changed in place as words.
	Position ranges.LogPosition
	Flags    uint64

	Format uint64
	// Boot names the run of the kernel. It voids a marker that has outlived a reboot on a disk.
	Boot        [32]byte
	Incarnation proof.Incarnation
	// Process is the last to have begun on the directory. While it is recording its start there,
	// Previous is the one before it, so that a crash at that moment costs nothing.
	Process, Previous ranges.ProcessID
}

const (
	format = 1

	positionWord, flagsWord = 0, 1
	// Release 0.4 also sets the flag 2.
	confirmedFlag, informedFlag = 1, 4
)

// vouchesFor reports whether the record is about the directory in which last is the latest start.
//
// Positions alone would not do. A process that kept no marker here may have run since: one of 0.2,
// one on another machine, or one on a copy. Its log could reach the position and still be rolled back.
func (r record) vouchesFor(boot [32]byte, last ranges.ProcessID) bool {
	return r.Format == format && r.Boot == boot && last != 0 && (last == r.Process || last == r.Previous)
}

// Marker is one process's hold on a node's marker. Advance and Confirm may be called from any
// goroutine between Begin and Close.
type Marker struct {
	// file is nil if the marker could not be stored.
	file *file
	// start is the record as this process began with it.
	start record
	kept  bool
}

// Options say whose marker to open.
type Options struct {
	// Dirs are the directories that may hold it. The first that exists and can be written is used.
	Dirs    []string
	Cluster string
	Node    ranges.NodeID
	// Last is the latest start that the data directory has recorded, or zero.
	Last ranges.ProcessID
	// First means that this process was given the node's ID, so that no earlier one can have used it.
	First bool
}

// Open reads and locks a node's marker, and changes nothing in it. The Marker can be used even
// with an error, which says why it will not outlive the process.
func Open(opts Options) (*Marker, error) {
	m := &Marker{start: record{Format: format, Incarnation: newIncarnation(opts.First)}}
	boot, err := thisBoot()
	if err != nil {
		return m, fmt.Errorf("cannot tell one boot of this machine from the next: %w", err)
	}
	m.start.Boot = boot
	if m.file, err = openFile(opts.Dirs, opts.Cluster, opts.Node); err != nil {
		return m, err
	}
	if found := m.file.read(); found.vouchesFor(boot, opts.Last) {
		m.start, m.kept = found, true
		m.start.Process = opts.Last
	}
	return m, nil
}

func newIncarnation(first bool) proof.Incarnation {
	var random [8]byte
	rand.Read(random[:])
	return proof.NewIncarnation(binary.NativeEndian.Uint64(random[:]), first)
}

// Incarnation is never zero. It may be used only once Begin has succeeded.
func (m *Marker) Incarnation() proof.Incarnation { return m.start.Incarnation }

// Kept reports whether the incarnation is that of the directory's last process.
func (m *Marker) Kept() bool { return m.kept }

// Confirmed reports whether an earlier process of this incarnation called Confirm.
func (m *Marker) Confirmed() bool { return m.start.Flags&confirmedFlag != 0 }

// Informed reports whether an earlier process of this incarnation called NoteInformed.
func (m *Marker) Informed() bool { return m.start.Flags&informedFlag != 0 }

// Path returns the marker's file, or nothing if it has none.
func (m *Marker) Path() string {
	if m.file == nil {
		return ""
	}
	return m.file.Name()
}

// OnDisk reports whether the marker's file is outside tmpfs.
func (m *Marker) OnDisk() bool { return m.file != nil && !inMemory(m.file.File) }

// Begin makes the marker that of a process which found the log at the given position. It calls
// recordStart, which must make the process the data directory's latest start. After ErrBehind the
// marker is as it was, so the incarnation is kept if the right files are put back.
func (m *Marker) Begin(process ranges.ProcessID, found ranges.LogPosition, recordStart func() error) error {
	if found < m.start.Position {
		return fmt.Errorf("%w: it ends at write %d, and once had write %d", ErrBehind, found, m.start.Position)
	}
	if m.file == nil {
		return recordStart()
	}
	m.start.Position, m.start.Process, m.start.Previous = found, process, m.start.Process
	if err := m.file.write(m.start); err != nil {
		return err
	}
	if err := recordStart(); err != nil {
		return err
	}
	m.start.Previous = 0
	return m.file.write(m.start)
}

// Advance records that the log has been synced up to a position. It is one store to memory.
func (m *Marker) Advance(synced ranges.LogPosition) {
	if m.file != nil {
		m.file.changeWord(positionWord, func(word *uint64) { atomic.StoreUint64(word, uint64(synced)) })
	}
}

// Confirm records an operator's word that the disk was current when the incarnation began.
func (m *Marker) Confirm() { m.setFlag(confirmedFlag) }

// NoteInformed records that the incarnation has caught up with the revoked certificates, and saved them.
func (m *Marker) NoteInformed() { m.setFlag(informedFlag) }

func (m *Marker) setFlag(flag uint64) {
	if m.file != nil {
		m.file.changeWord(flagsWord, func(word *uint64) { atomic.OrUint64(word, flag) })
	}
}

// Close releases the marker, and leaves it for the next process.
func (m *Marker) Close() error {
	if m.file == nil {
		return nil
	}
	return m.file.close()
}
