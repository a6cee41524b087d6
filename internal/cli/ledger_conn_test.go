package cli

import (
	"testing"

	"google.golang.org/grpc"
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

func TestALedgerCommandSaysThatANodeLacksItsCall(t *testing.T) {
	earlier := serveNode(t, func(*grpc.Server, string) {})
	runSteps(t, step{args: "ledger balance east/1 --addr " + earlier, code: exitFailed, err: "runs an earlier release"})
}
