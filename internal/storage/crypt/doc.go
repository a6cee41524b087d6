// Package crypt encrypts the files of a data directory, and reads the keys that operators give.
//
// An operator's key wraps the directory's data keys, which are in its key ring. Each file has a key of its
// own, derived from a data key and the salt in the file's header. Files without a header are read as they
// are, so a directory is encrypted, and its keys are rotated, while it is in use.
//
// The cipher hides content, and leaves the finding of damage to the checksums inside it. It does not stop
// someone who can write to the disk from changing the files.
package crypt
