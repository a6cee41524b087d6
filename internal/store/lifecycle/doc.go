// Package lifecycle makes and removes a node's replicas: at a start, by a split or a snapshot, and
// when a range has removed one, has been merged away, or an operator has overridden its history.
//
// Keys and logs are deleted only on proof, which is a descriptor that their range has committed and
// that no longer lists the replica. A tombstone then keeps a late snapshot from bringing the replica
// back without its votes. Each half of a split decides for itself which nodes it has, so a node that
// hears of only one half keeps the other's keys as a remnant, which is never served.
//
// Such a proof may come from a later recovery epoch of the keys. So all that deletes or overwrites a copy goes
// through discard, which first saves the copy if that history's recovery epoch lacks any of its writes.
package lifecycle
