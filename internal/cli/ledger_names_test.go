package cli

import (
	"strings"
	"testing"
)

func TestAccountsThatHaveNames(t *testing.T) {
	serveLedger(t)
	const shop, reserve, neighbour = "east/acct_1", "east/acct_1/reserve", "east/acct_12"
	runSteps(t,
		step{args: "ledger open " + reserve + " --currency EUR --floor 0", out: reserve + " is open, with a balance of 0 EUR, with a floor of 0\n"},
		step{args: "ledger open east/42.0 --currency EUR", code: exitUsage, err: "is not an account"},
		step{args: "ledger open east/" + strings.Repeat("a", 124) + " --currency EUR", code: exitUsage, err: "up to 128"},
	)
	outputOf(t, "ledger open "+shop+" --currency EUR", "ledger open "+neighbour+" --currency EUR",
		"ledger transfer --id sale --leg east/1=-100 --leg "+shop+"=90 --leg "+reserve+"=10", "ledger hold "+reserve+" --id h --amount 4 --for 10m")
	runSteps(t,
		step{args: "ledger import -", stdin: "account,id,amount\n" + neighbour + ",a,7\n", out: "1 row posted, 0 posted earlier, 0 refused\n"},
		step{args: "ledger balance " + shop, out: "90 EUR\n"},
		step{args: "ledger balance " + reserve + " --json", out: `{"balance":"10","held":"4","available":"6","floor":"0"}` + "\n"},
		step{args: "ledger balance east/acct_1/other", code: exitFailed, err: "east/acct_1/other is not open"},
	)
	for args, want := range map[string]string{
		"ledger trial-balance --json --prefix " + shop:       `{"totals":{"EUR":"90"},"accounts":"1"`,
		"ledger trial-balance --json --prefix " + shop + "/": `{"totals":{"EUR":"100"},"accounts":"2"`,
		"ledger trial-balance --json":                        `{"totals":{"EUR":"7"},"accounts":"4"`,
		"ledger reconcile --all":                             "accounts that add up: 4",
		"ledger statement --csv " + reserve:                  "\n" + reserve + ",1,",
	} {
		if got := outputOf(t, args); !strings.Contains(got, want) {
			t.Errorf("%s printed %q, which lacks %q", args, got, want)
		}
	}
}
