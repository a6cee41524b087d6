package objects_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/storage/objects"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/s3test"
)

var patient = objects.Limits{Timeout: 20 * time.Second, MaxWait: time.Minute}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return value
	}
}

func names(t *testing.T, s objects.Store) string {
	var all []string
	for _, e := range must(s.List(t.Context()))(t) {
		if e.Folder {
			e.Name += "/"
		}
		all = append(all, e.Name)
	}
	return strings.Join(all, " ")
}

func create(t *testing.T, s objects.Store, name string, data []byte) (objects.Writer, error) {
	w, err := s.Create(t.Context(), name)
	if err != nil {
		return nil, err
	}
	must(w.Write(data))(t)
	return w, w.Commit()
}

// keepsItsPromises tries all that the interface says, on an empty store.
func keepsItsPromises(t *testing.T, s objects.Store) {
	ctx, large := t.Context(), make([]byte, 9<<20)
	must(rand.Read(large))(t)
	if got := names(t, s); got != "" {
		t.Errorf("a new store has %s", got)
	}
	check(t, s.Put(ctx, "small", []byte("first")))
	check(t, s.Folder("a b+c%é").Put(ctx, "empty", nil))
	must(create(t, s, "large", large))(t)

	if err := s.Put(ctx, "small", []byte("second")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second put gave %v", err)
	}
	rival, err := create(t, s, "small", large)
	if !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second writer got %v", err)
	}
	if rival != nil {
		check(t, rival.Abort())
	}
	for name, want := range map[string][]byte{"small": []byte("first"), "large": large, "a b+c%é/empty": nil} {
		if got := must(objects.Get(ctx, s, name))(t); !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes that are not the %d written", name, len(got), len(want))
		}
	}
	size := int64(len(large))
	for _, span := range [][2]int64{{0, 1}, {5, 0}, {1 << 20, 3 << 20}, {size - 7, 100}, {size, 1}, {size + 9, 1}} {
		r := must(s.Open(ctx, "large", span[0], span[1]))(t)
		if got := must(io.ReadAll(r))(t); !bytes.Equal(got, large[min(span[0], size):min(span[0]+span[1], size)]) {
			t.Errorf("reading %d bytes at %d gave %d wrong ones", span[1], span[0], len(got))
		}
		check(t, r.Close())
	}
	if _, err := objects.Get(ctx, s, "absent"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing object gave %v", err)
	}

	w := must(s.Create(ctx, "truncated"))(t)
	must(w.Write(large))(t)
	left := must(w.Truncate(3))(t)
	must(w.Write([]byte("after")))(t)
	check(t, w.Commit())
	if got := must(objects.Get(ctx, s, "truncated"))(t); left < 3 || !bytes.Equal(got, append(large[:left:left], "after"...)) {
		t.Errorf("after truncating to %d bytes and adding 5, there are %d", left, len(got))
	}
	check(t, w.Abort())
	check(t, s.Remove(ctx, "large"))
	check(t, s.Remove(ctx, "large"))
	if got, want := names(t, s), "a b+c%é/ small"; got != want {
		t.Errorf("the store has %q, want %q", got, want)
	}
}

func TestADirectory(t *testing.T) {
	keepsItsPromises(t, must(objects.At(filepath.Join(t.TempDir(), "new"), patient))(t))
}

func TestABucket(t *testing.T) {
	server := s3test.Start(t)
	run := func(name string, fault s3test.Fault, limits objects.Limits, test func(*testing.T, objects.Store)) {
		t.Run(name, func(t *testing.T) {
			server.Inject(fault)
			defer server.Inject(nil)
			test(t, must(objects.At(s3test.URL+"/"+t.Name()+"/", limits))(t))
		})
	}
	run("sound", nil, patient, func(t *testing.T, s objects.Store) {
		keepsItsPromises(t, s)
		w := must(s.Create(t.Context(), "abandoned"))(t)
		must(w.Write(make([]byte, 9<<20)))(t)
		before := server.OpenUploads(t)
		check(t, w.Abort())
		if after := server.OpenUploads(t); before != 1 || after != 0 {
			t.Errorf("%d uploads were open before the abort, and %d after", before, after)
		}
	})
	t.Run("misbehaving once", func(t *testing.T) { misbehaveOnceAtEachCallInTurn(t, server) })
	hasty := objects.Limits{Timeout: 150 * time.Millisecond, MaxWait: time.Minute}
	run("busy", s3test.EveryOther(s3test.Refuse(http.StatusServiceUnavailable, "SlowDown")), patient, keepsItsPromises)
	run("losing answers", s3test.EveryOther(s3test.LoseAnswer), patient, keepsItsPromises)
	run("breaking answers", s3test.EveryOther(s3test.BreakHalfway), patient, keepsItsPromises)
	run("stalling answers", s3test.EveryOther(s3test.StallHalfway), hasty, keepsItsPromises)
	run("ignoring requests", s3test.EveryOther(s3test.Hang), hasty, keepsItsPromises)

	slow := func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		time.Sleep(3 * hasty.Timeout)
		server.ServeHTTP(w, r)
	}
	run("always slower than the timeout", slow, hasty, func(t *testing.T, s objects.Store) { check(t, s.Put(t.Context(), "a", []byte("a"))) })
	run("dead", s3test.Hang, objects.Limits{Timeout: 50 * time.Millisecond, MaxWait: 200 * time.Millisecond}, func(t *testing.T, s objects.Store) {
		_, listing := s.List(t.Context())
		_, reading := objects.Get(t.Context(), s, "a")
		for _, err := range []error{listing, reading, s.Put(t.Context(), "a", nil)} {
			if !errors.Is(err, objects.ErrHung) {
				t.Errorf("got %v", err)
			}
		}
	})

	var laterPages atomic.Int64
	flaky := s3test.EveryOther(s3test.Refuse(http.StatusInternalServerError, "InternalError"))
	paging := func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.URL.Query().Get("continuation-token") == "" {
			server.ServeHTTP(w, r)
			return
		}
		laterPages.Add(1)
		flaky(w, r, server)
	}
	run("paging", paging, patient, func(t *testing.T, s objects.Store) {
		var puts errgroup.Group
		puts.SetLimit(16)
		want := make([]string, 2100)
		for i := range want {
			want[i] = fmt.Sprintf("%04d", i)
			puts.Go(func() error { return s.Put(t.Context(), want[i], nil) })
		}
		check(t, puts.Wait())
		if got := names(t, s); got != strings.Join(want, " ") || laterPages.Load() != 4 {
			t.Errorf("%d requests for later pages gave %d names", laterPages.Load(), len(strings.Fields(got)))
		}
	})

	for name, c := range map[string]struct{ variable, value, location, want string }{
		"a wrong secret":   {"AWS_SECRET_ACCESS_KEY", "wrong", s3test.URL, "403 SignatureDoesNotMatch"},
		"an unknown key":   {"AWS_ACCESS_KEY_ID", "wrong", s3test.URL, "403 InvalidAccessKeyId"},
		"a missing bucket": {"AWS_REGION", "", "s3://absent/day", "404 NoSuchBucket"},
		"no region":        {"AWS_REGION", "", s3test.URL, "<nil>"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(c.variable, c.value)
			// A refusal that was tried again would hold the test up for an hour.
			_, err := must(objects.At(c.location, objects.Limits{Timeout: time.Minute, MaxWait: time.Hour}))(t).List(t.Context())
			if !strings.Contains(fmt.Sprint(err), c.want) {
				t.Errorf("got %v, want %s", err, c.want)
			}
		})
	}
	t.Run("a profile", func(t *testing.T) {
		profile := fmt.Sprintf("[books]\naws_access_key_id = %s\naws_secret_access_key = %s\n", os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"))
		check(t, os.WriteFile(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), []byte(profile), 0o600))
		t.Setenv("AWS_ACCESS_KEY_ID", "")
		t.Setenv("AWS_PROFILE", "books")
		must(must(objects.At(s3test.URL, patient))(t).List(t.Context()))(t)
	})
}

func TestBadSettingsAreRefusedBeforeAnyRequest(t *testing.T) {
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s was requested", r.URL) }))
	defer endpoint.Close()
	for name, c := range map[string]struct{ variable, value, location, want string }{
		"no credentials":          {"AWS_SECRET_ACCESS_KEY", "", s3test.URL, "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"},
		"an endpoint's scheme":    {"AWS_ENDPOINT_URL", endpoint.Listener.Addr().String(), s3test.URL, "AWS_ENDPOINT_URL must"},
		"an endpoint with a path": {"AWS_ENDPOINT_URL_S3", endpoint.URL + "/backups", s3test.URL, "AWS_ENDPOINT_URL must"},
		"no bucket":               {location: "s3://", want: "s3://BUCKET/PATH"},
		"a password":              {location: "s3://key:hunter2@backups/day", want: "s3://BUCKET/PATH"},
		"a server":                {location: "s3://localhost:9000/backups", want: "s3://BUCKET/PATH"},
		"a parent":                {location: "s3://backups/a/../b", want: "s3://BUCKET/PATH"},
		"an empty variable":       {location: "s3://backups//day", want: "s3://BUCKET/PATH"},
		"no directory":            {location: "", want: "is empty"},
	} {
		t.Run(name, func(t *testing.T) {
			s3test.Isolate(t, endpoint.URL)
			if c.variable != "" {
				t.Setenv(c.variable, c.value)
			}
			if _, err := objects.At(c.location, patient); !strings.Contains(fmt.Sprint(err), c.want) || strings.Contains(err.Error(), "hunter2") {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}

func TestAWrongEndpointIsNotWaitedForLong(t *testing.T) {
	// The port stays reserved, and nothing listens on it.
	s3test.Isolate(t, fmt.Sprint("http://127.0.0.1:", must(lab.FreePort(t.Context(), 1))(t)))
	_, err := must(objects.At(s3test.URL, objects.Limits{Timeout: 200 * time.Millisecond, MaxWait: time.Hour}))(t).List(t.Context())
	if !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("got %v", err)
	}
}
