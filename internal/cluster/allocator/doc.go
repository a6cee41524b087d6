// Package allocator splits and merges the ranges whose lease is held on this node, and moves
// their replicas to where they belong. It also clears away local replicas that
// were removed while the node was not listening, and frees removed replicas' space.
//
// There is no master, and nothing is saved. Each decision is a pure function of a
// range's report and the cluster's View, so a new holder takes over a move at
// whatever step it finds. The store checks every step again as it applies it: a
// wrong decision here costs time or space, never a right answer.
//
// # Limits
//
//   - Bytes are evened out, not the shares of the disks that they fill, until one is short of room.
//   - Load counts the requests that a node serves, whatever each costs, and not the writes that it follows.
//   - A range that has lost its majority cannot be repaired until that returns, and the regions of its
//     dead nodes are not evened out meanwhile.
//   - A holder knows only its neighbourhood, of about 17 nodes in each region. It judges a region by those, and sends no
//     replica beyond them.
//   - Nothing moves while fewer than five nodes are neither replaced nor decommissioned.
//   - While the system ranges are down, no node newly counts as dead, and nodes are not evened out.
//     Splits stop once a node has used up its block of range IDs.
package allocator
