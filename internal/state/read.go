package state

import (
	"fmt"
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/batch"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/replica"
)

// reader is the memory that one Read needs and does not return.
type reader struct {
	view      view
	evaluator batch.Evaluator
}

var readers = sync.Pool{New: func() any { return new(reader) }}

// Read runs a request that does not write, at one instant and within desc's span.
// The error is for disk failures only.
func (e *Engine) Read(req *api.Request, desc *ranges.Descriptor) (*api.Response, error) {
	shape, refusal := shapeFor(req, desc)
	if refusal != nil {
		return &api.Response{Error: refusal}, nil
	}
	if shape.Writes {
		panic(fmt.Sprintf("range %d: a write to %q bypassed the log", desc.ID, shape.Key))
	}
	r := readers.Get().(*reader)
	defer readers.Put(r)
	resp := new(api.Response)
	var err error
	b := req.Batch
	done := len(b.Conditions) == 0 && len(b.ThenOps) == 1 && b.ThenOps[0].GetGet() != nil
	if done {
		// One lookup is one instant by itself.
		r.view.cursor, r.view.latest, r.view.rows = cursor{}, e.db, &e.rows
		err = r.read(req, desc, resp)
		done = err != nil || !req.WantRevision || unchanged(resp)
	}
	if !done {
		resp.Reset()
		err = withCursor(e.db, func(c *cursor) error {
			r.view.cursor, r.view.latest, r.view.rows = *c, nil, nil
			return r.read(req, desc, resp)
		})
	}
	if err != nil {
		return nil, fmt.Errorf("reading range %d: %w", desc.ID, err)
	}
	return resp, nil
}

// unchanged reports whether a key, looked up after the revision was, is as it was at
// that revision. One that is missing may have been deleted since.
func unchanged(resp *api.Response) bool {
	if resp.Result == nil {
		return false
	}
	found := resp.Result.Results[0].Kvs
	return len(found) == 1 && found[0].ModRevision <= resp.Revision
}

func (r *reader) read(req *api.Request, desc *ranges.Descriptor, resp *api.Response) error {
	r.view.space = desc.Space
	if req.WantRevision {
		data, found, err := r.view.read(rangeKey(nil, desc.ID, progressSuffix))
		if err != nil {
			return err
		}
		if !found {
			resp.Error = &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: fmt.Sprintf("range %d is not stored on this node: retry", desc.ID)}
			return nil
		}
		var st replica.State
		if err := st.DecodeProgress(data); err != nil {
			return fmt.Errorf("%w: its progress: %w", ErrCorrupt, err)
		}
		resp.Revision = int64(st.Applied.Index)
	}
	defer r.evaluator.Keep()
	return r.evaluator.Run(req.Batch, &r.view, desc.Span, 0, resp)
}

// shapeFor returns req's shape, or why the range cannot run it.
func shapeFor(req *api.Request, desc *ranges.Descriptor) (batch.Shape, *api.Error) {
	shape, err := batch.Check(req)
	if err != nil {
		return shape, &api.Error{Code: api.Code_CODE_INVALID, Message: err.Error()}
	}
	if req.Space != desc.Space || !shape.In(desc.Span) {
		message := fmt.Sprintf("key %q is not in range %d %v: locate it again", shape.Key, desc.ID, desc.Span)
		return shape, &api.Error{Code: api.Code_CODE_WRONG_RANGE, Message: message, Range: desc.Proto()}
	}
	return shape, nil
}
