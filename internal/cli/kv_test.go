package cli

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"unicode/utf16"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	grpchealth "google.golang.org/grpc/health"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/storage/state/statetest"
)

// step is one command line and what it must do. Its arguments are separated by
// "|" if it has one, and otherwise by spaces.
type step struct {
	args, stdin string
	code        int
	// out is all of standard output, and err is part of standard error.
	out, err string
}

func runSteps(t *testing.T, steps ...step) {
	t.Helper()
	for _, s := range steps {
		args := strings.Fields(s.args)
		if strings.Contains(s.args, "|") {
			args = strings.Split(s.args, "|")
		}
		var out, errs strings.Builder
		code := Run(t.Context(), args, strings.NewReader(s.stdin), &out, &errs)
		if code != s.code || out.String() != s.out || !strings.Contains(errs.String(), s.err) {
			t.Errorf("leasekeeper %q\ngot exit %d, output:\n%s\nerrors:\n%s\nwant exit %d, output:\n%s\nerrors with:\n%s", args, code, &out, &errs, s.code, s.out, s.err)
		}
	}
}

// serveNode points the commands at a server with the services that register adds.
func serveNode(t *testing.T, register func(s *grpc.Server, addr string)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, addr := rpc.NewServer(nil), listener.Addr().String()
	health.RegisterHealthServer(s, grpchealth.NewServer())
	register(s, addr)
	go func() { _ = s.Serve(listener) }()
	t.Cleanup(s.Stop)
	t.Setenv("LEASEKEEPER_ADDR", addr)
	return addr
}

// loneRange is the real state engine with no replication in front of it.
type loneRange struct {
	mu     sync.Mutex
	engine *state.Engine
	at     replica.State
	// refuse, if set, answers every request.
	refuse api.Code
}

func (*loneRange) Working() bool   { return true }
func (*loneRange) Now() clock.Wall { return clock.System{}.Now().Wall }

func (*loneRange) Admission() *admission.Controller { return admission.New(admission.Config{}) }

func (r *loneRange) Serve(req *api.Request, _ *admission.Ticket, done func(*api.Response)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	resp, err := r.run(req)
	if err != nil {
		resp = &api.Response{Error: &api.Error{Code: api.Code_CODE_INVALID, Message: err.Error()}}
	}
	done(resp)
}

func (r *loneRange) run(req *api.Request) (*api.Response, error) {
	switch shape, err := batch.Check(req); {
	case err != nil:
		return nil, err
	case r.refuse != 0:
		return &api.Response{Error: &api.Error{Code: r.refuse, Message: "refused by the test"}}, nil
	case !shape.Writes:
		return r.engine.Read(req, r.at.Desc)
	}
	return statetest.Write(r.engine, &r.at, req, clock.System{}.Now().Wall)
}

func serveKeys(t *testing.T, refuse api.Code) {
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = engine.Close() })
	desc := &ranges.Descriptor{ID: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1}}}
	serveNode(t, func(s *grpc.Server, addr string) {
		api.RegisterKVServer(s, server.New(server.Config{
			Store: &loneRange{engine: engine, at: replica.State{Desc: desc}, refuse: refuse},
			Locate: func(context.Context, *api.LocateRequest) (*api.LocateResponse, error) {
				return &api.LocateResponse{
					Ranges: []*api.LocatedRange{{Range: desc.Proto(), Holder: 1}},
					Nodes:  []*api.NodeAddress{{Id: 1, Addr: addr}},
				}, nil
			},
		}))
	})
}

func TestKeysAreWrittenReadAndDeleted(t *testing.T) {
	serveKeys(t, 0)
	runSteps(t,
		step{args: "get a/1", code: exitNo, err: "key a/1 not found"},
		step{args: "put a/1 one", out: "OK\n"},
		step{args: "put a/2", stdin: "two\n", out: "OK\n"},
		step{args: "put b -5", code: exitUsage, err: "write -- before"},
		step{args: "put --json -- b -5", out: `{"key":"b","revision":3}` + "\n"},
		step{args: "get a/2", out: "two\n"},
		step{args: "get a/1 --json", out: `{"key":"a/1","value":"one","version":1,"create_revision":1,"mod_revision":1}` + "\n"},
		step{args: "scan", out: "a/1\tone\na/2\t\"two\\n\"\nb\t-5\n"},
		step{args: "scan a/ --reverse --limit 1 --keys-only", out: "a/2\n"},
		step{args: "scan --prefix a/ --from a/2 --to z --keys-only", out: "a/2\n"},
		step{args: "scan --from b --to a --reverse", code: exitUsage, err: "--from is the lower end"},
		step{args: "scan c --json", out: "{\"kvs\":[\n]}\n"},
		step{args: "delete a/", out: "deleted 0 keys\n"},
		step{args: "delete --prefix a/ --json", out: `{"deleted":2}` + "\n"},
		step{args: "delete --all", out: "deleted 1 key\n"},
	)
}

func TestAnyBytesSurviveAndReachNoTerminal(t *testing.T) {
	serveKeys(t, 0)
	runSteps(t,
		step{args: `put --escaped k\x00\xff`, stdin: "\x1b[2J\u009b\u202e<", out: "OK\n"},
		step{args: `get --escaped k\x00\xff`, out: "\x1b[2J\u009b\u202e<"},
		step{args: "scan", out: `"k\x00\xff"` + "\t" + `"\x1b[2J\u009b\u202e<"` + "\n"},
		step{args: "scan --json", out: "{\"kvs\":[\n" +
			`{"key":{"base64":"awD/"},"value":"\u001b[2J\u009b\u202e<","version":1,"create_revision":1,"mod_revision":1}` + "\n]}\n"},
		step{args: "get \x1b[2J", code: exitNo, err: `key "\x1b[2J" not found`},
		step{args: `get --escaped k\q`, code: exitUsage, err: "bad escape"},
	)
}

func TestAnUnsetVariableCannotWidenADelete(t *testing.T) {
	serveKeys(t, 0)
	t.Setenv("LEASEKEEPER_ALL", "true")
	t.Setenv("LEASEKEEPER_PREFIX", "k")
	runSteps(t,
		step{args: "put k v", out: "OK\n"},
		step{args: "delete", code: exitUsage, err: "exactly one of"},
		step{args: "delete|", code: exitUsage, err: "the key is empty"},
		step{args: "delete|--prefix|", code: exitUsage, err: "--prefix is empty"},
		step{args: "delete|--from|a|--to|", code: exitUsage, err: "--to is empty"},
		step{args: "delete --from a", code: exitUsage, err: "both --from and --to"},
		step{args: "delete x --prefix k", code: exitUsage, err: "exactly one of"},
		step{args: "get k", out: "v"},
	)
}

func TestAVariableCannotAimTheWorkloadAtALedger(t *testing.T) {
	serveKeys(t, 0)
	runSteps(t,
		step{args: "workload ledger --merchants 3 --duration 100ms", code: exitUsage, err: "[addr dir] is required"},
		step{args: "scan"},
	)
}

func TestAWriteThatMayHaveHappenedHasItsOwnExitCode(t *testing.T) {
	serveKeys(t, api.Code_CODE_OUTCOME_UNKNOWN)
	runSteps(t, step{args: "put k v --timeout 500ms", code: exitUnknown, err: "may have happened"})
	serveKeys(t, api.Code_CODE_DISK_FULL)
	runSteps(t, step{args: "put k v", code: exitFailed, err: "refused by the test"})
}

func TestAWriteWhoseResultCannotBePrintedDoesNotCountAsFailed(t *testing.T) {
	serveKeys(t, 0)
	reader, closed := io.Pipe()
	reader.Close()
	for _, args := range [][]string{{"put", "n", "1"}, {"txn", "--json", "--then", "add n 1"}, {"delete", "other"}} {
		if code := Run(t.Context(), args, nil, closed, io.Discard); code != exitUnknown {
			t.Errorf("%q: got exit %d, want %d", args, code, exitUnknown)
		}
	}
	runSteps(t, step{args: "get n", out: "2"})
}

const post = `# One ledger post.
if   missing {m}/id/a1
then add {m}/balance -250 min 0
     add {m}/seq 1 as seq
     put {m}/e/${seq:3} "café ${seq}\n"
     put {m}/id/a1 {"seq":${seq}}
else get {m}/id/a1
`

const posted = `add {m}/balance -250 min 0 -> 50
add {m}/seq 1 as seq -> 1
put {m}/e/${seq} "café ${seq}\n" -> OK
put {m}/id/a1 {"seq":${seq}} -> OK
`

func TestAPostAppliesOnceAndOnlyAboveItsFloor(t *testing.T) {
	serveKeys(t, 0)
	runSteps(t,
		step{args: "txn", stdin: post, code: exitNo, err: "nothing was changed"},
		step{args: "txn|--then|add {m}/balance +300|--json", out: `{"succeeded":true,"revision":1,"results":[{"op":"add {m}/balance +300","sum":"300"}]}` + "\n"},
		step{args: "txn", stdin: post, out: posted},
		step{args: "txn", stdin: post, code: exitNo, out: "get {m}/id/a1 -> 1 key\n  {m}/id/a1  {\"seq\":1}\n", err: "a condition failed: missing {m}/id/a1"},
		step{args: "get {m}/e/001", out: "café 1\n"},
		step{
			args: "txn|--if|value {m}/seq = 1|--if|version {m}/balance > 1|--then|put {m}/x '${seq}'|--then|scan {m}/ reverse limit 1|--then|delete-prefix {m}/e/",
			out:  "put {m}/x ${seq} -> OK\nscan {m}/ reverse limit 1 -> 1 key, and stopped at a limit\n  {m}/x  ${seq}\ndelete-prefix {m}/e/ -> deleted 1 key\n",
		},
		step{args: "txn", stdin: "add {a}/x 1 as n\nput {b}/x ${n}", code: exitFailed, err: "a sum from another key group"},
	)
}

func TestATransactionIsReadHoweverItWasSaved(t *testing.T) {
	wide := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(post)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for name, file := range map[string]string{
		"Notepad":         "\ufeff" + strings.ReplaceAll(post, "\n", "\r\n"),
		"PowerShell":      string(wide),
		"carriage return": strings.ReplaceAll(post, "\n", "\r"),
		"pasted":          strings.ReplaceAll(post, "  ", "\u00a0\t"),
		"shouted":         strings.NewReplacer("if ", "IF:\n\n", "then", "Then").Replace(post),
	} {
		t.Run(name, func(t *testing.T) {
			serveKeys(t, 0)
			runSteps(t, step{args: "put {m}/balance 300", out: "OK\n"}, step{args: "txn", stdin: file, out: posted})
		})
	}
}

func TestATransactionThatCouldBeMisreadIsRefused(t *testing.T) {
	serveKeys(t, 0)
	for file, want := range map[string]string{
		"":                                "the transaction is empty",
		"\nput k two words":               "line 2: words is one word too many",
		"put k #fff":                      "a word is missing",
		"put k “v”":                       "typographic quote",
		"put k \"v":                       "not closed",
		"put k \"a\"b":                    "a space must follow",
		`put k "C:\dir"`:                  "bad escape",
		"put k caf\xe9":                   "not UTF-8",
		"\xff\xfep\x00u\x00t":             "cut short",
		"put k\u200b v":                   "invisible character",
		"add k 1,000":                     "not a whole number",
		"add k 1 min 0 min 5":             "min is one word too many",
		"put k ${n}":                      "no earlier add",
		"add k 1 as n\ndelete k${n}":      "only in a get or a put",
		"if version k >= 1":               ">= is not one of",
		"if exists k\nput k v":            "'then' before the operations",
		"put k v\nif exists k":            `"if" comes after "then"`,
		"put k v\nelse get k":             "else would never run",
		"delete-prefix k":                 "whole key group",
		"add k 1 as n\nadd k 1 as n":      "two adds are named n",
		"scan {m}/ limit 0":               "1 or more",
		"if exists k\nthen update k to v": "update is not an operation",
	} {
		runSteps(t, step{args: "txn", stdin: file, code: exitUsage, err: want})
	}
	runSteps(t, step{args: "scan"})
}
