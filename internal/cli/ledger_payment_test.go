package cli

import "testing"

func TestAPaymentIsFoundAndReversed(t *testing.T) {
	serveLedger(t)
	const sale = "ledger transfer --leg east/1=-100 --leg west/2=100 --ref a,b --metadata k=v=w --data beans --id "
	runSteps(t,
		step{args: "ledger open west/2 --currency EUR", out: "west/2 is open, with a balance of 0 EUR\n"},
		step{args: sale + "a", out: "east/1: entry 1 left a balance of -100\nwest/2: entry 1 left a balance of 100\n"},
		step{args: sale + "b", code: exitNo, err: "(conflict)"},
		step{args: sale + "b --json", code: exitNo, err: `{"error":"conflict"`},
		step{args: sale + "b --metadata k=x", code: exitUsage, err: "once for each key"},
		step{args: "ledger reverse west/2 --of a --id r --leg west/2=-30 --leg east/1=30", out: "west/2: entry 2 left a balance of 70\neast/1: entry 2 left a balance of -70\n"},
		step{args: "ledger reverse west/2 --of a --id s", code: exitNo, err: "(exceeds-original): 70 of 100 is left in east/1"},
		step{args: "ledger reverse west/2 --of a --id r", code: exitNo, err: "(conflict)"},
		step{args: "ledger reverse west/2 --of b --id s --json", code: exitFailed, err: `{"error":"not-found"`},
		step{args: "ledger show --ref a,b", out: "id         a\neffective  2020-03-01\nleg        east/1=-100\nleg        west/2=100\ndata       beans\nref        a,b\nmetadata   k=v=w\nreversal   r: east/1=30 west/2=-30\n"},
		step{args: "ledger show east/1 --id r --json", out: `{"id":"r","legs":[{"account":"west/2","amount":"-30"},{"account":"east/1","amount":"30"}],"time":"2020-03-01T12:00:00Z","effective":"2020-03-01",` +
			`"transfer":"66c49bdaeb1b403faf728ac7807e07a3","reverses":{"account":"east/1","id":"a"},"reversals":[]}` + "\n"},
		step{args: "ledger show --ref other", code: exitFailed, err: "no transfer has this reference"},
		step{args: "ledger show east/1 --ref a,b", code: exitUsage, err: "either"},
		step{args: "ledger show --id a", code: exitUsage, err: "either"},
	)
}

func TestAHoldIsCapturedInPartsChangedAndListed(t *testing.T) {
	serveLedger(t)
	runSteps(t,
		step{args: "ledger open west/2 --currency EUR", out: "west/2 is open, with a balance of 0 EUR\n"},
		step{args: "ledger holds east/1 --json", out: `{"holds":[]}` + "\n"},
		step{args: "ledger holds east/2", code: exitFailed, err: "no such account"},
		step{args: "ledger hold east/1 --id h --amount 500 --for 1h", out: "east/1: hold h is open until 2020-03-01T13:00:00Z\n"},
		step{args: "ledger capture east/1 --hold h --id a --leg west/2=200 --keep-open", out: "east/1: entry 1 left a balance of -200\nwest/2: entry 1 left a balance of 200\n"},
		step{args: "ledger holds east/1 --json", out: `{"holds":[{"id":"h","amount":"300","expires":"2020-03-01T13:00:00Z"}]}` + "\n"},
		step{args: "ledger adjust-hold east/1 --hold h --id x --amount 400 --floor 0", code: exitNo, err: "declined"},
		step{args: "ledger adjust-hold east/1 --hold h --id y --amount 0 --for 2h", code: exitUsage, err: "above zero"},
		step{args: "ledger adjust-hold east/1 --hold h --id y", code: exitUsage, err: "a time, or both"},
		step{args: "ledger adjust-hold east/1 --hold h --id y --amount 400 --for 2h", out: "east/1: hold h is open for 400 until 2020-03-01T14:00:00Z\n"},
		step{args: "ledger void east/1 --hold h", out: "east/1: hold h is voided\n"},
		step{args: "ledger adjust-hold east/1 --hold h --id y --amount 400", out: "east/1: hold h is voided (changed earlier)\n"},
		step{args: "ledger adjust-hold east/1 --hold h --id z --amount 400", code: exitNo, err: "already voided"},
	)
}
