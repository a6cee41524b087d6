package cli

import (
	"strings"
	"testing"
)

func TestTheBooksFromBackdatingToClosing(t *testing.T) {
	serveLedger(t)
	const transfer = "ledger transfer --leg east/1=-5 --leg west/2=5 "
	outputOf(t, "ledger open west/2 --currency EUR", "ledger post east/1 --id p --amount 100 --effective 2020-01-31", transfer+"--id a --effective 2020-02-29", transfer+"--id b")
	runSteps(t,
		step{args: "ledger books set --zone Mars/Olympus", code: exitUsage, err: "is not a time zone"},
		step{args: "ledger books set --zone Pacific/Kiritimati --json", out: `{"zone":"Pacific/Kiritimati","strict":false,"closed_through":"","today":"2020-03-02"}` + "\n"},
		step{args: "ledger books set --zone UTC --json", out: `{"zone":"UTC","strict":false,"closed_through":"","today":"2020-03-01"}` + "\n"},
		step{args: "ledger close-period 2020-03-01", code: exitUsage, err: "only a day that is over"},
		step{args: "ledger close-period 29/02/2020", code: exitUsage, err: "is not a date"},
		step{args: "ledger close-period 2020-02-29 --json", out: `{"zone":"UTC","strict":false,"closed_through":"2020-02-29","today":"2020-03-01"}` + "\n"},
		step{args: transfer + "--id c --effective 2020-02-29 --json", code: exitNo, err: `"error":"period-closed"`},
		step{args: transfer + "--id c --effective 2020-02-29", code: exitNo, err: "period-closed"},
		step{args: transfer + "--id c --effective 2020-03-02", code: exitUsage, err: "has yet to come"},
		step{args: transfer + "--id c --effective 1970-01-01", code: exitUsage, err: "from 1970-01-02"},
		step{args: "ledger balance east/1 --at 2020-01-30", out: "0 EUR\n"},
		step{args: "ledger balance east/1 --at 2020-02-29 --json", out: `{"balance":"95","held":"0","available":"95"}` + "\n"},
		step{args: "ledger balance east/1", out: "90 EUR\n"},
	)
	if got := outputOf(t, "ledger trial-balance --prefix west/ --at 2020-02-29 --json"); !strings.HasPrefix(got, `{"totals":{"EUR":"5"},"accounts":"1"`) {
		t.Errorf("the trial balance is %s", got)
	}
}

func TestAnImportBringsItsHistoryWithItsDates(t *testing.T) {
	serveLedger(t)
	outputOf(t, "ledger open west/2 --currency EUR", "ledger open west/3 --currency USD", "ledger books set --zone America/New_York")
	const columns = "account,id,amount,kind,time,effective\n"
	const history = columns + `east/1,day,1,post,2019-04-01,
east/1,evening,10,post,2019-04-01 03:00,
east/1,ahead,100,post,2031-01-01,
east/1,t,-1000,transfer,2019-04-02,2019-03-30
west/2,t,1000,transfer,2019-04-02,2019-03-30
`
	runSteps(t,
		step{args: "ledger import -", stdin: history + "east/1,x,1,post,,2020-03-02\n", code: exitUsage, err: "line 7: the effective date 2020-03-02 has yet to come"},
		step{args: "ledger import -", stdin: history + "east/1,x,1,transfer,,\nwest/3,x,-1,transfer,,\n", code: exitFailed, err: "line 7: the transfer"},
		step{args: "ledger import -", stdin: history, out: "5 rows posted, 0 posted earlier, 0 refused\n"},
		step{args: "ledger balance west/2 --at 2019-03-30", out: "1000 EUR\n"},
		step{args: "ledger balance east/1 --at 2019-03-31", out: "-990 EUR\n"},
		step{args: "ledger balance east/1 --at 2020-02-29", out: "-989 EUR\n"},
		step{args: "ledger balance east/1 --at 2020-03-01", out: "-889 EUR\n"},
	)
	outputOf(t, "ledger close-period 2019-12-31")
	runSteps(t, step{
		args: "ledger import -", stdin: history + "east/1,x,1,post,2019-05-05,\neast/1,y,1,transfer,,2019-05-05\nwest/2,y,-1,transfer,,2019-05-05\n",
		out: "0 rows posted, 5 posted earlier, 3 refused\n", code: exitNo, err: "line 8: the ID y of west/2 is effective on a day that has been closed",
	})
}

func TestAnAccountsRulesAndStrictBooks(t *testing.T) {
	serveLedger(t)
	const pay = "ledger transfer --leg west/2=-60 --leg east/1=60 --id "
	runSteps(t,
		step{args: "ledger open west/2 --currency EUR --floor=-100", out: "west/2 is open, with a balance of 0 EUR, with a floor of -100\n"},
		step{args: "ledger open west/2 --currency EUR --floor=-200", code: exitUsage, err: "cannot lower"},
		step{args: "ledger freeze west/3", code: exitFailed, err: "west/3 is not open"},
		step{args: "ledger freeze west/2 --json", out: `{"account":"west/2","currency":"EUR","closed":false,"floor":"-100","frozen":true}` + "\n"},
		step{args: pay + "a --json", code: exitFailed, err: `"error":"frozen"`},
		step{args: "ledger balance west/2", out: "0 EUR, with a floor of -100, frozen\n"},
	)
	outputOf(t, "ledger unfreeze west/2", pay+"a")
	runSteps(t,
		step{args: pay + "b", code: exitNo, err: "below the floor"},
		step{args: "ledger import -", stdin: "account,id,amount,kind\nwest/2,x,-90,post\nwest/2,y,90,transfer\neast/1,y,-90,transfer\n", code: exitUsage, err: "line 3: west/2 has a floor"},
		step{args: "ledger lower-floor west/2 --floor=-120", out: "west/2 is open, with a balance of -60 EUR, with a floor of -120\n"},
		step{args: "ledger books set --strict --json", out: `{"zone":"UTC","strict":true,"closed_through":"","today":"2020-03-01"}` + "\n"},
		step{args: "ledger post east/1 --id p --amount 1", code: exitUsage, err: "the books are strict"},
	)
	outputOf(t, pay+"c", "ledger books set --strict=false", "ledger post east/1 --id p --amount 1")
}
