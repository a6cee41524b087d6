// Package retired has the formats of the entries that have left the cluster.
//
// An account's entries leave in blocks, and the blocks of many accounts share one object. The account's key group
// keeps an Index, which is the top of a tree: its pointers lead to blocks of entries, or to blocks of more pointers.
// A pointer has the only copy of its block's key. So the key group vouches for every byte that is read through
// it, and an object tells nothing to whoever cannot read that group. No object is ever changed or deleted.
package retired

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/base/wire"
)

const (
	// BlockBytes of entries end a block, so a lookup reads little more than that.
	BlockBytes = 128 << 10
	// MaxBlockBytes allows for a last entry of 1 MiB, and for sealing.
	MaxBlockBytes = 2 << 20
)

// ErrChanged means that some bytes are not the block that a pointer was made for.
var ErrChanged = errors.New("it is not as it was written")

// Object names an object by the day on which it was written, and then by random bytes. Two holders of
// one range, or two clusters from one backup, therefore never write the same.
type Object [16]byte

const secondsADay = 24 * 60 * 60

// NewObject returns a name that has never been used.
func NewObject(now time.Time) (o Object) {
	rand.Read(o[:])
	binary.BigEndian.PutUint16(o[:], uint16(now.Unix()/secondsADay))
	return o
}

// String returns the object's path in its bucket.
func (o Object) String() string {
	day := time.Unix(int64(binary.BigEndian.Uint16(o[:]))*secondsADay, 0)
	return day.UTC().Format(time.DateOnly) + "/" + hex.EncodeToString(o[2:])
}

// Place is where a block is, and how to open it.
type Place struct {
	Object         Object
	Offset, Length int64
	Key            [32]byte
}

// Seal appends content to the object o, which so far has the bytes in stored. It uses AES-256-GCM under a new key.
func Seal(o Object, stored, content []byte) ([]byte, Place) {
	p := Place{Object: o, Offset: int64(len(stored))}
	rand.Read(p.Key[:])
	stored = p.cipher().Seal(stored, onlyNonce[:], content, nil)
	p.Length = int64(len(stored)) - p.Offset
	return stored, p
}

// Open takes the bytes at p, and overwrites them.
func (p Place) Open(sealed []byte) ([]byte, error) {
	content, err := p.cipher().Open(sealed[:0], onlyNonce[:], sealed, nil)
	if err != nil {
		return nil, ErrChanged
	}
	return content, nil
}

// onlyNonce is enough, since a key seals one block, once.
var onlyNonce [12]byte

func (p Place) cipher() cipher.AEAD {
	block, err := aes.NewCipher(p.Key[:])
	if err != nil {
		panic(err) // The key's size is constant.
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return gcm
}

// AppendEntry adds an entry's stored value to a block of entries.
func AppendEntry(block, value []byte) []byte { return wire.AppendBytes(block, value) }

// Entries returns the values in a block that should have count of them. They share its memory.
func Entries(block []byte, count int64) ([][]byte, error) {
	values, r := make([][]byte, 0, min(max(count, 0), int64(len(block)))), wire.NewReader(block)
	for r.More() {
		values = append(values, r.Bytes())
	}
	if r.Err() != nil || int64(len(values)) != count {
		return nil, fmt.Errorf("%w: it is not a block of %d entries", wire.ErrMalformed, count)
	}
	return values, nil
}
