// Package console is the page that every node serves at /, and the JSON behind it.
//
// It only looks: nothing here reads the disk, needs a system range or causes an
// acquisition. It asks other nodes only while somebody is watching, and no answer
// grows with the number of ranges. Keys leave here as JSON strings, and the page
// is forbidden to turn a string into markup.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

//go:embed assets
var assets embed.FS

// policy has the browser itself refuse outside assets, and any use of innerHTML.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Mount adds the page to mux. It needs no cluster, and data is asked for the rest.
func Mount(mux *http.ServeMux, data http.Handler) {
	guarded := func(pattern string, serve http.HandlerFunc) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Cache-Control", "no-store")
			serve(w, r)
		})
	}
	guarded("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, assets, "assets/index.html") })
	guarded("GET /assets/", http.FileServerFS(assets).ServeHTTP)
	guarded("GET /console/", data.ServeHTTP)
}

// Data serves what is under /console/, for a node that belongs to a cluster.
type Data struct {
	http.ServeMux
	self  ranges.NodeID
	watch *watch
	// cluster does not wait for the nodes that watch finds silent.
	cluster *admin.Service
}

// New returns the node's Data. It works until ctx ends.
func New(ctx context.Context, self ranges.NodeID, cluster *admin.Service) *Data {
	d := &Data{self: self}
	d.watch = &watch{ctx: ctx, pulses: cluster.Pulses, survey: func(ctx context.Context) (*api.StatusResponse, error) {
		return d.cluster.Status(ctx, &api.StatusRequest{})
	}}
	d.cluster = cluster.Skipping(d.watch.silent)
	d.Handle("GET /console/live", answer(d.live))
	d.Handle("GET /console/ranges", answer(d.page))
	d.Handle("GET /console/range", answer(d.explain))
	return d
}

var httpStatus = map[codes.Code]int{codes.InvalidArgument: http.StatusBadRequest, codes.NotFound: http.StatusNotFound}

// answer serves a result as JSON, and an error as plain text.
func answer[T any](get func(*http.Request) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		result, err := get(r)
		if err != nil {
			code, known := httpStatus[status.Code(err)]
			if !known {
				code = http.StatusServiceUnavailable
			}
			http.Error(w, status.Convert(err).Message(), code)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(result) // It fails only if the caller has gone.
	}
}

func invalidf(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, format, args...)
}
