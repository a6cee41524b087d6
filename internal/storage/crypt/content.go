package crypt

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pieceBytes bounds the copy that a write makes.
const pieceBytes = 1 << 20

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// borrow returns a buffer of the given length, for buffers.Put.
func borrow(n int) *[]byte {
	buf := buffers.Get().(*[]byte)
	*buf = slices.Grow((*buf)[:0], n)[:n]
	return buf
}

func badBlock(err error) bool { return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) }

// content is an open file's bytes as its users know them.
type content struct {
	stored vfs.File
	// cipher is nil if the file is not encrypted.
	cipher *fileCipher
}

// start is the offset of the content in the stored file.
func (c content) start() int64 {
	if c.cipher == nil {
		return 0
	}
	return headerPages
}

// key returns the data key's name, or zero.
func (c content) key() KeyID {
	if c.cipher == nil {
		return KeyID{}
	}
	return c.cipher.key
}

func (c content) ReadAt(p []byte, offset int64) (int, error) {
	if c.cipher != nil && c.cipher.inSectors && (offset|int64(len(p)))%sectorBytes != 0 {
		return c.readWholeSectors(p, offset)
	}
	n, err := c.stored.ReadAt(p, offset+c.start())
	if c.cipher != nil {
		c.cipher.decrypt(p[:n], offset)
	}
	return n, err
}

func (c content) readWholeSectors(p []byte, offset int64) (int, error) {
	before := int(offset % sectorBytes)
	buf := borrow((before + len(p) + sectorBytes - 1) / sectorBytes * sectorBytes)
	defer buffers.Put(buf)
	n, err := c.ReadAt(*buf, offset-int64(before))
	if n = copy(p, (*buf)[min(before, n):n]); n == len(p) && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

func (c content) WriteAt(p []byte, offset int64) (written int, _ error) {
	if c.cipher == nil {
		return c.stored.WriteAt(p, offset)
	}
	if c.cipher.inSectors && offset%sectorBytes != 0 {
		return 0, fmt.Errorf("a write at %d begins inside a sector of the log", offset)
	}
	buf := borrow(min(len(p), pieceBytes))
	defer buffers.Put(buf)
	for piece := range slices.Chunk(p, pieceBytes) {
		at := offset + int64(written)
		c.cipher.encrypt(*buf, piece, at)
		n, err := c.stored.WriteAt((*buf)[:len(piece)], at+headerPages)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c content) stat() (vfs.FileInfo, error) {
	info, err := c.stored.Stat()
	if err != nil {
		return nil, err
	}
	return sizedInfo{info, max(info.Size()-c.start(), 0)}, nil
}

type sizedInfo struct {
	vfs.FileInfo
	size int64
}

func (i sizedInfo) Size() int64 { return i.size }
