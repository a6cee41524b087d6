// Package lifecycle makes and removes a node's replicas: at a start, by a split or a snapshot, and
// when a range has removed one or an operator has overridden its history.
package lifecycle
