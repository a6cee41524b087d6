package raftlog

import "hash/crc32"

// segmentID numbers segments from 1. At 8 MiB each it lasts for 32 PiB.
type segmentID uint32

// address is a place in the log.
type address struct {
	segment segmentID
	offset  uint32
}

func (a address) before(b address) bool {
	return a.segment < b.segment || a.segment == b.segment && a.offset < b.offset
}

// shape is the length of an entry's Data, and in the lowest bit its Conf.
type shape uint32

func shapeOf(e Entry) shape {
	s := shape(len(e.Data)) << 1
	if e.Conf {
		s |= 1
	}
	return s
}

func (s shape) size() int  { return int(s >> 1) }
func (s shape) conf() bool { return s&1 != 0 }

// slot finds one entry's Data on disk, in 16 bytes.
type slot struct {
	address
	shape shape
	// sum lets a Load check one entry without reading the frame around it, and
	// without a checksum for each entry on disk.
	sum uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }
