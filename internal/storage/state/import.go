package state

import (
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// importKeys stores the first of kvs, as far as they are in the range. Storing them
// twice changes nothing but the estimate of its size, so the request's ID is not kept.
func (e *Evaluator) importKeys(r *reader, kvs []*api.KeyValue, out *Evaluation) {
	if kvs, out.Response.Error = importable(kvs, e.desc, e.importing, e.revision); out.Response.Error != nil {
		return
	}
	for _, kv := range kvs {
		r.addWrite(e.desc.Space, kv.Key, importedRecord(kv))
		out.Command.Growth += int64(len(kv.Key) + len(kv.Value))
	}
	out.Response.Result = &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{Number: int64(len(kvs))}}}
}

// importable returns those of kvs that belong to a range at the given revision, or why it takes none.
func importable(kvs []*api.KeyValue, desc *ranges.Descriptor, importing bool, revision int64) ([]*api.KeyValue, *api.Error) {
	var why string
	switch {
	case !importing:
		why = "unless it was made by a restore and has not been written since"
	case slices.ContainsFunc(kvs, func(kv *api.KeyValue) bool { return kv.ModRevision > revision }):
		why = "of a revision above its own, since the next write would take that back"
	default:
		if i := slices.IndexFunc(kvs, func(kv *api.KeyValue) bool { return !desc.Span.Contains(kv.Key) }); i >= 0 {
			kvs = kvs[:i]
		}
		return kvs, nil
	}
	return nil, &api.Error{Code: api.Code_CODE_INVALID, Message: fmt.Sprintf("range %d takes no import %s", desc.ID, why)}
}

func importedRecord(kv *api.KeyValue) batch.Record {
	return batch.Record{Value: kv.Value, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version, Writer: kv.Writer}
}
