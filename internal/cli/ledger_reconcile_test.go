package cli

import (
	"regexp"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

func TestReconcileDoesNotPassWithoutCheckingAnything(t *testing.T) {
	serveLedger(t)
	runSteps(t,
		step{args: "ledger reconcile --all --prefix east/1", out: "accounts that add up: 1, entries: 0\n"},
		step{args: "ledger reconcile --all --prefix eats/", code: exitFailed, err: `no account starts with "eats/"`},
	)
}

func TestReconcileGoesOnAfterAnAccount(t *testing.T) {
	serveLedger(t)
	outputOf(t, "ledger open west/2 --currency EUR", "ledger post west/2 --id a --amount 5")
	runSteps(t,
		step{args: "ledger reconcile --all", out: "accounts that add up: 2, entries: 1\n"},
		step{args: "ledger reconcile --all --after east/1", out: "accounts that add up: 1, entries: 1\n"},
		step{args: "ledger reconcile --all --after east", code: exitUsage, err: "is not an account"},
	)
}

func TestReconcileNamesATransferWhoseReferenceWasTakenAgainUntilThatIsSettled(t *testing.T) {
	const transfer = "ledger transfer --ref psp:1 --leg east/1=-5 --leg west/2=5 --id "
	r := serveLedger(t)
	outputOf(t, "ledger open west/2 --currency EUR", transfer+"first")
	if _, err := client.Through(r.do).DeleteRange(t.Context(), client.Prefix(account.RefKeys)); err != nil {
		t.Fatal(err)
	}
	outputOf(t, transfer+"second", transfer+"first")
	var out strings.Builder
	code := Run(t.Context(), strings.Fields("ledger reconcile --all"), nil, &out, &out)
	named := regexp.MustCompile(`transfer first .* shares a reference .* ID (\S+)`).FindStringSubmatch(out.String())
	if code != exitNo || named == nil {
		t.Fatalf("it exited %d with %s", code, &out)
	}
	outputOf(t, "ledger post east/1 --amount 0 --id "+named[1], "ledger reconcile --all")
}

func TestReconcileNamesTheTransfersThatARecoveryHasTorn(t *testing.T) {
	const transfer = "ledger transfer --id pay --leg east/1=-5 --leg west/2=5"
	r := serveLedger(t)
	outputOf(t, "ledger open west/2 --currency EUR", transfer)
	if _, err := client.Through(r.do).DeleteRange(t.Context(), client.Prefix("west/")); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	code := Run(t.Context(), strings.Fields("ledger reconcile --all"), nil, &out, &out)
	if code != exitNo || !regexp.MustCompile(`transfer pay .*east/1.* -5`).MatchString(out.String()) {
		t.Errorf("it exited %d with %s", code, &out)
	}
	outputOf(t, "ledger open west/2 --currency EUR", transfer, "ledger reconcile --all")
}
