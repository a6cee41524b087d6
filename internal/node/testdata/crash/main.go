// Command crash wrote crashed-2.zip and stopped-2.zip: the directories of five nodes of
// release 0.2 after SIGKILL or SIGTERM, and a record of what they had answered. It builds
// only in a checkout of that release, so that the ledger's keys are that release's too.
//
// Later releases are stored by the program in testdata/books. The nodes listen on ports 32610 to 32627, which no test
// uses. With -stop before the paths, they end with a clean stop.
//
//	git worktree add ../release COMMIT && cp -r internal/node/testdata/crash ../release/
//	cd ../release && go build ./cmd/leasekeeper
//	go run ./crash $PWD/leasekeeper $OLDPWD/internal/node/testdata/crashed-2.zip
//
// These store a smaller cluster and a backup of the present build:
//
//	go test ./internal/node -run Stored -store format-3.zip
//	go test ./internal/ops/backup -run AStored -regenerate
package main

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

// port is where no test listens, since the stored nodes will call their old addresses.
const port = 32610

var (
	ctx      = context.Background()
	merchant = ledger.Merchant{Region: "east", Number: 42}
)

// record is stored beside the directories, as record.json.
type record struct {
	Crashed time.Time
	Regions map[string]string
	Keys    []*api.KeyValue
	Writes  []write
	Posts   []post
}

type write struct{ Request, Response json.RawMessage }

type post struct {
	Posting ledger.Posting
	Receipt ledger.Receipt
}

type maker struct {
	*lab.Lab
	addrs []string
	kv    api.KVClient
	books *ledger.Ledger
	record
}

func main() {
	clean := flag.Bool("stop", false, "end with SIGTERM and not SIGKILL")
	flag.Parse()
	binary, out := flag.Arg(0), flag.Arg(1)
	dir := must(os.MkdirTemp("", "crash-"))
	defer os.RemoveAll(dir)
	m := &maker{Lab: must(lab.Up(ctx, lab.Options{Dir: dir, Nodes: 5, Ranges: 3, RTT: &lab.RTT{}, Port: port, Binary: binary}))}
	defer m.Down(ctx)
	m.addrs = must(m.Cluster()).Addrs()

	// The cluster begins as a restore, so that its logs begin with imports.
	m.wipe()
	m.run("init")
	m.run("range", "split", "m")
	for _, key := range []string{"a", "a", "b{1}/count", "z"} {
		m.run("put", key, "3")
	}
	m.run("backup", filepath.Join(dir, "backup"))
	m.wipe()
	m.run("restore", filepath.Join(dir, "backup"))

	kv := must(client.Dial(ctx, m.addrs, client.Options{}))
	m.kv, m.books = api.NewKVClient(must(rpc.Dial(m.addrs[0], nil))), ledger.New(kv)
	// So little is written that only a clean stop or a snapshot reaches an engine's
	// files. Nodes 1 and 5 therefore have all of it in their logs alone, nodes 2, 3 and
	// 6 have less, and node 5 lacks the last round.
	m.round(1)
	m.restart(2)
	m.run("range", "split", "east/{00000042}")
	m.round(2)
	m.restart(3)
	must(m.Add(ctx, "east"))
	m.decommission(4)
	m.round(3)
	if *clean {
		check(m.Stop(ctx, 5))
	}
	check(m.Inject(ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{4, 5}}))
	m.run("range", "split", "t")
	m.round(4)
	for found, err := range kv.All(ctx, client.Span{}, client.ScanOptions{}) {
		check(err)
		m.Keys = append(m.Keys, found)
	}
	if *clean {
		for _, id := range must(m.Cluster()).IDs(4, 5) {
			check(m.Stop(ctx, id))
		}
	}
	check(m.Down(ctx))
	m.Crashed = time.Now()
	m.store(out)
}

func (m *maker) run(args ...string) []byte {
	cmd := exec.Command(m.Binary(), append(args, "--addr", strings.Join(m.addrs, ","))...)
	cmd.Stderr = os.Stderr
	return must(cmd.Output())
}

func (m *maker) wipe() {
	ids := must(m.Cluster()).IDs()
	for _, id := range ids {
		check(m.Wipe(ctx, id))
	}
	for _, id := range ids {
		check(m.Start(ctx, id))
	}
}

func (m *maker) restart(id lab.NodeID) {
	check(m.Stop(ctx, id))
	check(m.Start(ctx, id))
	check(must(m.Cluster()).Nodes[id-1].AwaitReady(ctx))
}

func (m *maker) decommission(id lab.NodeID) {
	check(must(m.Cluster()).Nodes[5].AwaitReady(ctx))
	var list struct {
		Nodes []struct {
			ID   int
			Addr string
		}
	}
	check(json.Unmarshal(m.run("node", "list", "--json"), &list))
	for _, n := range list.Nodes {
		if n.Addr == m.addrs[id-1] {
			m.run("node", "decommission", fmt.Sprint(n.ID))
		}
	}
}

// round writes to a key group in each range, and to the ledger.
func (m *maker) round(n int) {
	for _, group := range []string{"b{1}/", "p{1}/", "x{1}/"} {
		m.batches(group, fmt.Sprint(group, n, "/"))
	}
	for i := range 4 {
		p := ledger.Posting{ID: fmt.Sprintf("post %d.%d", n, i), Amount: int64(100*n - 30*i), Data: []byte("note")}
		m.Posts = append(m.Posts, post{p, must(m.books.Post(ctx, merchant, p))})
	}
	if n%2 == 1 {
		must(m.books.Archive(ctx, merchant, 2))
	}
}

// batches sends the writes whose meaning a later release is most likely to change.
func (m *maker) batches(group, own string) {
	put := func(name, value string) *api.Op {
		return &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(own + name), Value: []byte(value)}}}
	}
	add := func(key string, delta int64, floor *int64) *api.Op {
		return &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte(key), Delta: delta, Min: floor}}}
	}
	then := func(ops ...*api.Op) *api.Batch { return &api.Batch{ThenOps: ops} }
	count, missing := group+"count", []*api.Condition{{Key: []byte(own + "once")}}

	// Whether the second nested condition sees the first one's put has changed between releases.
	once := &api.Op{Op: &api.Op_Batch{Batch: &api.Batch{Conditions: missing, ThenOps: []*api.Op{add(count, 100, nil), put("once", "")}}}}
	m.send(then(once, once))
	// The add under a reused ID does not apply.
	m.do(m.send(then(add(count, 5, nil))), then(add(count, 700, nil)))
	// A failed condition, a broken bound, an overflow and a value that is no integer.
	m.send(&api.Batch{Conditions: missing, ThenOps: []*api.Op{put("then", "")}, ElseOps: []*api.Op{put("else", "text")}})
	declined := then(put("undone", ""), add(own+"balance", -500, new(int64(0))))
	id := m.send(declined)
	m.send(then(add(own+"balance", 900, nil)))
	m.do(id, declined)
	m.send(then(put("undone", ""), add(count, math.MaxInt64, nil)))
	m.send(then(put("undone", ""), add(own+"else", 1, nil)))
	// As bytes, 900 is above 1000.
	above := &api.Condition{Key: []byte(own + "balance"), Target: api.Target_TARGET_VALUE, Comparison: api.Comparison_COMPARISON_GREATER, Value: []byte("1000")}
	m.send(&api.Batch{Conditions: []*api.Condition{above}, ThenOps: []*api.Op{put("above", "")}})
	// A splice, a scan and a deleted span.
	spliced := put("spliced", "#")
	spliced.GetPut().ValueSplices = []*api.Splice{{Offset: 1, Width: 6}}
	m.send(then(add(count, 1, nil), spliced, put("gone 1", ""), put("gone 2", "")))
	start, end := []byte(own+"gone"), []byte(own+"gonf")
	m.send(then(&api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: start, End: end}}}, &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: start, End: end}}}))
	// IDs from too long ago and from the future do not apply.
	m.do(newID(-time.Hour), then(add(count, 10_000, nil)))
	m.do(newID(time.Hour), then(add(count, 20_000, nil)))
}

func newID(ahead time.Duration) *api.RequestID {
	return &api.RequestID{UnixMilli: time.Now().Add(ahead).UnixMilli(), Nonce: []byte(rand.Text()[:16])}
}

func (m *maker) do(id *api.RequestID, batch *api.Batch) *api.Response {
	return must(m.kv.Do(ctx, &api.Request{Id: id, Batch: batch}))
}

// send records a write that has a new ID.
func (m *maker) send(batch *api.Batch) *api.RequestID {
	id := newID(0)
	resp := m.do(id, batch)
	m.Writes = append(m.Writes, write{must(protojson.Marshal(&api.Request{Id: id, Batch: batch})), must(protojson.Marshal(resp))})
	return id
}

func (m *maker) store(path string) {
	kept := filepath.Join(m.Dir(), "kept")
	check(os.Mkdir(kept, 0o700))
	m.Regions = map[string]string{}
	c := must(m.Cluster())
	for i, id := range c.IDs(4) {
		name := fmt.Sprint(i + 1)
		m.Regions[name] = c.Nodes[id-1].Region
		check(os.Rename(c.Nodes[id-1].Dir, filepath.Join(kept, name)))
	}
	check(os.WriteFile(filepath.Join(kept, "record.json"), must(json.Marshal(m.record)), 0o600))
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	check(w.AddFS(os.DirFS(kept)))
	check(w.Close())
	check(os.WriteFile(path, archive.Bytes(), 0o644))
}

// check panics, so that the deferred calls stop the nodes.
func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
