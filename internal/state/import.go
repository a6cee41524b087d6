package state

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/replica"
)

// importKeys stores the first of kvs, as far as they are in the range. Storing them
// twice changes nothing, so the request's ID is not kept.
func (w *Writer) importKeys(kvs []*api.KeyValue, at *replica.State, resp *api.Response) {
	refuse := func(why string) {
		resp.Error = &api.Error{Code: api.Code_CODE_INVALID, Message: fmt.Sprintf("range %d takes no import %s", at.Desc.ID, why)}
	}
	if !at.Importing {
		refuse("unless it was made by a restore and has not been written since")
		return
	}
	for _, kv := range kvs {
		if kv.ModRevision >= int64(at.Applied.Index) {
			refuse("of a revision above its own, since the next write would take that back")
			return
		}
	}
	stored := new(api.OpResult)
	for _, kv := range kvs {
		if !at.Desc.Span.Contains(kv.Key) {
			break
		}
		w.write(at.Desc.Space, kv.Key, batch.Record{Value: kv.Value, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version})
		stored.Number++
	}
	resp.Result = &api.BatchResult{Succeeded: true, Results: []*api.OpResult{stored}}
}
