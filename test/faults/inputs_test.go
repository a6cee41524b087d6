//go:build faults

package faults

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func TestConditionsMeanWhatTheySay(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	kv := c.connect(t)

	t.Run("two nested batches with one ID apply once", func(t *testing.T) {
		once := client.Nested(client.Batch{
			If:   []client.Condition{client.Missing("{a}/id")},
			Then: []client.Op{client.Add("{a}/balance", 100), client.Put("{a}/id", nil)},
		})
		must(kv.Do(c.ctx, client.Batch{Then: []client.Op{once, once}}))(t)
		if got := must(kv.Get(c.ctx, "{a}/balance"))(t).Value; string(got) != "100" {
			t.Errorf("the balance is %s", got)
		}
	})

	t.Run("a nested compare of etcd's does not see the put before it", func(t *testing.T) {
		conn := must(grpc.NewClient(c.Addrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		defer conn.Close()
		key := []byte("{b}/id")
		missing := &pb.TxnRequest{Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VERSION, Result: pb.Compare_EQUAL}}}
		resp := must(pb.NewKVClient(conn).Txn(c.ctx, &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}},
			{Request: &pb.RequestOp_RequestTxn{RequestTxn: missing}},
		}}))(t)
		if !resp.Responses[1].GetResponseTxn().Succeeded {
			t.Error("it saw the put")
		}
	})

	t.Run("a counter of 900 is not above 1000", func(t *testing.T) {
		check(t, kv.Put(c.ctx, "{c}/n", []byte("900")))
		if must(kv.Do(c.ctx, client.Batch{If: []client.Condition{client.Integer("{c}/n", client.Greater, 1000)}}))(t).Succeeded {
			t.Error("the condition held")
		}
		for condition, want := range map[string]int{"integer {c}/n > 1000": 3, "integer {c}/n < 1000": 0} {
			if _, err := c.runCLI("txn", "--if", condition); exitStatus(err) != want {
				t.Errorf("%s: %v, want exit status %d", condition, err, want)
			}
		}
	})
}

func exitStatus(err error) int {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	} else if err != nil {
		return -1
	}
	return 0
}

// The cluster exists, so a file that is accepted changes nothing and exits 0.
func TestInitNamesTheLineOfAStrayCharacter(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	for prefix, want := range map[string]string{
		"“west/”":     "line 2: ",
		"west/\u200b": "line 2: ",
		// It is refused only if the quotes were taken off.
		"'east/'": `line 2: place "east/" is already on line 1`,
	} {
		file := filepath.Join(t.TempDir(), "layout.txt")
		check(t, os.WriteFile(file, []byte("place east/ east\nplace "+prefix+" west\n"), 0o600))
		if out, err := c.runCLI("init", file); exitStatus(err) != 2 || !strings.Contains(out, want) {
			t.Errorf("%+q: %s, %v", prefix, out, err)
		}
	}
}

// wantExactNumbers fails on any integer in a JSON document that a float cannot hold.
func wantExactNumbers(t *testing.T, source string, document []byte) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.UseNumber()
	for tokens := 0; ; tokens++ {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) && tokens > 0 {
			return
		} else if err != nil {
			t.Errorf("%s is not JSON: %v\n%s", source, err, document)
			return
		}
		if n, ok := token.(json.Number); ok && !strings.ContainsAny(n.String(), ".eE") {
			if exact, err := n.Int64(); err != nil || exact > 1<<53 || exact < -1<<53 {
				t.Errorf("%s has the bare number %s", source, n)
			}
		}
	}
}

func TestNoJSONHasANumberThatReadersRound(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	addr := "--addr " + strings.Join(c.Addrs(), ",")
	must(c.runCLI("put", "{m}/n", "9007199254740992"))(t)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Skew, Nodes: []lab.NodeID{5}, By: 365 * 24 * time.Hour}))
	for _, command := range []string{
		"txn ADDR -", "get ADDR {m}/n", "scan ADDR --prefix {m}", "status ADDR", "node list ADDR", "range list ADDR",
		"range show ADDR --key {m}/n", "lease list ADDR", "lease explain ADDR --key {m}/n", "placement list ADDR", "version",
		"backup ADDR " + filepath.Join(t.TempDir(), "backup"),
		"workload ledger --dir LAB --rate 50 --duration 1s --seed 18446744073709551615",
		"lab status --dir LAB",
	} {
		args := strings.Fields(strings.NewReplacer("ADDR", addr, "LAB", c.Dir()).Replace(command))
		cmd := exec.CommandContext(c.ctx, binary, append(args, "--json")...)
		var problems strings.Builder
		cmd.Stdin, cmd.Stderr = strings.NewReader("add {m}/n 1"), &problems
		out, err := cmd.Output()
		if err != nil {
			t.Errorf("%s: %v\n%s", command, err, &problems)
			continue
		}
		wantExactNumbers(t, command, out)
		if args[0] == "txn" && !bytes.Contains(out, []byte(`"sum":"9007199254740993"`)) {
			t.Errorf("txn printed %s", out)
		}
	}
	for _, path := range []string{"/v1/leases", "/v1/leases?summary=1", "/console/live", "/console/ranges", "/console/range?find=1"} {
		req := must(http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+c.Nodes[0].HTTP+path, nil))(t)
		resp, err := http.DefaultClient.Do(req)
		check(t, err)
		body, err := io.ReadAll(resp.Body)
		check(t, errors.Join(err, resp.Body.Close()))
		wantExactNumbers(t, path, body)
	}
}
