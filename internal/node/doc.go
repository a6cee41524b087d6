// Package node is one running node: it opens the data directory, finds or forms
// a cluster, and wires the store to its peers, clients and operators.
//
// A node answers gRPC and HTTP from its first moment, and never waits on its
// disk to do so. Faults enter only through Config.FS, Config.Clock and
// Config.WrapLink.
//
// # Who a node is
//
// Raft is safe only if each voter remembers what it has acknowledged, and only one process speaks for
// it. These rules ensure that. Packages marker and proof add the rules for a machine that has rebooted.
//
//  1. A node is one data directory. An empty directory is a new node with a new ID, so a wiped disk
//     cannot vote as its old self. A process exits if a disk is mounted over its directory.
//  2. A newcomer evicts nobody. It takes the place in the layout of the silent node that had its
//     address. If that node returns intact it takes its place back, so a late mount retires no disk.
//  3. An address belongs to whoever answers there. A member calls a newcomer back before it admits it,
//     and refuses a directory whose node answers at another address. So a copied configuration cannot
//     displace a running node.
//  4. Two nodes talk only if each has all that the other has seen it write. Each keeps a high-water
//     mark for each peer, and each call carries the caller's latest starts.
//  5. A directory that is proved old gives way alone. A mark from one of its own processes is proof. A
//     mark from a process that it never ran counts only from a peer that it trusts by rule 4, so that a
//     staging copy cannot prove production old.
//  6. A copied directory takes part once every peer has seen it write, and it has seen each of them
//     write. Unproved copies and decommissioned nodes must not be a majority of any of its ranges.
//     Otherwise a copy and its original could both vote, or old copies could serve without their
//     originals' writes. An operator's word waives only the rule on majorities, so every peer refuses the original.
//  7. Data outlives its node. Files move to set-aside/ only once a working cluster has admitted a
//     successor, so most nodes cannot give up at once. The node deletes them only on a nearly full
//     disk, once no range names their node and any later writes in them have been saved.
//
// # Which cluster it is in
//
//   - A cluster begins when every node of its plan has durably promised itself to that plan. A node
//     promises only once, so two calls of init cannot share nodes.
//   - Init plans only with nodes whose --join names some node directly. Through a load balancer, each
//     call could find a group of its own.
//   - Only a member says that a cluster exists, so emptied nodes do not remember one that is gone.
//   - A node joins only the cluster that all its evidence points to. The evidence is the data in its
//     directory, the members that still call its address, and the answers from its --join addresses. So
//     a reused address cannot lead it into another cluster.
//   - A cluster has no claim on the address of a node that it has decommissioned.
//
// # What cannot be told apart
//
//   - A virtual machine that is resumed from a snapshot with its memory looks as if it had been paused.
//     A restored disk that an operator has confirmed looks current. Each takes part until it meets a
//     peer that saw its later state.
//   - If a majority of a range's disks go back together, and the other voters missed the later writes,
//     that looks like a power cut. The range goes on without those writes.
//   - Copies of all the nodes that are confirmed while the originals are out of reach look like a move
//     of the whole cluster. They run as a second cluster with the same ID. Once both have run, neither
//     accepts the other's nodes.
//   - Disk images of most nodes, started while the originals are stopped, look like a move of those
//     nodes. The imaged originals then take part until they meet a peer that knows better.
package node
