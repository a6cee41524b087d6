package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func freeAddrs(t *testing.T) (grpc, http string) {
	port, err := lab.FreePort(t.Context(), 1)
	must(t, err)
	return fmt.Sprintf("127.0.0.1:%d", port), fmt.Sprintf("127.0.0.1:%d", port+1)
}

// testNode is a node in this process.
type testNode struct {
	t    *testing.T
	cfg  Config
	stop func()

	mu  sync.Mutex
	log bytes.Buffer
}

func newNode(t *testing.T) *testNode {
	n := &testNode{t: t}
	n.cfg = Config{Dir: t.TempDir(), Region: "east", CacheBytes: 1 << 20, MemTableBytes: 1 << 20, StopTime: time.Minute, Log: n, MarkerDirs: []string{t.TempDir()}}
	n.cfg.Addr, n.cfg.HTTP = freeAddrs(t)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(n.logged())
		}
	})
	return n
}

func (n *testNode) Write(line []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.log.Write(line)
}

func (n *testNode) logged() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.log.String()
}

func (n *testNode) start() {
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	cfg := n.cfg
	running.Go(func() {
		if err := Run(ctx, cfg); err != nil {
			n.t.Error(err)
		}
	})
	n.stop = func() {
		cancel()
		running.Wait()
	}
	n.t.Cleanup(n.stop)
}

func (n *testNode) awaitLog(want string) {
	n.t.Helper()
	eventually(n.t, func() error { return mentions(n.logged(), want) })
}

func (n *testNode) awaitPage(path, want string) {
	n.t.Helper()
	eventually(n.t, func() error {
		resp, err := http.Get("http://" + n.cfg.HTTP + path)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		return mentions(resp.Status+"\n"+string(body), want)
	})
}

func mentions(text, want string) error {
	if !strings.Contains(text, want) {
		return fmt.Errorf("no %q in: %s", want, text)
	}
	return nil
}

func (n *testNode) conn() *grpc.ClientConn {
	conn, err := rpc.Dial(n.cfg.Addr, nil)
	must(n.t, err)
	n.t.Cleanup(func() { conn.Close() })
	return conn
}

func (n *testNode) do(space api.Space, op *api.Op) (*api.OpResult, error) {
	resp, err := api.NewKVClient(n.conn()).Do(n.t.Context(), &api.Request{Space: space, Batch: &api.Batch{ThenOps: []*api.Op{op}}})
	if err != nil {
		return nil, err
	}
	if resp.Error != nil {
		return nil, fmt.Errorf("%v", resp.Error)
	}
	return resp.Result.Results[0], nil
}

var getKey = &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: []byte("key")}}}

func (n *testNode) awaitValue() {
	n.t.Helper()
	var result *api.OpResult
	eventually(n.t, func() (err error) {
		result, err = n.do(api.Space_SPACE_USER, getKey)
		return err
	})
	if len(result.Kvs) != 1 || string(result.Kvs[0].Value) != "value" {
		n.t.Fatalf("read %v, want the value that was written", result)
	}
}

// newCluster returns five nodes that have stored one key.
func newCluster(t *testing.T) []*testNode {
	nodes := []*testNode{newNode(t), newNode(t), newNode(t), newNode(t), newNode(t)}
	startAll(nodes)
	nodes[1].awaitPage("/readyz", "init")
	resp, err := admin.SendInit(t.Context(), api.NewAdminClient(nodes[1].conn()), &api.InitRequest{Nodes: 5})
	if err != nil || resp.Existed || resp.Nodes != 5 {
		t.Fatalf("init gave %v, %v", resp, err)
	}
	eventually(t, func() error {
		_, err := nodes[0].do(api.Space_SPACE_USER, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte("key"), Value: []byte("value")}}})
		return err
	})
	for _, n := range nodes {
		n.awaitPage("/readyz", "200 OK")
	}
	return nodes
}

// startAll gives every node only the first one to join.
func startAll(nodes []*testNode) {
	for _, n := range nodes {
		n.cfg.Join = []string{nodes[0].cfg.Addr}
		n.start()
	}
}

func TestAClusterSurvivesAChangeOfEveryAddress(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	if _, err := nodes[0].do(api.Space_SPACE_SYSTEM, getKey); err == nil {
		t.Error("a client read the system space")
	}
	stopAll(nodes)
	for _, n := range nodes {
		n.cfg.Addr, _ = freeAddrs(t)
	}
	startAll(nodes)
	for _, n := range nodes {
		n.awaitValue()
		eventually(t, func() error {
			cache, _ := os.ReadFile(filepath.Join(nodes[2].cfg.Dir, "cache"))
			return mentions(string(cache), n.cfg.Addr)
		})
	}
}

func TestADirectoryComesBackAsWhatItIs(t *testing.T) {
	t.Parallel()
	remove := func(name string) func(*testNode) {
		return func(n *testNode) { must(n.t, os.RemoveAll(filepath.Join(n.cfg.Dir, name))) }
	}
	copyDir := func(n *testNode) string {
		dir := n.t.TempDir()
		must(n.t, os.CopyFS(dir, os.DirFS(n.cfg.Dir)))
		return dir
	}
	scribble := func(pattern string) func(*testNode) {
		return func(n *testNode) {
			paths, _ := filepath.Glob(filepath.Join(n.cfg.Dir, pattern))
			for _, path := range paths {
				data, err := os.ReadFile(path)
				must(n.t, err)
				// One bad write that nothing needs any more would be passed over.
				for at := 64; at < len(data); at += 256 {
					copy(data[at:], "not what was written")
				}
				must(n.t, os.WriteFile(path, data, 0o600))
			}
		}
	}
	const rebuilt = "msg=started node=6"
	// They mostly wait, so they all run at once, however few the cores.
	var stories sync.WaitGroup
	defer stories.Wait()
	for _, c := range []struct {
		name   string
		damage func(*testNode)
		want   string
	}{
		{"wiped", remove("."), rebuilt},
		{"without its log", remove("log"), rebuilt},
		{"with a damaged log", scribble("log/*"), rebuilt},
		{"with damaged tables", scribble("state/*.sst"), "damaged"},
		{"with a damaged manifest", scribble("state/MANIFEST-*"), rebuilt},
		{"without its cache", remove("cache"), "cannot read the cached list"},
		{"a current copy", func(n *testNode) { n.cfg.Dir = copyDir(n) }, "proved the copied data directory current"},
		{"an old copy", func(n *testNode) {
			old := copyDir(n)
			n.start()
			n.awaitPage("/readyz", "200 OK")
			n.stop()
			n.cfg.Dir = old
		}, rebuilt},
	} {
		story := func(t *testing.T) {
			// The first node is the hardest: its --join names only itself.
			n := newCluster(t)[0]
			n.stop()
			c.damage(n)
			n.start()
			n.awaitLog(c.want)
			n.awaitValue()
			if c.want != rebuilt && mentions(n.logged(), rebuilt) == nil {
				t.Error("it gave up its ID needlessly")
			}
			n.stop()
		}
		stories.Go(func() { t.Run(c.name, story) })
	}
}

func TestANodeAnswersWhileItsDiskAndLogAreStalled(t *testing.T) {
	n := newNode(t)
	healed := make(chan struct{})
	n.cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		<-healed
		return nil
	}))
	n.mu.Lock()
	heal := sync.OnceFunc(func() {
		close(healed)
		n.mu.Unlock()
	})
	defer heal()
	n.start()
	n.awaitPage("/livez", "200 OK")
	n.awaitPage("/readyz", "503 Service Unavailable\nnot ready: opening the data directory")
	n.awaitPage("/v1/leases", `{"leases":[]}`)
	n.awaitPage("/v1/leases?summary=1", `{"user":0,"system":0,"preferred":0}`)
	for _, counter := range []string{"lease_renewal_entries", "lease_acquisitions", "disk_syncs"} {
		n.awaitPage("/metrics", "\nleasekeeper_"+counter+"_total 0\n")
	}
	eventually(t, func() error {
		_, err := n.do(api.Space_SPACE_USER, getKey)
		return mentions(fmt.Sprint(err), "opening the data directory")
	})
	heal()
	n.awaitPage("/readyz", "leasekeeper init")
}

func TestBadSettingsAreRefusedBeforeTheDiskIsTouched(t *testing.T) {
	for _, c := range []struct {
		edit func(*Config)
		want string
	}{
		{func(c *Config) { c.Addr = ":0" }, "--insecure"},
		{func(c *Config) { c.HTTP = "0.0.0.0:0" }, "--insecure"},
		{func(c *Config) { c.Advertise = "0.0.0.0:1" }, "--advertise"},
		{func(c *Config) { c.Join = []string{"no-port"} }, "--join"},
		{func(c *Config) { c.Region = "a,b" }, "region"},
	} {
		cfg := Config{Dir: filepath.Join(t.TempDir(), "node"), Addr: "127.0.0.1:0", Region: "east", Log: io.Discard}
		c.edit(&cfg)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		must(t, mentions(fmt.Sprint(Run(ended, cfg)), c.want))
		if _, err := os.Stat(cfg.Dir); err == nil {
			t.Errorf("the refusal about %s left a directory", c.want)
		}
	}
}

func TestAFailingDiskEndsTheNodeAndKeepsItsData(t *testing.T) {
	t.Parallel()
	n := newCluster(t)[0]
	n.stop()
	failing := n.cfg
	failing.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && filepath.Dir(op.Path) == filepath.Join(n.cfg.Dir, "log") {
			return syscall.EIO
		}
		return nil
	}))
	if err := Run(t.Context(), failing); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v, want the disk's error", err)
	}
	if _, err := os.Stat(filepath.Join(n.cfg.Dir, "set-aside")); err == nil {
		t.Error("the data was set aside")
	}
}
