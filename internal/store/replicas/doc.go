// Package replicas joins each range's Raft group to its state machine. It carries out the keeper's
// decisions on elections and leases, proposes writes, and holds requests while a range has no lease.
package replicas
