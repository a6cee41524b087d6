//go:build faults

package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	encoding "encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	vaultRanges = 30
	// repairLimit is ample for refilling a few small ranges.
	repairLimit = 45 * time.Second
	// deferredApplyTime is longer than a follower puts off its writes, which is two sweeps of 3.2 s.
	deferredApplyTime = 7 * time.Second
)

// vault is five nodes, with one value in each range that is in every node's tables.
type vault struct {
	cluster
	kv     *client.Client
	values [][]byte
}

// vaultKey returns a key in the i-th range.
func vaultKey(i int) string {
	return fmt.Sprintf("%s/{%08d}/vault", []string{"east", "central", "west"}[i*3/vaultRanges], 75*i+30)
}

func newVault(t *testing.T, value func() []byte) *vault {
	t.Parallel()
	v := &vault{cluster: newClusterOf(t, 5, vaultRanges)}
	v.kv = v.connect(t)
	for i := range vaultRanges {
		v.values = append(v.values, value())
		check(t, v.kv.Put(v.ctx, vaultKey(i), v.values[i]))
	}
	// Followers learn that a write has committed from the next entry.
	for i := range vaultRanges {
		must(v.kv.Delete(v.ctx, vaultKey(i)+"/none"))(t)
	}
	v.hold(t, deferredApplyTime)
	return v
}

func largeValue() []byte {
	value := make([]byte, 64<<10)
	_, _ = rand.Read(value)
	return value
}

// whileStopped stops the nodes, which flushes their tables, harms each, and starts them again.
func (c cluster) whileStopped(t *testing.T, harm func(lab.Node), ids ...lab.NodeID) {
	t.Helper()
	for _, id := range ids {
		check(t, c.Stop(c.ctx, id))
	}
	for _, id := range ids {
		harm(must(c.Node(id))(t))
		check(t, c.Start(c.ctx, id))
	}
	ctx, cancel := context.WithTimeout(c.ctx, settleTimeout)
	defer cancel()
	for _, id := range ids {
		check(t, must(c.Node(id))(t).AwaitReady(ctx))
	}
}

func tablesOf(t *testing.T, n lab.Node) []string {
	return must(filepath.Glob(filepath.Join(n.Dir, "state", "*.sst")))(t)
}

// flipBit changes a file in place, so a node that has it open sees the change.
func flipBit(t *testing.T, path string, offset int) {
	f, data := must(os.OpenFile(path, os.O_RDWR, 0))(t), make([]byte, 1)
	must(f.ReadAt(data, int64(offset)))(t)
	must(f.WriteAt([]byte{data[0] ^ 4}, int64(offset)))(t)
	check(t, f.Close())
}

// findInTables returns the place of a value that does not compress, in the newest table that has it.
func findInTables(t *testing.T, n lab.Node, value []byte) (path string, offset int) {
	t.Helper()
	for _, path := range slices.Backward(tablesOf(t, n)) {
		if offset := bytes.Index(must(os.ReadFile(path))(t), value[len(value)/2:][:32]); offset >= 0 {
			return path, offset
		}
	}
	t.Fatalf("no table of node %d has the value", n.ID)
	return "", 0
}

func flipValue(t *testing.T, n lab.Node, value []byte) {
	t.Helper()
	path, offset := findInTables(t, n, value)
	flipBit(t, path, offset)
}

// inspectTable returns where a table's blocks are, and its first key.
func inspectTable(t *testing.T, path string) (*sstable.Layout, []byte) {
	options := new(pebble.Options)
	options.EnsureDefaults()
	r := must(sstable.NewMemReader(must(os.ReadFile(path))(t), options.MakeReaderOptions()))(t)
	defer r.Close()
	it := must(r.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles))(t)
	defer it.Close()
	var first []byte
	if kv := it.First(); kv != nil {
		first = bytes.Clone(kv.K.UserKey)
	}
	return must(r.Layout())(t), first
}

// flipFirstBlocks harms each table of the given kind of key.
func flipFirstBlocks(t *testing.T, n lab.Node, prefix string) {
	t.Helper()
	flipped := false
	for _, path := range tablesOf(t, n) {
		if layout, first := inspectTable(t, path); bytes.HasPrefix(first, []byte(prefix)) {
			flipBit(t, path, int(layout.Data[0].Length/2))
			flipped = true
		}
	}
	if !flipped {
		t.Fatalf("no table of node %d starts with %q", n.ID, prefix)
	}
}

func (v *vault) expectValues(t *testing.T) {
	t.Helper()
	for i, want := range v.values {
		v.within(t, repairLimit, func(ctx context.Context) error {
			got, err := v.kv.Get(ctx, vaultKey(i))
			if err == nil && !bytes.Equal(got.GetValue(), want) {
				t.Fatalf("%s is wrong: it has %d bytes, starting %.8q", vaultKey(i), len(got.GetValue()), got.GetValue())
			}
			return err
		})
	}
}

type scrubReport struct {
	Ranges int
	Nodes  []struct {
		Node      int
		BadBlocks int `json:"bad_blocks"`
	}
	Findings []struct {
		Range    int
		Differed []int
		Problem  string
	}
}

func (c cluster) scrub(t *testing.T, args ...string) (report scrubReport, err error) {
	t.Helper()
	out, err := c.runCLI(append([]string{"scrub", "--json"}, args...)...)
	for line := range strings.Lines(out) {
		if strings.HasPrefix(line, "{") {
			check(t, json.Unmarshal([]byte(line), &report))
		}
	}
	return report, err
}

// expectWhole checks that the same five nodes serve every value, and that all their copies are sound.
func (v *vault) expectWhole(t *testing.T) {
	t.Helper()
	v.expectValues(t)
	for _, n := range v.Nodes {
		if aside := must(filepath.Glob(filepath.Join(n.Dir, "set-aside*")))(t); len(aside) > 0 {
			t.Fatalf("node %d has set its data aside", n.ID)
		}
	}
	must(v.scrub(t))(t)
	if again := must(v.scrub(t))(t); len(again.Nodes)+len(again.Findings) > 0 || again.Ranges < vaultRanges {
		t.Errorf("a second scrub still finds damage: %+v", again)
	}
	v.within(t, repairLimit, func(context.Context) error {
		_, err := v.runCLI("status", "--check")
		return err
	})
	v.expectValues(t)
}

func (v *vault) refills(t *testing.T) (byNode []int) {
	for _, n := range v.Nodes {
		byNode = append(byNode, v.metric(t, "refills_total", n))
	}
	t.Logf("the nodes have refilled %v replicas", byNode)
	return byNode
}

func TestThreeBadBitsCostOnlyTheirReplicas(t *testing.T) {
	v := newVault(t, largeValue)
	// Each bit is in a range that prefers the node's region, so some are met by holders.
	for _, id := range v.IDs() {
		v.whileStopped(t, func(n lab.Node) {
			if id <= 3 {
				flipValue(t, n, v.values[10*id-5])
			}
		}, id)
	}
	check(t, v.AwaitHome(v.ctx, vaultRanges))
	must(v.runCLI("backup", "--max-wait", "20s", filepath.Join(t.TempDir(), "backup")))(t)
	v.expectWhole(t)
	// The index of a table does not say where, between two keys, one block ends.
	const neighbours = 2
	for i, refills := range v.refills(t) {
		if i < 3 && (refills < 1 || refills > 1+neighbours) || i >= 3 && refills > 0 {
			t.Errorf("node %d has refilled %d replicas", i+1, refills)
		}
	}
}

func TestScrubFindsBadBitsOnEveryNodeWithNoRead(t *testing.T) {
	v := newVault(t, largeValue)
	for _, id := range v.IDs() {
		v.whileStopped(t, func(lab.Node) {}, id)
	}
	for i, n := range v.Nodes {
		flipValue(t, n, v.values[i+2]) // Five ranges that lie side by side.
	}
	if one := must(v.scrub(t, "--key", vaultKey(20)))(t); one.Ranges != 1 {
		t.Errorf("the scrub of one range gave %+v", one)
	}
	must(v.scrub(t))(t)
	for _, n := range v.Nodes {
		if found := v.metric(t, "bad_blocks_total", n); found != 1 {
			t.Errorf("node %d has found %d bad blocks", n.ID, found)
		}
	}
	if slices.Contains(v.refills(t), 0) {
		t.Error("a node has not been repaired")
	}
	v.expectWhole(t)
}

func TestScrubRunsByItself(t *testing.T) {
	v := newVault(t, largeValue)
	v.whileStopped(t, func(n lab.Node) { flipValue(t, n, v.values[25]) }, 1) // Node 1 never holds a western range.
	v.within(t, time.Minute+repairLimit, func(context.Context) error {
		if v.metric(t, "refills_total", v.Nodes[0]) == 0 {
			return errors.New("the bad bit has not been found and repaired")
		}
		return nil
	})
	v.expectWhole(t)
}

func TestDamageBeyondValuesCostsNoNode(t *testing.T) {
	t.Parallel()
	stopped := func(harm func(*testing.T, *vault, lab.Node)) func(*testing.T, *vault) {
		return func(t *testing.T, v *vault) { v.whileStopped(t, func(n lab.Node) { harm(t, v, n) }, 1, 2, 3) }
	}
	running := func(harm func(*testing.T, *vault, lab.Node)) func(*testing.T, *vault) {
		return func(t *testing.T, v *vault) {
			for _, id := range v.IDs() {
				v.whileStopped(t, func(lab.Node) {}, id)
			}
			for _, n := range v.Nodes {
				harm(t, v, n)
			}
			must(v.scrub(t))(t)
			// Whatever was repaired from memory must have reached the disk.
			check(t, v.Inject(v.ctx, lab.Fault{Kind: lab.Kill, Nodes: v.IDs()}))
			v.up(t, lab.Options{Dir: v.Dir()})
		}
	}
	descriptors := func(t *testing.T, _ *vault, n lab.Node) { flipFirstBlocks(t, n, "r") }
	for name, strike := range map[string]func(*testing.T, *vault){
		"descriptors and their spares on three stopped nodes": stopped(func(t *testing.T, v *vault, n lab.Node) {
			descriptors(t, v, n)
			flipFirstBlocks(t, n, "s")
		}),
		"descriptors on five stopped nodes": func(t *testing.T, v *vault) {
			v.whileStopped(t, func(n lab.Node) { descriptors(t, v, n) }, v.IDs()...)
		},
		"descriptors on five running nodes":  running(descriptors),
		"request IDs on three stopped nodes": stopped(func(t *testing.T, _ *vault, n lab.Node) { flipFirstBlocks(t, n, "i") }),
		"a table missing or cut short on three stopped nodes": stopped(func(t *testing.T, v *vault, n lab.Node) {
			if path, offset := findInTables(t, n, v.values[9]); n.ID == 1 {
				check(t, os.Remove(path))
			} else {
				check(t, os.Truncate(path, int64(offset)))
			}
		}),
		"the manifest on five running nodes": running(func(t *testing.T, _ *vault, n lab.Node) {
			flipBit(t, must(pebble.Peek(filepath.Join(n.Dir, "state"), vfs.Default))(t).ManifestFilename, 40)
		}),
		"an index and a filter on five running nodes": running(func(t *testing.T, v *vault, n lab.Node) {
			path, _ := findInTables(t, n, v.values[9])
			layout, _ := inspectTable(t, path)
			flipBit(t, path, int(layout.Index[0].Offset))
			flipBit(t, path, int(layout.Filter[0].Offset))
		}),
	} {
		t.Run(name, func(t *testing.T) {
			v := newVault(t, largeValue)
			strike(t, v)
			v.expectWhole(t)
		})
	}
}

// rewrite changes a user's value through Pebble, which gives it a sound block. With valid, it
// also gives the record the checksum that goes with the new value.
func rewrite(t *testing.T, n lab.Node, key, from, to string, valid bool) {
	db := must(pebble.Open(filepath.Join(n.Dir, "state"), &pebble.Options{DisableWAL: true, Logger: quietPebble{pebble.DefaultLogger}}))(t)
	stored := append([]byte{'u', 0}, key...)
	value, closer, err := db.Get(stored)
	check(t, err)
	fields, found := bytes.CutSuffix(bytes.Clone(value), []byte(from))
	check(t, closer.Close())
	if !found {
		t.Fatalf("node %d stores %q", n.ID, fields)
	}
	record := slices.Concat(fields, []byte(to))
	if valid && record[0] == 0 {
		encoding.LittleEndian.PutUint32(record[2:], crc32.Checksum(append([]byte(key), record[6:]...), crc32.MakeTable(crc32.Castagnoli)))
	}
	check(t, errors.Join(db.Set(stored, record, pebble.NoSync), db.Flush(), db.Close()))
}

type quietPebble struct{ pebble.Logger }

func (quietPebble) Infof(string, ...any) {}

func balanceOf1000() []byte { return []byte("1000") }

// addOneAt tries to give the first range's lease to a node, and then adds to its balance.
func (v *vault) addOneAt(t *testing.T, n lab.Node) {
	var listed struct {
		Nodes []struct {
			ID   int
			Addr string
		}
	}
	check(t, json.Unmarshal([]byte(must(v.runCLI("node", "list", "--json"))(t)), &listed))
	for _, member := range listed.Nodes {
		if member.Addr == n.Addr {
			v.within(t, repairLimit, func(context.Context) error {
				_, err := v.runCLI("lease", "transfer", "--key", vaultKey(0), "--to", strconv.Itoa(member.ID))
				return err
			})
		}
	}
	must(v.kv.Do(v.ctx, client.Batch{Then: []client.Op{client.Add(vaultKey(0), 1)}}))(t)
	v.values[0] = []byte("1001")
}

// Nodes 1 and 4 are in the first range's home region, so either may keep its lease.
func (v *vault) easternFollower(t *testing.T) lab.Node {
	if slices.ContainsFunc(must(v.Nodes[0].Leases(v.ctx))(t), func(l lab.Lease) bool {
		return !l.System && l.Start <= vaultKey(0) && !strings.HasPrefix(l.Start, "central")
	}) {
		return v.Nodes[3]
	}
	return v.Nodes[0]
}

func TestRewrittenBalanceIsNeitherServedNorSpread(t *testing.T) {
	v := newVault(t, balanceOf1000)
	follower := v.easternFollower(t)
	v.whileStopped(t, func(n lab.Node) { rewrite(t, n, vaultKey(0), "1000", "9000", false) }, follower.ID)
	v.addOneAt(t, follower)
	v.expectWhole(t)
	if v.metric(t, "refills_total", follower) != 1 {
		t.Errorf("node %d should have refilled one replica: %v", follower.ID, v.refills(t))
	}
}

func TestScrubOutvotesABalanceThatLooksValid(t *testing.T) {
	v := newVault(t, balanceOf1000)
	follower := v.easternFollower(t)
	v.whileStopped(t, func(n lab.Node) { rewrite(t, n, vaultKey(0), "1000", "9000", true) }, follower.ID)
	if report := must(v.scrub(t))(t); len(report.Findings) != 1 || len(report.Findings[0].Differed) != 1 || len(report.Nodes) > 0 {
		t.Errorf("the scrub gave %+v", report)
	}
	if v.metric(t, "replica_mismatches_total", v.Nodes...) == 0 || v.metric(t, "refills_total", follower) == 0 {
		t.Error("no metric shows the mismatch and its repair")
	}
	v.addOneAt(t, follower)
	v.expectWhole(t)
}

func TestReplicasThatCannotBeOutvotedAreKeptAndReported(t *testing.T) {
	v := newVault(t, balanceOf1000)
	// Two right copies and two wrong ones answer, and the third right one is away.
	v.whileStopped(t, func(n lab.Node) { rewrite(t, n, vaultKey(0), "1000", "9000", true) }, 2, 3)
	check(t, v.Stop(v.ctx, 5))
	report, err := v.scrub(t, "--key", vaultKey(0), "--max-wait", "5s")
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 || len(report.Findings) != 1 || !strings.Contains(report.Findings[0].Problem, "no three voters agree") {
		t.Fatalf("the scrub gave %+v, and %v", report, err)
	}
	if refills := v.metric(t, "refills_total", v.Nodes[:4]...); refills > 0 {
		t.Errorf("%d replicas were overwritten on the word of two", refills)
	}
	if out, err := v.runCLI("status", "--check"); err == nil || !strings.Contains(out, "differ") {
		t.Errorf("status does not report the divergence:\n%s", out)
	}

	// The nodes finish the repair by themselves.
	check(t, v.Start(v.ctx, 5))
	v.within(t, repairLimit, func(context.Context) error {
		_, err := v.runCLI("status", "--check")
		return err
	})
	if refills := v.refills(t); refills[1] == 0 || refills[2] == 0 {
		t.Error("status passes before the wrong copies have been replaced")
	}
	v.expectWhole(t)
}

// No replica can give the range its request IDs, but every key is sound on all of them.
func TestRecoveryFromLostRequestIDsKeepsEveryKey(t *testing.T) {
	v := newVault(t, balanceOf1000)
	v.whileStopped(t, func(n lab.Node) {
		for _, path := range tablesOf(t, n) {
			if _, first := inspectTable(t, path); bytes.HasPrefix(first, []byte("i")) {
				check(t, os.Remove(path))
			}
		}
	}, v.IDs()...)
	v.within(t, 2*repairLimit, func(context.Context) error {
		if _, err := v.runCLI("recover", "--confirm"); err != nil {
			return err
		}
		_, err := v.runCLI("status", "--check")
		return err
	})
	v.expectValues(t)
	must(v.kv.Do(v.ctx, client.Batch{Then: []client.Op{client.Add(vaultKey(0), 1)}}))(t)
	v.values[0] = []byte("1001")
	v.expectWhole(t)
}
