package state

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

var (
	fullPosts    = flag.Int("posts", 1_000_000, "the posts that fill BenchmarkFullStore's store, of about 750 bytes")
	fullMemTable = flag.Int64("memtable-kib", 4<<10, "its write buffer, from which its levels follow")
	fullCache    = flag.Int64("cache-kib", 12<<10, "its cache")
	fullJSON     = flag.Bool("json-entries", false, "give its entries data that compresses")
	fullSpare    = flag.Uint64("spare-kib", 11<<10, "its SpareBytes, from which its stripes follow. With 0 it has none")
)

// BenchmarkFullStore is a scale model of a full node's engine: many levels, a long history for
// each merchant, and far more data than cache. Run it with -benchtime 20000x.
func BenchmarkFullStore(b *testing.B) {
	const entriesEach, commitEvery = 250, 256
	n := open(b, Options{FS: vfs.Default, Dir: b.TempDir(), CacheBytes: *fullCache << 10, MemTableBytes: *fullMemTable << 10, SpareBytes: *fullSpare << 10})
	st, seqs, text := n.create(1, "", ""), make([]int, *fullPosts/entriesEach), []byte(noise(1<<20))
	if *fullJSON {
		text = []byte(orders(len(text)))
	}
	// follow stores what a follower does for a post.
	serial := 0
	follow := func(posts int) {
		for range posts {
			m := rand.IntN(len(seqs))
			serial, seqs[m] = serial+1, seqs[m]+1
			group, nonce := merchant(m), binary.BigEndian.AppendUint64(make([]byte, 8), rand.Uint64())
			n.w.Put(0, []byte(group+"/balance"), fmt.Append(nil, rand.Int32(), seqs[m], 1799238834000+serial, serial, 0, 0), 1)
			n.w.Put(0, fmt.Appendf(nil, "%s/e/%012d", group, seqs[m]), text[rand.IntN(len(text)-1024):][:128+rand.IntN(897)], 1)
			n.w.Put(0, fmt.Appendf(nil, "%s/id/%x", group, nonce[8:]), text[serial%len(text)/2:][:28], 1)
			// The IDs' time moves on by a bucket for each five write buffers, as at a full node's peak.
			at := int64(serial) << bucketBits / (5 * *fullMemTable)
			n.w.set(idKey(nil, 0, []byte(group), &api.RequestID{UnixMilli: at, Nonce: nonce[:batch.NonceBytes]}), text[serial%len(text)/2:][:50])
			if serial%commitEvery == 0 {
				must(b, n.w.Commit())
			}
		}
		must(b, n.w.Commit())
	}
	settled := func() (written uint64) {
		eventually(b, "compactions end", func() bool {
			m := n.db.Metrics()
			total := m.Total()
			written = total.TableBytesFlushed + total.TableBytesCompacted
			return m.Compact.NumInProgress == 0 && m.Flush.NumInProgress == 0
		})
		return written
	}
	// Pausing keeps a backlog from merging more flushes at once than a node would.
	paced := func(posts int) (written uint64) {
		for step := int(*fullMemTable / 2); posts > 0; posts -= step {
			follow(min(step, posts))
			written = settled()
		}
		return written
	}
	before := paced(*fullPosts * 3 / 4)
	began, posts := cpuTime(b), *fullPosts/4
	written := paced(posts) - before
	b.Logf("the last quarter took %v and wrote %d bytes a post, a post takes %d bytes of disk, and a read searches %d levels",
		(cpuTime(b)-began)/time.Duration(posts), written/uint64(posts), n.db.Metrics().Total().TablesSize/int64(*fullPosts), n.db.Metrics().ReadAmp())

	each := func(name string, do func(group string, i int)) {
		b.Run(name, func(b *testing.B) {
			measure(b, func() {
				for i := range b.N {
					// A node holds the leases of a fifth of what it stores.
					do(merchant(rand.IntN(len(seqs)/5)), i)
				}
			})
		})
	}
	read := func(op *api.Op) {
		if resp, err := n.Read(request(nil, op), st.Desc); err != nil || len(resp.Result.Results[0].Kvs) == 0 {
			b.Fatal(resp, err)
		}
	}
	each("balance", func(group string, _ int) { read(get(group + "/balance")) })
	each("list", func(group string, _ int) {
		read(scan(&api.Scan{Start: []byte(group + "/e/"), End: []byte(group + "/e0"), Reverse: true, MaxKeys: 10 + rand.Uint32N(91)}))
	})
	each("lookups", func(group string, i int) {
		req := request(nil, get(fmt.Sprintf("%s/id/%x", group, rand.Uint64())), get(group+"/balance"), put(fmt.Sprint(group, "/e/9", i), ""))
		shape, err := batch.Check(req)
		if err == nil {
			_, err = n.NewEvaluator(st).Evaluate(req, shape, 0)
		}
		must(b, err)
	})
}
