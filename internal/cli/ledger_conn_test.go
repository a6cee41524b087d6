package cli

import (
	"testing"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/ledgerapi"
)

func TestAnErrorThatIsNotFinalSaysNothingOfAnEarlierAttempt(t *testing.T) {
	r := serveLedger(t)
	runSteps(t, step{args: "ledger post east/1 --id a --amount 5", out: "east/1: entry 1 left a balance of 5\n"})
	r.loseAnswers(1)
	runSteps(t,
		step{args: "ledger close east/1", code: exitUnknown, err: "has a balance of 5"},
		step{args: "ledger close east/1", code: exitFailed, err: "has a balance of 5"},
	)
}

func TestALedgerCommandPassesOverNodesThatLackItsCall(t *testing.T) {
	r, earlier := serveLedger(t), serveNode(t, func(*grpc.Server, string) {})
	for range 3 {
		earlier += "," + serveNode(t, func(*grpc.Server, string) {})
	}
	current := serveNode(t, func(s *grpc.Server, _ string) { ledgerapi.Register(s, ledgerapi.New("", r.do, nil)) })
	for range 5 {
		runSteps(t, step{args: "ledger balance east/1 --addr " + earlier + "," + current, out: "0 EUR\n"})
	}
	runSteps(t, step{args: "ledger balance east/1 --addr " + earlier, code: exitFailed, err: "runs an earlier release"})
}
