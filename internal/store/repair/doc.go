// Package repair looks after replicas' stored data. It compares checksums, finds damage, salvages
// what it can, and sends snapshots to the followers that need them.
//
// A damaged replica stops serving, but goes on voting and applying entries, so its range keeps its
// majority. A snapshot from its leader then refills it. If no sound replica can lead, a damaged one
// does, and asks the others for each stretch of keys that it cannot read. A range in which some key has
// no good copy in reach is stranded. It serves nothing and deletes nothing, and keeps trying.
//
// Before a snapshot is sent, the sender and a second replica each compute a checksum of the range at
// the same entry. If they differ, all the others are asked, and one match is enough. If no other
// replica in reach has a sound copy, the snapshot goes unchecked, but a leader must first have heard
// that from a majority. A replica that differs from three voters that agree counts as damaged.
//
// # Limits
//
//   - A refill copies the whole range, however small the damage.
//   - A range whose majority needs a snapshot has no lease until one has been checked and sent. For a
//     very large key group that can take longer than the promised 10 s.
//   - A snapshot starts over if its sender or its target fails. It may also start over if the log that
//     follows it outgrows what the other replicas can keep.
//   - A salvage uses only replicas that have applied the range's last write. So a range is stranded if
//     its one good copy is further behind than any log reaches, or has stopped for a write that an override lacks.
//   - If only two sound copies are left and they differ, neither is sent.
package repair
