// Package recovery rebuilds ranges that have lost their majority for good, from the
// newest copy of each that is left. It runs only when an operator asks.
//
// It keeps no state of its own and relies on no system range. Each step is decided from
// what the nodes report of their disks, so a recovery that was interrupted is finished by
// running it again. The caller must be sure that the nodes it names as lost are not running
// where the others cannot reach them.
//
// # The steps
//
//  1. Every running node records for good that it refuses the lost ones, and so does each node that
//     joins later.
//  2. For each key, the copy whose log ends latest is chosen, by recovery epoch, then term and then
//     entry. A key group that is damaged there comes from the latest copy in which it is sound.
//  3. A group that is sound in no copy is patched from other copies that have the same writes. A copy
//     that has missed a write is not used for that, since the group would mix two moments.
//     Damaged records of transactions come from such copies too.
//  4. The chosen copy applies every write and split in its log, committed or not.
//  5. The range starts afresh from that copy in a new recovery epoch, with the survivors as its voters.
//     Its revisions start above any that the lost replicas can have reached, so a condition on a lost
//     write's revision never holds by chance.
//  6. The lost nodes are marked as decommissioned, and the directory is corrected.
//
// System ranges take the list of nodes and the placement policies from the latest that any node has
// cached. Nodes that join afterwards get IDs of eight digits or more, since a lost history may have
// used the next small ones.
//
// # Limits
//
//   - Nobody can know of a node that joined while every survivor was away, and is now down. The
//     recovery goes on without its writes, which are kept once it returns.
//   - If two recoveries have given up each other's nodes, the side that is running when they meet bars
//     the other, even if its epoch is the lower. The other side's writes are kept.
//   - A disk that reports a sync and then loses the write leaves a log that looks as if it had never
//     been written. Only a peer can notice.
package recovery
