package datadir

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	pulseName = "pulse"

	// PulseEvery is how often Pulse is due. A copy that is put back with the very pulse that
	// its node died with cannot be noticed.
	PulseEvery = 100 * time.Millisecond
	// pulseSlack allows for file systems that read the clock once for each time.
	pulseSlack = 10 * time.Millisecond
	// pulseSizes is how many sizes the file takes in turn. rsync passes over a file whose size
	// and whole second are unchanged, so it must exceed the pulses of one second.
	pulseSizes = 64
)

// pulse is the content of the pulse file: which file it was written to, and a position that
// the log had reached by then.
type pulse struct {
	File    fileID
	Reached ranges.LogPosition
}

func (p pulse) encode() []byte {
	body, _ := binary.Append(nil, binary.LittleEndian, p) // Its size is fixed.
	return binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
}

// readPulse returns zero unless the content is whole. A loss of power may leave any part of
// what was not synced, and that must count for nothing.
func (d *Dir) readPulse(name string) (p pulse) {
	data, _ := disk.ReadFile(d.fs, d.join(name))
	n, err := binary.Decode(data, binary.LittleEndian, &p)
	if err != nil || len(data) < n+crc32.Size || binary.LittleEndian.Uint32(data[n:]) != crc32.ChecksumIEEE(data[:n]) {
		return pulse{}
	}
	return p
}

// Pulse shows that the directory is newer than any copy made before now, and that its log
// has been synced up to the given position. It costs no sync.
func (d *Dir) Pulse(synced ranges.LogPosition) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reached = max(d.reached, synced)
	if d.Identity().Mark.Born != 0 {
		return d.renewPulse()
	}
	f, err := d.fs.OpenReadWrite(d.join(pulseName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return d.fillPulse(f, pulseName, 0)
}

func (d *Dir) renewPulse() error {
	const fresh = pulseName + ".tmp"
	f, err := d.fs.Create(d.join(fresh), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	d.pulses++
	if err := d.fillPulse(f, fresh, d.pulses%pulseSizes); err != nil {
		return err
	}
	return d.fs.Rename(d.join(fresh), d.join(pulseName))
}

// fillPulse closes f.
func (d *Dir) fillPulse(f vfs.File, name string, padding int) error {
	file, err := d.stat(name)
	if err == nil {
		_, err = f.WriteAt(append(pulse{file.id(), d.reached}.encode(), make([]byte, padding)...), 0)
	}
	return errors.Join(err, f.Close())
}
