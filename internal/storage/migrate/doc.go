// Package migrate has the code that only the data of an earlier release needs.
//
// Migrations are numbered, and each goes one way: once it has run, the earlier release cannot
// read the result. None is ever deleted, since the data of every release must open.
//
//  1. A directory below cluster version 4 keeps its old files, and gets a new identity. Package datadir does that.
//  2. The log goes on in segments of version 2. ReadSegment reads the older ones until they are truncated away.
//  3. Log entries that carry a request are replayed as release 0.1 ran them, by state.Writer.Replay.
//  4. Values get checksums, by state.Writer.BackfillChecksums, and each replica is then compared with another.
//
// The last two stay in package state because they cannot run when a directory is opened. An old
// entry may not be committed yet, and only a peer can show that an old value has not changed.
package migrate
