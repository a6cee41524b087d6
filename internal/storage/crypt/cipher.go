package crypt

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

const sectorBytes = raftlog.SectorBytes

// fileCipher is AES-CTR, whose counter is the offset in the file.
//
// That is safe only where no byte is written twice, and the Raft log writes its sectors again and again: whoever
// had two images of the disk could cancel the key stream out. But each sector there has the position of its write,
// which never repeats in one file. So in a segment the counter's upper half is that position.
type fileCipher struct {
	key       KeyID
	block     cipher.Block
	inSectors bool
}

func newFileCipher(key dataKey, h header) *fileCipher {
	return &fileCipher{key.id, key.key.block("file", h.Salt[:]), h.InSectors}
}

// stream adds the key stream to src, which is at the given offset.
func (c *fileCipher) stream(dst, src []byte, offset int64, position uint64) {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], position)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	ctr := cipher.NewCTR(c.block, counter[:])
	skipped := counter[:offset%aes.BlockSize]
	ctr.XORKeyStream(skipped, skipped)
	ctr.XORKeyStream(dst, src)
}

// masks returns what hides the positions of the sectors from offset on, 8 bytes for each. It comes
// from a part of the key stream that no file is long enough to reach.
func (c *fileCipher) masks(offset int64, sectors int) []byte {
	masks := make([]byte, 8*sectors)
	c.stream(masks, masks, 1<<62+8*(offset/sectorBytes), 0)
	return masks
}

// encrypt and decrypt need an offset at the start of a sector, in a segment. There, only the file's last sector may be partial.
func (c *fileCipher) encrypt(dst, src []byte, offset int64) { c.apply(dst, src, offset, false) }
func (c *fileCipher) decrypt(data []byte, offset int64)     { c.apply(data, data, offset, true) }

func (c *fileCipher) apply(dst, src []byte, offset int64, masked bool) {
	if !c.inSectors {
		c.stream(dst, src, offset, 0)
		return
	}
	le, sectors := binary.LittleEndian, len(src)/sectorBytes
	// Each mask becomes the word that dst is to have in place of the sector's position.
	words := c.masks(offset, sectors)
	position := func(i int) uint64 {
		word := le.Uint64(src[i*sectorBytes+raftlog.PositionAt:])
		if masked {
			return word ^ le.Uint64(words[8*i:])
		}
		return word
	}
	for first, end := 0, 0; first < sectors; first = end {
		shared := position(first)
		for ; end < sectors && position(end) == shared; end++ {
			le.PutUint64(words[8*end:], le.Uint64(words[8*end:])^le.Uint64(src[end*sectorBytes+raftlog.PositionAt:]))
		}
		c.stream(dst[first*sectorBytes:], src[first*sectorBytes:end*sectorBytes], offset+int64(first*sectorBytes), shared)
	}
	for i := range sectors {
		copy(dst[i*sectorBytes+raftlog.PositionAt:], words[8*i:8*i+8])
	}
	if whole := sectors * sectorBytes; whole < len(src) {
		c.stream(dst[whole:], src[whole:], offset+int64(whole), 0)
	}
}
