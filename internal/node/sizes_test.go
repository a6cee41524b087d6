package node

import (
	"strings"
	"testing"
)

func TestTheEngineIsSizedFromMemoryAndDisk(t *testing.T) {
	const MiB, GiB = 1 << 20, 1 << 30
	for name, test := range map[string]struct {
		given           Config
		memory          int64
		disk            uint64
		cache, memTable int64
		refusal         string
	}{
		"a full node":           {memory: 8 * GiB, disk: 1000 * GiB, cache: 3 * GiB, memTable: 512 * MiB},
		"a large machine":       {memory: 64 * GiB, disk: 1000 * GiB, cache: 24 * GiB, memTable: 512 * MiB},
		"a small container":     {memory: 512 * MiB, disk: 1000 * GiB, cache: 192 * MiB, memTable: 32 * MiB},
		"a disk of 40 GiB":      {memory: 8 * GiB, disk: 40 * GiB, cache: 3 * GiB, memTable: 256 * MiB},
		"a small disk":          {memory: 8 * GiB, disk: GiB, cache: 3 * GiB, memTable: 32 * MiB},
		"a given cache":         {given: Config{CacheBytes: 768 * MiB}, memory: 8 * GiB, disk: 1000 * GiB, cache: 768 * MiB, memTable: 128 * MiB},
		"the least of each":     {given: Config{CacheBytes: MiB, MemTableBytes: MiB}, memory: GiB, disk: GiB, cache: MiB, memTable: MiB},
		"a cache with no unit":  {given: Config{CacheBytes: 512}, memory: GiB, refusal: "--cache is 512 bytes"},
		"a buffer with no unit": {given: Config{MemTableBytes: 32}, memory: GiB, refusal: "--memtable is 32 bytes"},
		"too large a buffer":    {given: Config{MemTableBytes: 4 * GiB}, memory: 64 * GiB, refusal: "at most 2048 MiB"},
		"more than there is":    {given: Config{CacheBytes: GiB}, memory: GiB, refusal: "may use 1024 MiB"},
	} {
		c := test.given
		switch err := c.sizeCache(test.memory, true); {
		case err != nil && (test.refusal == "" || !strings.Contains(err.Error(), test.refusal)):
			t.Errorf("%s: %v", name, err)
		case err == nil && (c.CacheBytes != test.cache || c.memTableBytes(test.disk) != test.memTable):
			t.Errorf("%s: a cache of %d MiB, and buffers of %d MiB", name, c.CacheBytes>>20, c.memTableBytes(test.disk)>>20)
		}
	}
	if err := (&Config{CacheBytes: 16 * GiB}).sizeCache(4*GiB, false); err != nil {
		t.Errorf("a guess at the memory refused a size: %v", err)
	}
}
