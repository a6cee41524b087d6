// Package router takes each request to the holder of its range's lease.
package router

import (
	"context"

	"tallybrook.example/leasekeeper/api"
)

// Router is safe for concurrent use.
type Router struct{ cfg Config }

// New returns a router, which the caller must Close.
func New(cfg Config) *Router { return &Router{cfg} }

// Do runs req, and returns a response with a result, or an *Error. It does not
// change req. A write with no ID gets one.
func (r *Router) Do(ctx context.Context, req *api.Request) (*api.Response, error) {
	return nil, &Error{Code: api.Code_CODE_UNAVAILABLE, Message: "routing is not built yet"}
}

// Start is Do without waiting. done is called once, and must not block.
func (r *Router) Start(ctx context.Context, req *api.Request, done func(*api.Response, error)) {
	done(r.Do(ctx, req))
}

// Learn caches a page of the directory.
func (r *Router) Learn(page *api.LocateResponse) {}

// Close fails the requests in flight, and ends every stream.
func (r *Router) Close() {}
