package batch

import "tallybrook.example/leasekeeper/api"

// framingBytes is the most that encoding adds to a returned key and value: three
// numbers of 10 bytes and three lengths of 4, with their tags. A writer takes 9 more, which
// only revisions of over 2^35 would leave no room for.
const framingBytes = 42

// results is the memory of one batch's result, and its budget.
type results struct {
	// size counts toward MaxResultBytes.
	size int

	batches slab[api.BatchResult]
	ops     slab[api.OpResult]
	opLists slab[*api.OpResult]
	kvs     slab[api.KeyValue]
	kvLists slab[*api.KeyValue]
	bytes   slab[byte]
}

// maxSharingBytes is the largest kept result that shares chunks with later ones.
// Whoever keeps one of them keeps its neighbours alive too.
const maxSharingBytes = 128 << 10

func (r *results) release(kept bool) {
	if kept && r.size > maxSharingBytes {
		*r = results{}
	}
	r.size = 0
	r.batches.release(kept)
	r.ops.release(kept)
	r.opLists.release(kept)
	r.kvs.release(kept)
	r.kvLists.release(kept)
	r.bytes.release(kept)
}

func (r *results) forOps(n int) []*api.OpResult {
	list, ops := r.opLists.take(n, chunkValues), r.ops.take(n, chunkValues)
	for i := range list {
		list[i] = &ops[i]
	}
	return list
}

// spend counts a key and value of the given size, unless that would pass MaxResultBytes.
func (r *results) spend(size int) bool {
	if r.size+size+framingBytes > MaxResultBytes {
		return false
	}
	r.size += size + framingBytes
	return true
}

// addUnknown is add, except that a record which the caller has already is only named.
func (r *results) addUnknown(out *api.OpResult, key []byte, rec Record, k known) bool {
	position, found := k.find(key, rec)
	if !found {
		return r.add(out, key, rec)
	}
	if !r.spend(len(key) + len(rec.Value)) {
		return false
	}
	out.Known = append(out.Known, position)
	return true
}

// add copies a key and its record into out, unless that would pass MaxResultBytes.
func (r *results) add(out *api.OpResult, key []byte, rec Record) bool {
	size := len(key) + len(rec.Value)
	if !r.spend(size) {
		return false
	}
	buf := r.bytes.take(size, chunkBytes)
	n := copy(buf, key)
	copy(buf[n:], rec.Value)
	kv := &r.kvs.take(1, chunkValues)[0]
	kv.Key, kv.Value = buf[:n:n], buf[n:]
	kv.CreateRevision, kv.ModRevision, kv.Version, kv.Writer = rec.CreateRevision, rec.ModRevision, rec.Version, rec.Writer
	if out.Kvs == nil {
		out.Kvs = r.kvLists.take(1, chunkValues)[:0]
	}
	out.Kvs = append(out.Kvs, kv)
	return true
}

// resume copies a resume key. It may take the result past its budget, after which
// add fails, so the excess is that of one operation.
func (r *results) resume(key []byte) []byte {
	r.size += len(key)
	return clone(&r.bytes, key)
}
