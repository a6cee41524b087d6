package raftlog

import (
	"math/bits"
	"sync"
)

// bitEffects has, for each bit of a sector, what flipping it does to the difference between
// the sector's stored and computed checksums. A CRC is linear, so that does not depend on
// the sector's content, and the effects of several bits add up.
var bitEffects = sync.OnceValue(func() *[sectorSize][8]uint32 {
	var effects [sectorSize][8]uint32
	var sector [sectorSize]byte
	sound := discrepancy(sector[:], 0)
	for at := range sector {
		for bit := range 8 {
			sector[at] = 1 << bit
			effects[at][bit] = discrepancy(sector[:], 0) ^ sound
		}
		sector[at] = 0
	}
	return &effects
})

// discrepancy is zero for a valid sector.
func discrepancy(sector []byte, index int) uint32 {
	return le.Uint32(sector[sectorSize-4:]) ^ sectorSum(sector, index)
}

// mend returns a copy of a damaged sector with one byte changed so that it is valid, or nil.
// One in 30,000 sectors with wider damage has such a byte by chance, so the caller must check
// the result by other means.
func (s sectors) mend(index int) sectors {
	if index >= s.count() {
		return nil
	}
	sector := append(sectors(nil), s[index*sectorSize:][:sectorSize]...)
	wanted := discrepancy(sector, index)
	for at, effects := range bitEffects() {
		// In this order each pattern differs from the one before in one bit.
		var pattern byte
		var effect uint32
		for step := uint(1); step < 256; step++ {
			bit := bits.TrailingZeros(step)
			pattern, effect = pattern^1<<bit, effect^effects[bit]
			if effect == wanted {
				sector[at] ^= pattern
				return sector
			}
		}
	}
	return nil
}
