// Package proof decides whose word counts towards a range's quorum.
//
// Raft is safe only while each voter remembers what it has acknowledged, and a disk that is
// restored from a snapshot forgets. Nothing on the disk can show that this has happened, so a
// node is trusted only for one incarnation, which lasts until its machine reboots. A replica
// on a node with a new incarnation is unproved until its range has committed an entry that
// names that incarnation.
//
// Votes, acknowledgements and lease promises make a quorum only if they come from a majority
// of proved voters, or from every voter. Either way, the quorum includes a voter that
// remembers each committed entry, unless a majority of the disks have gone back.
package proof

import (
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Incarnation names a stretch of a node's life in which its disk cannot have gone back in
// time. It outlasts a process, but not a reboot. Zero means that it is not known.
type Incarnation uint64

// NewIncarnation makes one from a random number. first means that the node's directory has no
// identity yet, so that the node has acknowledged nothing that it could have forgotten.
func NewIncarnation(random uint64, first bool) Incarnation {
	const nonZero = 2
	i := Incarnation(random)&^firstBit | nonZero
	if first {
		i |= firstBit
	}
	return i
}

const firstBit Incarnation = 1

// First reports whether the node has had no earlier incarnation.
func (i Incarnation) First() bool { return i&firstBit != 0 }

// Claim is what a node says of its own disk.
type Claim struct {
	Incarnation Incarnation
	// Trusted is never sent. The replica that counts sets it, when it takes the node to be proved whatever its name.
	Trusted bool
	// Confirmed means that the operator has said that the disk was not restored before this incarnation.
	Confirmed bool
	// Copy means that the node's directory is known to be a copy.
	Copy bool
}

// These share the last byte of an encoded claim. Only release 0.4 sets finalizingBit.
const (
	copyBit uint8 = 1 << iota
	finalizingBit
)

// Append encodes c at the end of buf.
func (c Claim) Append(buf []byte) []byte {
	buf = wire.AppendBool(wire.Append(buf, c.Incarnation), false)
	var bits uint8
	if c.Copy {
		bits |= copyBit
	}
	return wire.Append(wire.AppendBool(buf, c.Confirmed), bits)
}

// ReadClaim is the inverse of Claim.Append.
func ReadClaim(r *wire.Reader) (c Claim) {
	wire.Read(r, &c.Incarnation)
	r.Bool() // Release 0.4 says here that it has --trust-disk, which proves nothing.
	c.Confirmed = r.Bool()
	var bits uint8
	if wire.Read(r, &bits); bits > copyBit|finalizingBit {
		r.Fail()
	}
	c.Copy = bits&copyBit != 0
	return c
}
