// Package loop has what all parts of a store share: its configuration, the time of the present
// turn, the log, the queues that lead to the loop and the workers that keep it off the disk.
package loop
