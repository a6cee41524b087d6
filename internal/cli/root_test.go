package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandHasAnExample(t *testing.T) {
	var check func(*cobra.Command)
	check = func(cmd *cobra.Command) {
		if cmd.Short == "" || !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%q lacks a summary, or an example of itself: %q", cmd.CommandPath(), cmd.Example)
		}
		for _, sub := range cmd.Commands() {
			check(sub)
		}
	}
	check(newRoot())
}

func TestHelpNamesTheCertificateThatACommandNeeds(t *testing.T) {
	for command, clientWillDo := range map[string]bool{
		"get": true, "txn": true, "workload ledger": true,
		"backup": false, "restore": false, "init": false, "status": false, "node drain": false,
	} {
		cmd, _, err := newRoot().Find(strings.Fields(command))
		if err != nil {
			t.Fatal(err)
		}
		if help := cmd.Flag("certs").Usage; strings.Contains(help, "client's") != clientWillDo || !strings.Contains(help, "admin's") {
			t.Errorf("%s: --certs is %q", command, help)
		}
	}
}

func TestAMistypedCommandLineFails(t *testing.T) {
	serveKeys(t, 0)
	runSteps(t,
		step{args: "node dran 4", code: exitUsage, err: "did you mean drain?"},
		step{args: "statos --json", code: exitUsage, err: "did you mean status?"},
		step{args: "get", code: exitUsage, err: "too few arguments"},
		step{args: "put k two words", code: exitUsage, err: `unexpected argument "words"`},
		step{args: "get k --addr localhost", code: exitUsage, err: "is not HOST:PORT"},
		step{args: "node drain four", code: exitUsage, err: "not a node's ID"},
		step{args: "range show east/", code: exitUsage, err: "write --key 'east/'"},
		step{args: "range list --only broken", code: exitUsage, err: "at-risk, away, no-lease, region-bound"},
		step{args: "placement set east/ ,", code: exitUsage, err: "at least one region"},
	)
}

func TestAFlagBeforeACommandsLastWordIsRefused(t *testing.T) {
	serveKeys(t, 0)
	for _, line := range []string{"--json status --check", "ledger --json transfer --id pay --leg east/1=-5 --leg east/2=5", "upgrade --finalize", "node --confirm 3"} {
		runSteps(t, step{args: line, code: exitUsage, err: "put flags after its last word"})
	}
}

func TestNoFlagIsDroppedInSilence(t *testing.T) {
	serveKeys(t, 0)
	runSteps(t,
		step{args: "delete --prefix a/ --prefix c/", code: exitUsage, err: "--prefix takes one value"},
		step{args: "ledger post east/1 --id s1 --amount 100 --id s2 --amount 7", code: exitUsage, err: "--id takes one value"},
		step{args: "ledger reconcile --all --prefix east/ --prefix west/", code: exitUsage, err: "--prefix takes one value"},
		step{args: "node safe-to-stop --node 1 --node 5", code: exitUsage, err: "--node takes one value"},
		step{args: "ledger post east/2 --id z --amount=-999 --data --floor=0", code: exitUsage, err: "--data has no value"},
		step{args: "delete --prefix=--json --prefix=--json --timeout 1m --timeout 2m", out: "deleted 0 keys\n"},
	)
}

func TestAnEmptyBoundReleasesNoLostKeys(t *testing.T) {
	serveKeys(t, 0)
	for _, flag := range []string{"--prefix", "--from", "--to"} {
		runSteps(t, step{args: "lost release --confirm " + flag + "=", code: exitUsage, err: flag + " is empty"})
	}
}

func TestAFlagBeatsItsVariable(t *testing.T) {
	serveKeys(t, 0)
	t.Setenv("LEASEKEEPER_JSON", "true")
	runSteps(t,
		step{args: "delete k", out: `{"deleted":0}` + "\n"},
		step{args: "delete k --json=false", out: "deleted 0 keys\n"},
	)
	t.Setenv("LEASEKEEPER_TIMEOUT", "soon")
	runSteps(t, step{args: "get k", code: exitUsage, err: "LEASEKEEPER_TIMEOUT"})
}
