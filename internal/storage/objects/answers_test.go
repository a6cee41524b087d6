package objects_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/internal/storage/objects"
	"tallybrook.example/leasekeeper/internal/testkit/s3test"
)

// makeEveryCall sends each kind of request that a bucket's store has.
func makeEveryCall(t *testing.T, s objects.Store, large []byte) {
	check(t, s.Put(t.Context(), "small", []byte("first")))
	w := must(create(t, s, "large", large))(t)
	if got := names(t, s); got != "large small" {
		t.Errorf("the store has %q", got)
	}
	if got := must(objects.Get(t.Context(), s, "small"))(t); string(got) != "first" {
		t.Errorf("the small object has %q", got)
	}
	r := must(s.Open(t.Context(), "large", 8<<20-5, 10))(t)
	defer r.Close()
	if got := must(io.ReadAll(r))(t); !bytes.Equal(got, large[8<<20-5:][:10]) {
		t.Errorf("the large object has %q where its parts meet", got)
	}
	check(t, w.Abort())
	if got := names(t, s); got != "small" {
		t.Errorf("after a removal, the store has %q", got)
	}
}

func misbehaveOnceAtEachCallInTurn(t *testing.T, server *s3test.Server) {
	large := make([]byte, 8<<20+5)
	must(rand.Read(large))(t)
	for name, fault := range map[string]s3test.Fault{
		"an error with status 200": s3test.Refuse(http.StatusOK, "InternalError"),
		"a page from a proxy": func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			_, _ = io.Copy(io.Discard, r.Body)
			if r.Method == http.MethodGet && r.URL.RawQuery == "" {
				w.WriteHeader(http.StatusNotFound)
			}
			fmt.Fprint(w, "<html><body>Back soon</body></html>")
		},
		"the range is ignored": func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if r.Header.Get("Range") == "" {
				s3test.LoseAnswer(w, r, server)
			}
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
			_, _ = w.Write(large)
		},
	} {
		for turn, struck := int64(1), true; struck; turn++ {
			var calls atomic.Int64
			server.Inject(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
				if calls.Add(1) == turn {
					fault(w, r, server)
				} else {
					server.ServeHTTP(w, r)
				}
			})
			t.Run(fmt.Sprint(name, " at call ", turn), func(t *testing.T) {
				makeEveryCall(t, must(objects.At(s3test.URL+"/"+t.Name(), patient))(t), large)
			})
			struck = calls.Load() > turn
		}
	}
}
