package loop

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/cpu"
	"tallybrook.example/leasekeeper/internal/base/driver"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/storage/history"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

var (
	// ErrOldDisk means that the disk has lost something that the node
	// acknowledged. It must never again take part under its node ID.
	ErrOldDisk = errors.New("the data directory is older than what its peers have seen of it")
	// ErrStopped means that the store stopped before it could finish.
	ErrStopped = errors.New("the node is stopping")
)

// Network carries what the store sends. No method may block.
type Network interface {
	// Send takes the frame. Frames to one node may be lost, and nearly always arrive in order.
	// The receiver drops one that a frame of a later turn has overtaken.
	Send(to ranges.NodeID, frame []byte)
	// SendHeartbeat is Send on a connection of its own, in no order with those frames.
	SendHeartbeat(to ranges.NodeID, frame []byte)
	// SendSnapshot streams snap to the other node's ReceiveSnapshot, and reports
	// its verdict. It has finished with snap when it calls done.
	SendSnapshot(to ranges.NodeID, snap *state.Snapshot, done func(error))
}

// Config connects a store to its node.
type Config struct {
	Node ranges.NodeID
	// Process must be above that of every earlier start, and already on the disk.
	Process ranges.ProcessID
	// Incarnation may be that of the last start only if the disk cannot have gone back since.
	Incarnation proof.Incarnation

	FS     vfs.FS
	LogDir string
	// History takes the writes that apply. If it is nil, only the latest are kept, in memory.
	History *history.Log
	Engine  *state.Engine
	Clock   clock.Clock
	// Machine is the one whose clocks Clock reads. Zero means the one that the process runs on.
	Machine clock.Machine
	Network Network
	// Version says which features the store may propose or send. It can rise at any moment.
	Version *version.Gate
	// Packets, if set, reads the counts of the connection that Network.Send uses. It must not block.
	Packets func(to ranges.NodeID) health.Packets
	// CPU, if set, reads the process's use of it. Without it the node is taken to have room for any load.
	CPU func() cpu.Reading
	// Logger must not wait on the disk.
	Logger *slog.Logger
	// Driver is what Run turns the loop with, and is nil for one of the store's own.
	Driver *driver.Driver
	// Workers and Scheduler are nil for goroutines.
	Workers   Workers
	Scheduler admission.Scheduler
	// RequestMemory is the budget for requests and responses, or zero for the largest.
	RequestMemory int64
	// Audit has every decision that the keeper shares or skips checked by a review, and panics on a difference.
	// That costs more than sharing saves, so it is for tests. See journal/cohorts.md.
	Audit bool
	// Retention is zero for the defaults. Extended.Bytes and Age may be given alone.
	Retention Retention
	// Copied means that the directory may be an old copy, so the node takes no part
	// until every peer has shown it to be current.
	Copied bool
	// Excused, if set, names the peers that a copy does not wait for. It must not block.
	Excused func(ranges.NodeID) bool
	// Synced, if set, is told the log's position after each sync, by a worker, before anything in it is acknowledged.
	Synced func(ranges.LogPosition)
	// Failover, if set, is told that a peer which serves requests may be about to be replaced. It must not block.
	Failover func()
	// Shortage, if it is not nil, is set on each tick in which the node is short of CPU. Its owner clears it.
	Shortage *atomic.Bool
	// Failed, if set, is told why Run is about to end, which a failed disk can put off for ever.
	Failed func(error)
}

// Retention says how much of its log a node keeps.
type Retention struct {
	// Usual applies while every peer is keeping up. Extended applies otherwise, so
	// that a node that was away for minutes needs entries and not snapshots.
	Usual, Extended LogSize
	// Growth is how much the log grows between checkpoints, and so about how much a
	// restart has to apply again.
	Growth LogSize
	// Deferred is how many bytes of the writes that it has yet to apply as a follower are also kept in memory. Zero is 16 MiB.
	Deferred int
	// Age is how long an entry stays on the disk, unless Extended applies. Zero is as long as the history's default.
	Age     time.Duration
	Segment raftlog.Options
}

// LogSize is passed when either figure is. Entries cost memory, for their index.
type LogSize struct {
	Bytes   int64
	Entries int
}
