package node

import (
	"cmp"
	"fmt"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

const (
	// minEngineBytes is the least cache, and the least write buffer. A smaller figure is
	// a size whose unit was left out, with which the node would start and then crawl.
	minEngineBytes = 1 << 20
	// maxMemTableBytes keeps a write buffer well within the 4 GiB that Pebble can address.
	maxMemTableBytes = 2 << 30
	// A default write buffer is between these sizes. One above the larger saves more compactions,
	// but a stop would have no time to flush it, and a restart has more log to apply again.
	smallMemTable, largeMemTable = 32 << 20, 512 << 20
)

// sizeCache gives the engine's cache three eighths of memory by default. On a machine of
// 8 GiB that holds the indexes and filters of 427 GB, which take about 2 GB. The write
// buffers take an eighth, and borrow as much again from the cache while the disk is behind.
//
// If memory is known, and not a guess, sizes that cannot fit in it are refused.
func (c *Config) sizeCache(memory int64, known bool) error {
	switch {
	case c.CacheBytes != 0 && c.CacheBytes < minEngineBytes:
		return fmt.Errorf("--cache is %d bytes, and must be at least 1MiB: give a unit, as in 512MiB", c.CacheBytes)
	case c.MemTableBytes != 0 && c.MemTableBytes < minEngineBytes:
		return fmt.Errorf("--memtable is %d bytes, and must be at least 1MiB: give a unit, as in 32MiB", c.MemTableBytes)
	case c.MemTableBytes > maxMemTableBytes:
		return fmt.Errorf("--memtable is %d MiB, and must be at most %d MiB", c.MemTableBytes>>20, maxMemTableBytes>>20)
	}
	c.CacheBytes = cmp.Or(c.CacheBytes, memory/8*3)
	if need := c.CacheBytes + 2*cmp.Or(c.MemTableBytes, c.usualMemTable()); known && need > memory {
		return fmt.Errorf("the cache and two write buffers would take %d MiB, and the process may use %d MiB: lower --cache or --memtable", need>>20, memory>>20)
	}
	return nil
}

func (c *Config) usualMemTable() int64 {
	return min(max(c.CacheBytes/6, smallMemTable), largeMemTable)
}

// memTableBytes returns the size of a write buffer for a disk of the given size. By default
// the disk's reserve has room for the flushes of several, and for the log that they cover.
func (c *Config) memTableBytes(total uint64) int64 {
	return cmp.Or(c.MemTableBytes, min(c.usualMemTable(), max(int64(disk.Reserve(total)/8), smallMemTable)))
}
