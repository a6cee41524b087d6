package node

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/memory"
	"tallybrook.example/leasekeeper/internal/cluster/allocator"
	"tallybrook.example/leasekeeper/internal/net/transport"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/storage/crypt"
	"tallybrook.example/leasekeeper/internal/store/changes"
)

// Config is all that a node is told. Dir, Addr and Region are required.
type Config struct {
	// Dir is the data directory. It is created if it is missing.
	Dir string
	// Addr is where gRPC listens, for clients and for other nodes.
	Addr string
	// Advertise is where others reach Addr. The default is Addr.
	Advertise string
	// HTTP is where leases, metrics and probes are served. Empty means nowhere.
	HTTP string
	// Region is fixed by the directory's first start.
	Region string
	// Zone may be empty, and may change from one start to the next.
	Zone string
	// Join lists other nodes' addresses. It may include this node's own.
	Join []string
	// Certs is a directory with ca.crt, node.crt and node.key, which put mutual TLS
	// on both ports. They are read again while the node runs. Empty means plain text.
	Certs string
	// Insecure allows addresses other than loopback without certificates.
	Insecure bool
	// Moved says that Dir has come from another address. The node forgets the addresses that it
	// has cached, and finds its cluster through Join.
	Moved bool
	// Migrate is the operator's word that every node of an earlier release has stopped. Only then
	// does the node open a directory that cannot be upgraded by rolling.
	Migrate bool
	// TrustDisk is the operator's word that Dir is never put back from a snapshot. The node then confirms itself
	// once a range has waited a minute for it. It is off because that range would serve old data from a disk that did go back.
	//
	// A directory that shows itself to be a copy still waits for its peers, and is confirmed only if Moved is set too.
	TrustDisk bool
	// Keys say where to find the key that encrypts Dir, and then any earlier ones that it may still be under.
	Keys []crypt.Source
	// MarkerDirs are the directories in tmpfs that may hold the reboot marker, the best first.
	// With none, every start counts as a reboot.
	MarkerDirs []string

	// CacheBytes and MemTableBytes size the state engine. Zero suits the memory that
	// the process may use.
	CacheBytes, MemTableBytes int64
	// SnapshotBytesPerSecond limits all the snapshots that the node sends. With zero
	// they go as fast as they can without delaying requests.
	SnapshotBytesPerSecond int
	// LogRetentionBytes is the log that the node keeps for peers that are away. Zero is 1 GiB.
	LogRetentionBytes int64
	// History bounds the changes that the node keeps for feeds.
	History changes.Retention

	// Failover, if set, is told that the node may be about to take part in replacing a busy peer. It must not block.
	Failover func()
	// Shortage, if it is not nil, is set again and again while the node is short of CPU.
	Shortage *atomic.Bool

	// Limits say when ranges split, and when a silent node counts as dead.
	Limits allocator.Limits
	// StopTime is how long Run waits for a clean stop. Zero is a few seconds. Past
	// it Run returns with work still going on, which is safe only before an exit.
	StopTime time.Duration

	// Log receives the node's log as text, from a goroutine of its own, so it may
	// block. The default is standard error.
	Log io.Writer
	// LogLevel is the least severe level that is logged.
	LogLevel slog.Level

	// FS carries every access to Dir. The default is the machine's.
	FS vfs.FS
	// Clock defaults to the machine's.
	Clock clock.Clock
	// WrapLink, if set, sees every byte that this node sends to another node.
	WrapLink transport.WrapLink
}

const minHistoryAge = 10 * time.Second

// settle fills in the defaults, and checks all that can be checked before the
// node touches a port or the disk.
func (c *Config) settle() error {
	if c.Log == nil {
		c.Log = os.Stderr
	}
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Clock == nil {
		c.Clock = clock.System{}
	}
	if c.Dir == "" || c.Addr == "" {
		return errors.New("a node needs --dir and --addr")
	}
	if c.SnapshotBytesPerSecond < 0 || c.CacheBytes < 0 || c.MemTableBytes < 0 {
		return errors.New("sizes and rates cannot be negative")
	}
	if c.History.Age != 0 && c.History.Age < minHistoryAge {
		return fmt.Errorf("--history is %v, and must be at least %v, since a feed's marks trail by several seconds", c.History.Age, minHistoryAge)
	}
	if err := c.sizeCache(memory.Limit()); err != nil {
		return err
	}
	if c.Certs != "" && c.Insecure {
		return errors.New("give --certs or --insecure, not both")
	}
	if err := c.Limits.Settle(); err != nil {
		return err
	}
	for _, addr := range c.Join {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("--join: %w", err)
		}
	}
	return errors.Join(placement.CheckRegion(c.Region), placement.CheckZone(c.Zone))
}
