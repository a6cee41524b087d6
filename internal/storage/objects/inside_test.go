package objects

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A pipe that nobody reads stands for a dead network mount.
func TestAWriteWaitsForASlowDiskAndNotForAHungOne(t *testing.T) {
	for _, c := range []struct {
		takes, maxWait time.Duration
		want           error
	}{
		{takes: 100 * time.Millisecond, maxWait: time.Minute},
		{takes: time.Minute, maxWait: 100 * time.Millisecond, want: ErrHung},
	} {
		disk, file, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		reading := time.AfterFunc(c.takes, func() { _, _ = io.Copy(io.Discard, disk) })
		w := fileWriter{ctx: t.Context(), dir: directory{limits: Limits{Timeout: 50 * time.Millisecond, MaxWait: c.maxWait}}, file: file}
		if _, err := w.Write(make([]byte, 4<<20)); !errors.Is(err, c.want) {
			t.Errorf("with a write of %v, got %v", c.takes, err)
		}
		reading.Stop()
		if err := errors.Join(disk.Close(), file.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheMetadataServiceIsAskedOnlyOnRequest(t *testing.T) {
	for _, c := range []struct {
		variable, value string
		want            bool
	}{
		{"AWS_EC2_METADATA_DISABLED", "", false},
		{"AWS_EC2_METADATA_DISABLED", "true", false},
		{"AWS_EC2_METADATA_DISABLED", "False", true},
		{"AWS_ROLE_ARN", "a role with no token", false},
		{"AWS_WEB_IDENTITY_TOKEN_FILE", "token", true},
	} {
		variables := map[string]string{c.variable: c.value}
		if got := roleIsOffered(func(name string) string { return variables[name] }); got != c.want {
			t.Errorf("with %v, got %v", variables, got)
		}
	}
}

func TestAnUploadsPartsHoldTheLargestObject(t *testing.T) {
	const maxParts, maxPartBytes, maxObjectBytes = 10_000, 5 << 30, 5 << 40
	total := 0
	for before := range maxParts {
		total += partBytes(before)
	}
	if last := partBytes(maxParts - 1); total < maxObjectBytes || last > maxPartBytes {
		t.Errorf("they hold %d bytes, and the last has %d", total, last)
	}
}

// A named pipe that nobody writes stands for a dead network mount.
func TestAReadDoesNotWaitForAHungDisk(t *testing.T) {
	d := directory{t.TempDir(), Limits{MaxWait: 50 * time.Millisecond}}
	if err := syscall.Mkfifo(d.Path("hung"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Get(t.Context(), d, "hung"); !errors.Is(err, ErrHung) {
		t.Errorf("got %v", err)
	}
}

// slowCompletion sends white space for a minute before its answer, as S3 may.
type slowCompletion struct{}

func (slowCompletion) RoundTrip(*http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		for range 60 {
			time.Sleep(time.Second)
			_, _ = io.WriteString(w, " ")
		}
		_, _ = io.WriteString(w, "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>")
		_ = w.Close()
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestWhiteSpaceIsNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAttempt(t.Context(), 2*time.Second)
		defer a.end()
		resp, err := checkedTransport{slowCompletion{}}.RoundTrip(httptest.NewRequestWithContext(a.ctx, http.MethodPost, "/large?uploadId=1", nil))
		if err != nil || a.ctx.Err() != nil {
			t.Fatalf("got %v, and the attempt has %v", err, a.ctx.Err())
		}
		_ = resp.Body.Close()
	})
}
