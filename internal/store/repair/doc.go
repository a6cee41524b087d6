// Package repair looks after replicas' stored data. It compares checksums, finds damage, salvages
// what it can, and sends snapshots to the followers that need them.
package repair
