package cli

import "testing"

func TestAnAccountsNameIsNotTakenForAKey(t *testing.T) {
	serveKeys(t, 0)
	for _, line := range []string{
		"placement set west/7 east --wait", "placement unset west/7", "lease explain --key west/7", "lease transfer --key west/7 --to 2",
		"range show --key west/7", "range list --prefix west/7", "lease list --from west/7", "scrub --key west/7",
		"lost release --confirm --prefix west/7",
	} {
		runSteps(t,
			step{args: line, code: exitUsage, err: "write 'west/{00000007}' for the account, or 'west/{00000007' for a prefix"},
			// The node has only keys, so this shows that the command has gone on to call it.
			step{args: line + " --escaped", code: exitFailed, err: "unknown service"},
		)
	}
	runSteps(t,
		step{args: "init -", stdin: "place west/7 east", code: exitUsage, err: `line 1: "west/7" looks like an account's name, which is not a key: write "west/{00000007"`},
		step{args: "init -", stdin: "place 'west/7' east\nsplit users/1000", code: exitFailed, err: "unknown service"},
	)
	if got := outputOf(t, "put west/7 plain", "get west/7"); got != "plain" && got != "plain\n" {
		t.Errorf("the plain key has %q", got)
	}
}
