// Package s3test gives a test a bucket on a real S3 server, SeaweedFS, which it starts on loopback.
// Requests pass through a proxy in the test, which can fail, delay or change them.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	// URL names the server's one bucket.
	URL    = "s3://" + bucket
	bucket = "backups"

	accessKey, secretKey, region = "test-access-key", "test-secret-key", "us-east-1"

	identities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + accessKey + `", "secretKey": "` + secretKey + `"}]}]}`
)

// Fault answers a request in the server's place. It may pass the request on to the server.
type Fault func(w http.ResponseWriter, r *http.Request, server http.Handler)

// Server runs until its test ends.
type Server struct {
	direct *minio.Core
	fault  atomic.Pointer[Fault]
}

// Isolate replaces AWS's variables for the rest of the test, so that neither it nor a program
// that it starts can use the developer's account, or reach anything but endpoint.
func Isolate(t *testing.T, endpoint string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	absent := filepath.Join(t.TempDir(), "absent")
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_REGION": region,
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": absent, "AWS_SHARED_CREDENTIALS_FILE": absent,
	} {
		t.Setenv(name, value)
	}
}

// Start starts a server, and points AWS's variables at it. It skips the test if SeaweedFS is not installed.
func Start(t *testing.T) *Server {
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("this test needs SeaweedFS's program, weed, on PATH")
	}
	addr, logPath := launch(t, program)
	s := new(Server)
	s.direct, err = minio.NewCore(addr, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	if err := s.awaitBucket(t.Context()); err != nil {
		logged, _ := os.ReadFile(logPath)
		t.Fatalf("SeaweedFS did not start: %v\n%s", err, logged)
	}

	// The proxy keeps the Host header, which the signature covers.
	server := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addr})
	server.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault := s.fault.Load(); fault != nil && *fault != nil {
			(*fault)(w, r, server)
		} else {
			server.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() {
		proxy.CloseClientConnections()
		proxy.Close()
	})
	Isolate(t, proxy.URL)
	return s
}

func launch(t *testing.T, program string) (addr, logPath string) {
	dir := t.TempDir()
	port, err := lab.FreePort(t.Context(), 3) // Three nodes have nine ports.
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, "identities.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	logged, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logged.Close()
	args := strings.Fields(`-logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none
		-master.volumeSizeLimitMB=1024 -volume.max=32 -volume.minFreeSpace=100MiB -filer.localSocket=filer.sock
		-s3 -s3.config=identities.json -s3.port.iceberg=0 -s3.localSocket=s3.sock`)
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
	}
	cmd := exec.CommandContext(t.Context(), program, args...)
	// It would take credentials and settings from the developer's variables and home.
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, logged, logged
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // The end of the test's context has killed it.
	return fmt.Sprintf("127.0.0.1:%d", port), logged.Name()
}

// awaitBucket returns once the bucket exists, and has taken a write.
func (s *Server) awaitBucket(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for probe := make([]byte, 1<<16); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		_ = s.direct.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}) // The write shows whether it exists.
		if _, err = s.direct.Client.PutObject(ctx, bucket, "probe", bytes.NewReader(probe), int64(len(probe)), minio.PutObjectOptions{}); err == nil {
			return s.direct.RemoveObject(ctx, bucket, "probe", minio.RemoveObjectOptions{})
		}
	}
	return err
}

// Inject sends every later request to fault. Nil ends the fault.
func (s *Server) Inject(fault Fault) { s.fault.Store(&fault) }

// OpenUploads counts the uploads in parts that were neither completed nor aborted.
func (s *Server) OpenUploads(t *testing.T) int {
	found, err := s.direct.ListMultipartUploads(t.Context(), bucket, "", "", "", "", 1000)
	if err != nil {
		t.Fatal(err)
	}
	return len(found.Uploads)
}
