package backuplog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

func check(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rangeModel is a range's keys, and the records of its parts by ID.
type rangeModel struct {
	kvs   map[string]*api.KeyValue
	parts map[txn.ID][]byte
}

func (m rangeModel) read(visit Visitor) (err error) {
	for _, record := range m.parts {
		err = errors.Join(err, visit(&api.KeyValue{Value: record}))
	}
	for _, key := range slices.Sorted(maps.Keys(m.kvs)) {
		err = errors.Join(err, visit(m.kvs[key]))
	}
	return err
}

// change makes a random one, and returns it as the feed would.
func (m rangeModel) change(t *rapid.T, at int64) *api.Change {
	anyKey := rapid.StringMatching("[a-c]{1,2}")
	c, key := &api.Change{Timestamp: at}, anyKey.Draw(t, "key")
	id := txn.ID{5: 1, 8: rapid.ByteMax(2).Draw(t, "id")}
	switch rapid.SampledFrom([]string{"put", "put", "delete", "span", "save", "drop"}).Draw(t, "kind") {
	case "put":
		m.kvs[key] = &api.KeyValue{Key: []byte(key), Value: []byte(rapid.StringN(0, 2, 8).Draw(t, "value")), Version: 1 + at%3, CreateRevision: 1 + at/2, ModRevision: at}
		c.Puts = append(c.Puts, m.kvs[key])
	case "delete":
		delete(m.kvs, key)
		c.Deletes = append(c.Deletes, []byte(key))
	case "span":
		span := keys.Span{Start: []byte(key), End: keys.Next([]byte(max(key, anyKey.Draw(t, "last"))))}
		maps.DeleteFunc(m.kvs, func(key string, _ *api.KeyValue) bool { return span.Contains([]byte(key)) })
		c.DeletedSpans = append(c.DeletedSpans, &api.KeySpan{Start: span.Start, End: span.End})
	case "save":
		record := txn.Record{Age: txn.Age{ID: id}, Standing: txn.Committed, Group: []byte("b"), Groups: [][]byte{[]byte("b"), []byte("z")}, Digest: uint64(at)}
		m.parts[id] = record.Encode()
		c.Parts = append(c.Parts, &api.PartChange{Group: record.Group, Id: id[:], Record: m.parts[id]})
	case "drop":
		delete(m.parts, id)
		c.Parts = append(c.Parts, &api.PartChange{Group: []byte("b"), Id: id[:]})
	}
	return c
}

// listing has the keys in the order in which they were shown. Parts may come in any order.
func listing(t *rapid.T, read func(Visitor) error) string {
	var kvs, parts []string
	check(t, read(func(kv *api.KeyValue) error {
		if line := fmt.Sprintf("%q=%q %d %d %d", kv.Key, kv.Value, kv.Version, kv.CreateRevision, kv.ModRevision); len(kv.Key) > 0 {
			kvs = append(kvs, line)
		} else {
			parts = append(parts, line)
		}
		return nil
	}))
	slices.Sort(parts)
	return strings.Join(append(kvs, parts...), "\n")
}

func TestACopyAndItsLaterChangesInAnyOrderGiveTheRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		live, at := rangeModel{map[string]*api.KeyValue{}, map[txn.ID][]byte{}}, int64(0)
		run := func() (records []Record) {
			for range rapid.IntRange(0, 30).Draw(t, "changes") {
				at++
				records = AppendRecords(records, live.change(t, at))
			}
			return records
		}
		run()
		copied := rangeModel{maps.Clone(live.kvs), maps.Clone(live.parts)}
		records := run()
		repeated := records[:rapid.IntRange(0, len(records)).Draw(t, "repeats")]

		o, err := openOverlay(vfs.NewMem(), "sorted", 3, 256<<10)
		check(t, err)
		adder := o.NewAdder()
		for _, r := range rapid.Permutation(slices.Concat(records, repeated)).Draw(t, "order") {
			check(t, adder.Add(1, r))
		}
		for _, neighbour := range []int{0, 2} {
			check(t, adder.Add(neighbour, Record{DeletedSpan, []byte("a"), 1000, []byte("z")}))
		}
		check(t, adder.Flush())
		got := listing(t, func(visit Visitor) error { return o.Apply(1, copied.read, visit) })
		if want := listing(t, live.read); got != want {
			t.Errorf("got\n%s\nwant\n%s", got, want)
		}
		check(t, o.Close())
	})
}

func TestAFullTemporaryDiskIsAnErrorAndNotAHang(t *testing.T) {
	var full atomic.Bool
	defer full.Store(false)
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	o, err := openOverlay(disk, "sorted", 1, 256<<10)
	check(t, err)
	full.Store(true)
	for adder := o.NewAdder(); err == nil; {
		err = adder.Add(0, Record{Write, []byte("key"), 1, make([]byte, 1000)})
	}
	if !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "TMPDIR") {
		t.Errorf("got %v", err)
	}
}

var place = Place{Backup: "backup", Shard: 1, Number: 7}

// readBack stores a segment, and returns its keys in span.
func readBack(t *testing.T, dir string, segment []byte, span keys.Span) (found []string, err error) {
	folder, err := objects.At(dir, objects.Limits{Timeout: time.Minute})
	check(t, err)
	check(t, os.WriteFile(folder.Path(Name(place.Number)), segment, 0o600))
	h, err := ReadHeader(t.Context(), folder, place)
	if err != nil {
		return nil, err
	}
	err = h.Read(t.Context(), folder, span, func(r Record) error {
		found = append(found, string(r.Key))
		return nil
	})
	return found, err
}

func TestAReadOfSomeKeysNeedsOnlyTheirBlocks(t *testing.T) {
	// The keys are long enough that the header takes a second read.
	key := func(n int) string { return fmt.Sprintf("%03d%s", n, strings.Repeat("k", 4000)) }
	var records []Record
	var want []string
	for n := range 500 {
		records = append(records, Record{Write, []byte(key(n * 7 % 500)), 1, nil})
		want = append(want, key(n))
	}
	segment, err := Encode(Header{Place: place}, records)
	check(t, err)
	segment[len(segment)-1] ^= 1
	for first := 60; first < 70; first++ {
		got, err := readBack(t, t.TempDir(), segment, keys.Span{Start: []byte(key(first)), End: []byte(key(first + 200))})
		if err != nil || !slices.Equal(got, want[first:first+200]) {
			t.Errorf("from key %d it read %d keys: %v", first, len(got), err)
		}
	}
}

func TestADeletedSpanIsReadByWhoeverHasAnyOfItsKeys(t *testing.T) {
	key := func(n int) string { return fmt.Sprintf("%03d%s", n, strings.Repeat("k", 4000)) }
	records := []Record{{DeletedSpan, []byte("001"), 1, []byte("400")}}
	for n := range 500 {
		records = append(records, Record{Write, []byte(key(n)), 1, nil})
	}
	segment, err := Encode(Header{Place: place}, records)
	check(t, err)
	for writer, segment := range map[string][]byte{"this release": segment, "release 0.4": withoutReaches(segment)} {
		for first, want := range map[int][]string{399: {"001", key(399)}, 400: {key(400)}} {
			if got, err := readBack(t, t.TempDir(), segment, keys.Prefix(fmt.Append(nil, first))); err != nil || !slices.Equal(got, want) {
				t.Errorf("in a segment of %s, from key %d it read %d keys: %v", writer, first, len(got), err)
			}
		}
	}
}

// withoutReaches returns the segment with those fields of its header under names that no reader knows.
func withoutReaches(segment []byte) []byte {
	old := bytes.Clone(segment)
	header := old[prefixBytes:][:binary.BigEndian.Uint32(old[len(magic):])]
	copy(header, bytes.ReplaceAll(header, []byte(`"reach`), []byte(`"other`)))
	binary.BigEndian.PutUint32(old[len(magic)+4:], crc32.Checksum(header, castagnoli))
	return old
}

func TestNoDamageToASegmentGoesUnnoticed(t *testing.T) {
	records := []Record{{Write, []byte("a"), 1, []byte("\x01\x01\x00value")}, {DeletedSpan, []byte("b"), 2, []byte("c")}}
	whole, err := Encode(Header{Place: place}, records)
	check(t, err)
	foreign, err := Encode(Header{Place: Place{"another", place.Shard, place.Number}}, records)
	check(t, err)
	damaged, dir := [][]byte{foreign}, t.TempDir()
	for i := range whole {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 1
		damaged = append(damaged, whole[:i], flipped)
	}
	for _, segment := range damaged {
		if _, err := readBack(t, dir, segment, keys.Span{}); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), Name(place.Number)) {
			t.Fatalf("%q gave %v", segment, err)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	record := Record{Write, []byte("a"), 1, []byte("\x01\x01\x00value")}
	segment, _ := Encode(Header{Place: place}, []Record{record})
	f.Add(segment)
	f.Add(record.appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		again := func(r Record) error {
			_ = decodePut(new(api.KeyValue), r.Key, r.Data)
			check(t, eachRecord(r.appendTo(nil), func(second Record) error {
				if fmt.Sprint(second) != fmt.Sprint(r) {
					t.Errorf("%v came back as %v", r, second)
				}
				return nil
			}))
			return nil
		}
		_ = eachRecord(data, again)
		if h, err := decodeHeader(func(length int64) ([]byte, error) { return data[:min(length, int64(len(data)))], nil }); err == nil {
			_ = readBlocks(bytes.NewReader(data[h.blocksAt:]), h.Blocks, again)
		}
	})
}

func TestFinishedChangesTakeNoMemory(t *testing.T) {
	const changes = 50_000
	o, err := openOverlay(vfs.NewMem(), t.TempDir(), 1, 64<<20)
	check(t, err)
	defer o.Close()
	adder := o.NewAdder()
	for i := range changes {
		name, at := fmt.Appendf(nil, "a{1}/%019d", i), clock.Timestamp(i+1)
		check(t, adder.Add(0, Record{Part, []byte("a{1}"), at, name}))
		check(t, adder.Add(0, Record{DeletedSpan, []byte("a{1}/"), at, name}))
	}
	check(t, adder.Flush())
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapObjects)
	}
	before := live()
	check(t, o.Apply(0, func(visit Visitor) error {
		err := visit(&api.KeyValue{Key: []byte("a{1}/"), Version: 1})
		if grown := live() - before; grown > changes/10 {
			t.Errorf("it keeps %d objects", grown)
		}
		return err
	}, func(kv *api.KeyValue) error { return fmt.Errorf("it restores %v", kv) }))
}
