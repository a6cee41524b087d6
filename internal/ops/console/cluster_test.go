package console_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/node"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	// markup would run, load or show something if any page took it for HTML.
	markup = `<img src=x onerror="window.broken=1"></code><script>window.broken=1</script>&amp;{<b>}`
	// binary is no text at all, and would reverse the rest of its line.
	binary     = "=\xff\u202e"
	userRanges = 33
	patience   = time.Minute
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testNode is a real node in this process.
type testNode struct {
	node.Config
	// disk is locked to stall it.
	disk sync.RWMutex

	mu  sync.Mutex
	log strings.Builder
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

// stall blocks the disk until the function that it returns is called.
func (n *testNode) stall(t *testing.T) func() {
	n.disk.Lock()
	free := sync.OnceFunc(n.disk.Unlock)
	t.Cleanup(free)
	return free
}

// get returns the status and the body, or the error.
func (n *testNode) get(path string) string {
	resp, err := http.Get("http://" + n.HTTP + path)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return resp.Status + "\n" + string(body)
}

func await(t *testing.T, pattern string, text func() string) {
	t.Helper()
	want, deadline := regexp.MustCompile(pattern), time.Now().Add(patience)
	for got := text(); !want.MatchString(got); got = text() {
		if time.Now().After(deadline) {
			t.Fatalf("no %s in: %s", pattern, got)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (n *testNode) await(t *testing.T, path, pattern string) {
	t.Helper()
	await(t, pattern, func() string { return n.get(path) })
}

// startNodes returns five nodes that wait for form.
func startNodes(t *testing.T) (nodes []*testNode) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	dir, port := t.TempDir(), must(lab.FreePort(t.Context(), 5))
	t.Cleanup(func() { stop(); running.Wait() })
	addr := func(i int) string { return fmt.Sprintf("127.0.0.1:%d", port+i) }
	for i, region := range []string{"east", "central", "west", "east", "central"} {
		n := new(testNode)
		n.Config = node.Config{
			Dir: fmt.Sprint(dir, "/", i), Addr: addr(2 * i), HTTP: addr(2*i + 1), Region: region, Join: []string{addr(0)},
			CacheBytes: 1 << 20, MemTableBytes: 1 << 20, StopTime: patience, Log: n,
			FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
				n.disk.RLock()
				defer n.disk.RUnlock()
				return nil
			})),
		}
		running.Go(func() {
			if err := node.Run(ctx, n.Config); err != nil {
				t.Error(err)
			}
		})
		nodes = append(nodes, n)
	}
	nodes[0].await(t, "/readyz", "init")
	return nodes
}

// form makes a cluster whose leases all belong on the one node in the west.
func form(t *testing.T, nodes []*testNode) {
	conn := must(rpc.Dial(nodes[0].Addr, nil))
	defer conn.Close()
	init := &api.InitRequest{
		Nodes: 5, SplitKeys: [][]byte{[]byte(markup), []byte(binary)},
		Policies: []*api.PlacementPolicy{{Regions: []string{"west", "east"}}},
	}
	for i := range userRanges - 3 {
		init.SplitKeys = append(init.SplitKeys, fmt.Appendf(nil, "k{%02d}", i))
	}
	must(admin.SendInit(t.Context(), api.NewAdminClient(conn), init))
	nodes[2].await(t, "/v1/leases?summary=1", fmt.Sprintf(`"preferred":%d`, userRanges))
}

// put stores a key in the group markup.
func (n *testNode) put(t *testing.T) {
	conn := must(rpc.Dial(n.Addr, nil))
	defer conn.Close()
	put := &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(markup + "/balance")}}}
	await(t, "^stored", func() string {
		resp, err := api.NewKVClient(conn).Do(t.Context(), &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{put}}})
		if err != nil || resp.Error != nil {
			return fmt.Sprint(resp, err)
		}
		return "stored"
	})
}
