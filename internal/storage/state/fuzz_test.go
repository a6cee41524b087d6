package state

import (
	"bytes"
	"testing"

	"tallybrook.example/leasekeeper/api"
)

// framed gives a header and a body of records their checksums, which a fuzzer
// would never get right.
func framed(header, records []byte) []byte {
	w := newChunkWriter(bytes.Clone(header))
	w.body = append(w.body, records...)
	w.finish()
	return w.spooled.Bytes()
}

// addUnframed is the inverse of framed, for a seed.
func addUnframed(f *testing.F, stream []byte) {
	chunks := chunkReader{from: bytes.NewReader(stream)}
	header, err := chunks.next()
	must(f, err)
	header = bytes.Clone(header)
	records, err := chunks.next()
	must(f, err)
	f.Add(header, records)
}

func FuzzSnapshot(f *testing.F) {
	n := newNode(f)
	st := n.create(1, "b", "m")
	n.write(st, request(id(now, 1), put("c", "value")))
	addUnframed(f, n.snapshot(st))
	f.Fuzz(func(t *testing.T, header, records []byte) {
		if in, err := n.Receive(bytes.NewReader(framed(header, records))); err == nil {
			defer in.Discard()
			_ = in.Stage() // It may refuse, and must not panic.
		}
	})
}

// Whatever passes the check can be stored.
func FuzzContents(f *testing.F) {
	n := newNode(f)
	st := n.create(1, "b", "m")
	n.write(st, request(id(now, 1), put("c", "value")))
	addUnframed(f, n.snapshot(st))
	f.Fuzz(func(t *testing.T, header, records []byte) {
		contents := Contents(framed(header, records))
		if _, err := contents.Check(); err == nil {
			w := n.NewWriter()
			w.Absorb(contents)
			must(t, w.Commit())
		}
	})
}

func FuzzExport(f *testing.F) {
	n := newNode(f)
	st := n.create(1, "b", "m")
	n.write(st, request(id(now, 1), put("c", "value")))
	export := n.Export(st)
	var stream bytes.Buffer
	_, err := export.WriteTo(&stream)
	export.Close()
	must(f, err)
	addUnframed(f, stream.Bytes())
	f.Fuzz(func(t *testing.T, header, records []byte) {
		var shown int64
		x, err := ReadExport(bytes.NewReader(framed(header, records)), func(*api.KeyValue) error {
			shown++
			return nil
		})
		if err == nil && x.Keys != shown {
			t.Fatalf("it showed %d keys, and counted %d", shown, x.Keys)
		}
	})
}
