package retention

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/s3test"
	"tallybrook.example/leasekeeper/ledger"
)

// flipBit changes the body of each object that is read, but a marker.
func flipBit(w http.ResponseWriter, r *http.Request, server http.Handler) {
	answer := httptest.NewRecorder()
	server.ServeHTTP(answer, r)
	body := bytes.Clone(answer.Body.Bytes())
	if r.Method == http.MethodGet && len(body) > 0 && !strings.Contains(r.URL.Path, "marker") {
		body[len(body)/2] ^= 1
	}
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	_, _ = w.Write(body)
}

func TestEntriesLeaveThroughS3WhateverItDoes(t *testing.T) {
	server, w := s3test.Start(t), newWorld(t, 1)
	w.cold, w.books = s3test.URL+"/cold", w.nodes[0].books
	must(w.nodes[0].Call(t.Context(), &api.RetentionCall{Set: &api.RetentionPolicy{HotSeconds: 3600, Cold: w.cold}}))(t)
	var want []ledger.DatedEntry
	for i, fault := range []s3test.Fault{s3test.Refuse(http.StatusServiceUnavailable, "SlowDown"), s3test.LoseAnswer, s3test.BreakHalfway} {
		server.Inject(s3test.EveryOther(fault))
		want = w.fill(shop, 20, 10_000)
		w.advance(2 * time.Hour)
		if w.pass(); w.nodes[0].entries.Load() != int64(len(want)-1) {
			t.Fatalf("under fault %d, entries have stayed", i)
		}
		w.wantStatement(shop, want)
	}

	server.Inject(nil)
	want = w.fill(shop, 20, 10_000)
	w.advance(2 * time.Hour)
	server.Inject(flipBit)
	if w.nodes[0].Pass(t.Context()); w.nodes[0].entries.Load() != 59 {
		t.Error("entries have left though they were read back wrong")
	}
	for i, fault := range []s3test.Fault{flipBit, s3test.Refuse(http.StatusForbidden, "AccessDenied"), s3test.Hang} {
		server.Inject(fault)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		if _, err := w.books.Lookup(ctx, shop, want[0].ID); !errors.Is(err, ledger.ErrColdUnavailable) {
			t.Errorf("under fault %d, a lookup gets %v", i, err)
		}
		cancel()
	}
	server.Inject(nil)
	w.pass()
	w.wantStatement(shop, want)
}
