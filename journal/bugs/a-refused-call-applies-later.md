# A client reported a refusal, and its own earlier copy then applied

**Found by** an independent test of the clients, by a model.

## How it showed

With 2 s of delay to its first node, the Node.js client sent a transfer to a second node too, and reported that one's `no-account` as final. The caller opened the account and paid under a new ID. The first copy then arrived, and the payee was paid twice.
A close that had got `not-empty` likewise closed the account later.

## Cause

Nothing records those errors, so they speak only for one copy. The `ledger` commands made the same mistake after an attempt of unknown outcome, and the manual's recipe for other languages did not mention it.

## Fix

Only `declined`, `conflict`, `closed` and `hold-ended` are final. After any other refusal of a write, the client sends no more copies and waits for those in flight. If one was cancelled or has no known outcome, it reports `outcome-unknown`, and the commands exit with 4.
Recording these errors [was rejected](../ledger-final-answers.md), and a close has no ID to record one under.

## Cost

While its first node is paused, the Node.js client reports a mistyped account only at the deadline, as the cause of `outcome-unknown`. The next call starts at the node that answered.

## Tests

The table in `examples/node/ledger.test.js`, and `TestAnErrorThatIsNotFinalSaysNothingOfAnEarlierAttempt`.
