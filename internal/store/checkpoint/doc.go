// Package checkpoint decides when to flush the engine and how much of the Raft log to keep.
package checkpoint
