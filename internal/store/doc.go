// Package store runs one node's replicas: their Raft groups, their leases and
// the requests that they serve.
//
// The loop owns all of that, on one goroutine at a time, and never waits on a disk. It hands
// disk work to workers, and everything reaches it through queues, so a
// simulator that supplies the clock, the workers and the network can replay it
// from a seed. Only reads and the evaluation of writes go round the loop, on a
// grant that it publishes.
//
// This package only wires the parts together and sets the order of a turn. Each part
// imports only those before it in this list, and reaches later ones through hooks:
// stats, loop, peer, participant, serve, apply, rows, replicas, cuts, lifecycle, repair, checkpoint,
// rebuild and monitor.
//
// A method that takes a callback or a context, or whose name begins with Set, is for
// other goroutines than the loop's, unless it says otherwise. Each callback is called
// exactly once, from any goroutine, and must not block.
package store
