package transact

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// slowTransfer has a driver that awaits the votes of a transfer from a to b, and the driver of b's holder, whose steps come to that node first.
func slowTransfer(t *testing.T) (driver, holder *scripted, ofB *txn.Record) {
	driver, holder = newScripted(t), newScripted(t)
	driver.request = transferOf(1, "a", "b")
	driver.submit()
	driver.expectSent("PREPARE a/{00000000} PREPARE b/{00000001}")
	send := holder.cfg.Send
	holder.cfg.Send = func(req *api.Request, done func(*api.Response)) {
		if driven := driver.Driven(req); driven != nil {
			done(driven)
		} else {
			send(req, done)
		}
	}
	driver.record.Part = batch.TransactionOf(driver.request.Batch).Parts[1]
	return driver, holder, driver.record
}

func TestAnOverdueLegIsLeftToItsDriverForAsLongAsThatIsAtWork(t *testing.T) {
	driver, holder, record := slowTransfer(t)
	for range 3 {
		holder.Finish(record, true)
		holder.expectSent("")
	}
	driver.pending["PREPARE a/{00000000}"](declined())
	driver.pending["PREPARE b/{00000001}"](yes())

	holder.Finish(record, true)
	holder.expectSent("INQUIRE a/{00000000}")
	holder.pending["INQUIRE a/{00000000}"](declined())
	holder.expectSent("ABORT b/{00000001}")
}

func TestTheOtherPartsAreAskedIfTheFirstCannotBeReached(t *testing.T) {
	_, _, record := slowTransfer(t)
	holder := newScripted(t)
	holder.Finish(record, true)
	holder.pending["INQUIRE a/{00000000}"](failure(api.Code_CODE_UNAVAILABLE, ""))
	holder.expectSent("INQUIRE a/{00000000} INQUIRE b/{00000001}")
}

func TestALegThatKeepsAnOlderTransactionWaitingIsNotLeftToItsDriver(t *testing.T) {
	_, holder, record := slowTransfer(t)
	holder.Finish(record, false)
	holder.expectSent("INQUIRE a/{00000000} INQUIRE b/{00000001}")
}

func TestTransfersAreRefusedForTheAgeOfAnAccountsBacklogAndNotForItsLength(t *testing.T) {
	s := newScripted(t)
	for n := range 2 * maxAwaited {
		if s.request = transferOf(n, "a", "fees"); n == maxAwaited {
			s.now = s.now.Add(lateLeg)
		}
		if s.submit(); s.outcome != nil {
			t.Fatalf("transfer %d got %v", n, s.outcome)
		}
	}
	s.now, s.request, s.sent = s.now.Add(1), transferOf(2*maxAwaited, "b", "fees"), nil
	if s.submit(); s.outcome.GetError().GetCode() != api.Code_CODE_OVERLOADED {
		t.Errorf("a transfer behind a late backlog got %v", s.outcome)
	}
	s.expectSent("")
}

func TestOnlyTheLegsAndClaimsOfATransferWaitForItsDriver(t *testing.T) {
	for group, want := range map[string]string{account.RefKey("order-1"): "", "a/{00000000~reversed/name": "", "stock}": "INQUIRE a/{00000000} INQUIRE b/{00000001}"} {
		_, holder, record := slowTransfer(t)
		record.Group, record.Part = []byte(group), &api.Part{Batch: new(api.Batch)}
		holder.Finish(record, true)
		holder.expectSent(want)
	}
}
