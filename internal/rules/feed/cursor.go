package feed

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Cursor is where a feed resumes. It does not name the feed's keys, so feeds can be divided anew.
type Cursor struct {
	Cluster ClusterTag
	// Epoch is the highest recovery epoch that any of the keys was in. A later recovery starts a higher one.
	Epoch ranges.RecoveryEpoch
	Time  clock.Timestamp
}

// ClusterTag stands for a cluster's ID.
type ClusterTag [8]byte

// TagOf returns the tag of the cluster with the given ID.
func TagOf(cluster string) ClusterTag {
	sum := sha256.Sum256([]byte(cluster))
	return ClusterTag(sum[:])
}

// A cursor's text is the URL-safe Base64 of its format, its three fields and a CRC-32C. The
// checksum keeps a mistyped cursor from passing for a later one, which would skip changes.
const (
	cursorFormat = 1
	cursorFields = 1 + 8 + 8 + 8
)

var cursorText = base64.RawURLEncoding.Strict()

func (c Cursor) String() string {
	data := append([]byte{cursorFormat}, c.Cluster[:]...)
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(c.Epoch)), uint64(c.Time))
	return cursorText.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)))
}

// ParseCursor is the inverse of Cursor.String. The error wraps ErrInvalid.
func ParseCursor(text string) (c Cursor, _ error) {
	if data, err := cursorText.DecodeString(text); err == nil && len(data) == cursorFields+crc32.Size {
		c = Cursor{ClusterTag(data[1:]), ranges.RecoveryEpoch(binary.BigEndian.Uint64(data[9:])), clock.Timestamp(binary.BigEndian.Uint64(data[17:]))}
	}
	if c.Time <= 0 || c.Time == Present || c.String() != text {
		return Cursor{}, fmt.Errorf("%w: %.60q is not a cursor: give the whole cursor of a mark", ErrInvalid, text)
	}
	return c, nil
}
