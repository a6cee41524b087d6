package crypt

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// A key ring's file has a checksum, which tells damage from a wrong key:
//
//	magic[8] operator's-key-ID[8] sealed-data-keys checksum:u32
const (
	ringMagic   = "LKKEYS01"
	ringPurpose = "key ring"
	ringPrefix  = len(ringMagic) + len(KeyID{})
)

// ringNames are the ring's two copies, since all else is lost with it.
var ringNames = []string{"keys.spare", "keys"}

// ErrRingLost means that a directory is encrypted, and that neither copy of its key ring can be read.
var ErrRingLost = errors.New("it is encrypted, and its files 'keys' and 'keys.spare' are both missing or damaged: put either back, or start on an empty directory to join as a new node")

// ring never changes. A rotation makes another.
type ring struct {
	// wrapper is the operator's key under which both copies are saved, or zero if they differ.
	wrapper KeyID
	// data ends with the key for new files. None is ever dropped, so no race with a rename can orphan a file.
	data []dataKey
	// unopened names the key that the other copy needs, if that was not given.
	unopened error
}

type dataKey struct {
	id  KeyID
	key Key
}

func (r *ring) find(id KeyID) (dataKey, bool) {
	if i := slices.IndexFunc(r.data, func(k dataKey) bool { return k.id == id }); i >= 0 {
		return r.data[i], true
	}
	return dataKey{}, false
}

func (r *ring) current() dataKey { return r.data[len(r.data)-1] }

// rotated returns a ring with one more data key.
func (r *ring) rotated(wrapper Key) *ring {
	key := NewKey()
	return &ring{wrapper: wrapper.ID(), data: append(slices.Clip(r.data), dataKey{key.ID(), key})}
}

func (r *ring) save(files vfs.FS, dir string, wrapper Key) error {
	var secrets []byte
	for _, k := range r.data {
		secrets = append(secrets, k.key[:]...)
	}
	content := wrapper.AEAD(ringPurpose, nil).Seal(append([]byte(ringMagic), r.wrapper[:]...), nil, secrets, nil)
	content = binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
	for _, name := range ringNames {
		if err := disk.WriteFile(files, files.PathJoin(dir, name), content); err != nil {
			return err
		}
	}
	return nil
}

// loadRing returns an empty ring if the directory has none. A crash during a rotation leaves two
// copies that differ. Either will do then, since no file uses a data key until both have it.
func loadRing(files vfs.FS, dir string, keys Keys) (*ring, error) {
	var opened []*ring
	var wrongKey, unreadable error
	for _, name := range ringNames {
		content, err := disk.ReadFile(files, files.PathJoin(dir, name))
		var r *ring
		if err == nil {
			r, err = decodeRing(content, keys)
		}
		switch {
		case err == nil:
			opened = append(opened, r)
		case errors.As(err, new(*WrongKeyError)):
			wrongKey = err
		case !errors.Is(err, fs.ErrNotExist):
			unreadable = err
		}
	}
	if len(opened) == 0 {
		return &ring{}, cmp.Or(wrongKey, unreadable)
	}
	newest := slices.MaxFunc(opened, func(a, b *ring) int { return len(a.data) - len(b.data) })
	if len(opened) < len(ringNames) || opened[0].wrapper != opened[1].wrapper || !slices.Equal(opened[0].data, opened[1].data) {
		newest.wrapper, newest.unopened = KeyID{}, wrongKey
	}
	return newest, nil
}

func decodeRing(content []byte, keys Keys) (*ring, error) {
	end := len(content) - crc32.Size
	if end < ringPrefix || binary.LittleEndian.Uint32(content[end:]) != crc32.ChecksumIEEE(content[:end]) {
		return nil, ErrRingLost
	}
	if !bytes.HasPrefix(content, []byte(ringMagic)) {
		return nil, fmt.Errorf("its key ring has the format %q: run the version that wrote it", content[:len(ringMagic)])
	}
	r := &ring{wrapper: KeyID(content[len(ringMagic):])}
	wrapper, given := keys.Find(r.wrapper)
	if !given {
		return nil, &WrongKeyError{r.wrapper, keys}
	}
	secrets, err := wrapper.AEAD(ringPurpose, nil).Open(nil, nil, content[ringPrefix:end], nil)
	if err != nil || len(secrets) == 0 || len(secrets)%keyBytes != 0 {
		return nil, ErrRingLost
	}
	for secret := range slices.Chunk(secrets, keyBytes) {
		r.data = append(r.data, dataKey{Key(secret).ID(), Key(secret)})
	}
	return r, nil
}
