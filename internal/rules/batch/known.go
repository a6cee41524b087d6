package batch

import (
	"crypto/sha256"
	"encoding/binary"
)

// Fingerprint names one write of a key, for DeleteRange.known.
func Fingerprint(key []byte, modRevision int64) uint64 {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(modRevision)), key...))
	return binary.BigEndian.Uint64(sum[:])
}

// known gives the position of each fingerprint in a DeleteRange's list.
type known map[uint64]uint32

func index(fingerprints []uint64) known {
	if len(fingerprints) == 0 {
		return nil
	}
	k := make(known, len(fingerprints))
	for i, f := range fingerprints {
		k[f] = uint32(i)
	}
	return k
}

func (k known) find(key []byte, r Record) (position uint32, found bool) {
	if len(k) > 0 {
		position, found = k[Fingerprint(key, r.ModRevision)]
	}
	return position, found
}
