// Package scrub looks for damage in data that nobody reads, so that it is found while the
// other copies are still good.
//
// Each node runs a Scrubber, which does two things without end: it verifies every block of
// the node's tables, and it compares the replicas of each range that the node holds. It only
// finds damage. The engine and the store repair what it finds. Run is the operator's command,
// which has the nodes do both at once.
//
// The scrub reads through the page cache, so it may find a bad block only once that has left the cache.
// A value's own checksum cannot show a change that came with a matching checksum, which only the
// comparison finds. journal/scrub.md lists what each kind of damage costs.
package scrub
