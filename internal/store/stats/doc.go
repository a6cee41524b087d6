// Package stats has the types in which a store describes itself: its status, its reports on
// ranges, its counters and its timings.
package stats
