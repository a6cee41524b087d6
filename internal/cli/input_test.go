package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestALoneDeletePrefixDeletesAllOrNothing(t *testing.T) {
	serveKeys(t, 0)
	for first := 0; first < batch.MaxDeleteKeys; first += 1000 {
		var puts strings.Builder
		for i := range 1000 {
			fmt.Fprintf(&puts, "put {m}/e/%05d x\n", first+i)
		}
		if code := Run(t.Context(), []string{"txn"}, strings.NewReader(puts.String()), io.Discard, t.Output()); code != 0 {
			t.Fatal("exit", code)
		}
	}
	runSteps(t,
		step{args: "put {m}/z one-too-many", out: "OK\n"},
		step{args: "txn|--then|delete-prefix {m}/", code: exitFailed, err: "more than the limit of 10000 keys"},
		step{args: "txn|--then|delete-prefix {m}/e/", out: "delete-prefix {m}/e/ -> deleted 10000 keys\n"},
	)
}

func TestAMiswrittenPlaceholderIsNotStoredAsText(t *testing.T) {
	serveKeys(t, 0)
	post := func(key string) string { return "txn|--then|add {m}/seq 1 as seq|--then|put " + key + " x" }
	for _, key := range []string{"{m}/${seq:}", "{m}/${seq:200}", "{m}/${seq:%020d}", "{m}/${seq:20", `"{m}/${seq: 20}"`, "{m}/${seq:-20}", "{m}/${seq}${", "{m}/$seq"} {
		runSteps(t, step{args: post(key), code: exitUsage, err: "use single quotes"})
	}
	runSteps(t,
		step{args: post("{m}/${seq:003}"), out: "add {m}/seq 1 as seq -> 1\nput {m}/${seq} x -> OK\n"},
		step{args: post("'{m}/${seq:}$seq'"), out: "add {m}/seq 1 as seq -> 2\nput {m}/${seq:}$seq x -> OK\n"},
		step{args: post("{m}/$5"), out: "add {m}/seq 1 as seq -> 3\nput {m}/$5 x -> OK\n"},
		step{args: "scan --keys-only", out: "{m}/$5\n{m}/${seq:}$seq\n{m}/001\n{m}/seq\n"},
	)
}

func TestACommentEndsWithItsLine(t *testing.T) {
	serveKeys(t, 0)
	runSteps(t,
		step{args: "txn|--then|add {m}/a -5 # debit\nadd {m}/b 5", code: exitUsage, err: "one word too many"},
		step{args: "txn|--then|add {m}/a -5 # debit\n  min 0", code: exitNo, err: "nothing was changed"},
		step{args: "txn", stdin: "add {m}/a -5 # debit\u2028add {m}/b 5", code: exitUsage, err: "one word too many"},
		step{args: "scan"},
	)
}

func TestAnEscapedKeyKeepsBytesThatAreNotUTF8(t *testing.T) {
	serveKeys(t, 0)
	runSteps(t,
		step{args: "put --escaped caf\xe9\\x00 first", out: "OK\n"},
		step{args: "put --escaped caf\xe8\\x00 second", out: "OK\n"},
		step{args: "put --escaped café\\u00e9\\xe9 third", out: "OK\n"},
		step{args: "put --escaped caf\\\xe9 fourth", code: exitUsage, err: "bad escape"},
		step{args: "scan", out: `"caféé\xe9"` + "\tthird\n" + `"caf\xe8\x00"` + "\tsecond\n" + `"caf\xe9\x00"` + "\tfirst\n"},
	)
}

func TestTheEnvironmentDoesNotChooseWhatIsListed(t *testing.T) {
	serveKeys(t, 0)
	t.Setenv("LEASEKEEPER_LIMIT", "1")
	t.Setenv("LEASEKEEPER_REVERSE", "true")
	runSteps(t,
		step{args: "put a 1", out: "OK\n"},
		step{args: "put b 2", out: "OK\n"},
		step{args: "scan", out: "a\t1\nb\t2\n"},
	)
	for _, command := range []string{"range list", "lease list"} {
		cmd, _, err := newRoot().Find(strings.Fields(command))
		if err != nil || readEnvironment(cmd.Flags()) != nil || cmd.Flag("limit").Changed {
			t.Errorf("%s takes its limit from the environment: %v", command, err)
		}
	}
}

func TestTheExampleThatMovesAMerchantMovesItsArchive(t *testing.T) {
	for _, cmd := range []*cobra.Command{newPlacementSetCommand(), newPlacementUnsetCommand()} {
		prefix := strings.Split(cmd.Example, "'")[1]
		for _, key := range []string{"east/{00000042}/balance", "east/{00000042~e/1"} {
			if !strings.HasPrefix(key, prefix) {
				t.Errorf("the prefix %q in the help of %s leaves out %q", prefix, cmd.Name(), key)
			}
		}
	}
}

func TestAnUnbracedNameIsRefusedWhereverItStands(t *testing.T) {
	serveKeys(t, 0)
	for _, rest := range []string{
		"entry-no|--then|put {m}/$entry-no x", "seq|--then|put {m}/$seq_a x", "seq|--then|add {m}/$seq 1", "seq|--then|delete {m}/$seq",
	} {
		runSteps(t, step{args: "txn|--then|add {m}/seq 1 as " + rest, code: exitUsage, err: "use single quotes"})
	}
}
