package backuplog

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// BenchmarkALogOfPosts saves, sorts and reads back 2 GB, in which each post writes a head and an entry.
func BenchmarkALogOfPosts(b *testing.B) {
	const segments, postsEach, copies = 64, 100_000, 100
	folder, err := objects.At(b.TempDir(), objects.Limits{Timeout: time.Minute})
	check(b, err)
	random, size, saving := rand.NewChaCha8([32]byte{}), 0, time.Duration(0)
	for number := range int64(segments) {
		var records []Record
		for at := number*postsEach + 1; at <= (number+1)*postsEach; at++ {
			value, group := make([]byte, 256), fmt.Sprintf("east/{%06d}", random.Uint64()%1e6)
			_, _ = random.Read(value[:128])
			change := &api.Change{Timestamp: at, Puts: []*api.KeyValue{
				{Key: []byte(group), Value: value[:40], Version: at, CreateRevision: 1, ModRevision: at},
				{Key: fmt.Appendf(nil, "%s/e/%012d", group, at), Value: value[40:], Version: 1, CreateRevision: at, ModRevision: at},
			}}
			records, size = AppendRecords(records, change), size+change.SizeVT()
		}
		began := time.Now()
		segment, err := Encode(Header{Place: Place{Number: number}}, records)
		saving += time.Since(began)
		check(b, err)
		check(b, folder.Put(b.Context(), Name(number), segment))
	}
	each := func(unit string, count int, work func(int) error) {
		var all errgroup.Group
		all.SetLimit(runtime.GOMAXPROCS(0))
		began := time.Now()
		for i := range count {
			all.Go(func() error { return work(i) })
		}
		check(b, all.Wait())
		b.ReportMetric(float64(size)/1e6/time.Since(began).Seconds(), unit)
	}
	for b.Loop() {
		o, err := NewOverlay(copies)
		check(b, err)
		each("sorted-MB/s", segments, func(number int) error {
			h, err := ReadHeader(b.Context(), folder, Place{Number: int64(number)})
			if err != nil {
				return err
			}
			adder := o.NewAdder()
			// The first two digits of a merchant's number choose its range.
			if err := h.Read(b.Context(), folder, keys.Span{}, func(r Record) error { return adder.Add(int(10*(r.Key[6]-'0')+r.Key[7]-'0'), r) }); err != nil {
				return err
			}
			return adder.Flush()
		})
		each("merged-MB/s", copies, func(number int) error {
			return o.Apply(number, func(Visitor) error { return nil }, func(*api.KeyValue) error { return nil })
		})
		check(b, o.Close())
	}
	b.ReportMetric(float64(size)/1e6/saving.Seconds(), "encoded-MB/s")
}
