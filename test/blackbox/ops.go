package main

import "tallybrook.example/leasekeeper/api"

func batch(ops ...*api.Op) *api.Batch { return &api.Batch{ThenOps: ops} }

func get(key string) *api.Op { return &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}} }

func put(key, value string) *api.Op {
	return &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key), Value: []byte(value)}}}
}

func add(key string, delta int64) *api.Op {
	return &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte(key), Delta: delta}}}
}

func scan(start, end string, reverse bool, most uint32) *api.Op {
	return &api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: []byte(start), End: []byte(end), Reverse: reverse, MaxKeys: most}}}
}

func deleteRange(start, end string) *api.Op {
	return &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte(start), End: []byte(end)}}}
}

func nest(b *api.Batch) *api.Op { return &api.Op{Op: &api.Op_Batch{Batch: b}} }

// after is past every key that the workloads store under a prefix.
func after(prefix string) string { return prefix + "~" }
