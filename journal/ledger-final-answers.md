# Recording a transfer's refusal

## The problem

The manual called `declined`, `conflict`, `closed` and `hold-ended` final. Only a decline was recorded, and only in the first leg's account. The other three were worked out afresh on each repeat, from whichever account came first.
Each cause lasts for good, but a second can come true later and be found first. An independent test of the ledger, by a model, [changed final answers](bugs/final-answers-change.md) by plain use.

## The rule

One transaction records a refusal in every account of the transfer that is not closed, on condition that none has a record of the ID or an earlier refusal. The caller is told only once that has committed.

- A closed account is left alone. Its answers are stable because nothing is ever written there, and a record would turn a post's `closed` into `conflict`.
- The set of accounts that are not closed only shrinks, so any two such transactions share an account, and one of them fails.
- A conflict needs no record. The record that causes it stays, and fails the conditions of every later refusal.
- An account that is not open cannot take a record, so `no-account` comes before `closed`.

## Options

| Option | Verdict |
|---|---|
| Rank the answers, and record nothing | No order works. Each of the three can come true after either of the others |
| Record in one account, such as the lowest | It may be closed, and the ID would stay free in the account that was short |
| Record `closed` and `hold-ended` under the ID, in a new form | Release 0.3 reads an unknown form as damage, and its package lives on in users' programs, which no cluster version reaches |
| The same, as a decline with another digest | Release 0.3 would answer `conflict`. It would also break a program that pays by a plain transfer with the same ID once a hold has expired |
| **A decline under the ID, and the other two as a note beside it** | Release 0.3 reads and archives both, and answers as it did |
| Record `no-account`, `currency` and `not-found` too | The manual says to open the account and try again, which would stop working. [Clients stopped calling them final](bugs/a-refused-call-applies-later.md) instead |

Leaving the ID free turned out to give the safe way to repeat [a lost capture whose hold has expired](bugs/a-lost-capture-outlasts-its-hold.md).

## Cost

A transfer that succeeds costs what it did. A refusal takes one more read of each account, and a transaction over all of them where a decline took one write. A decline stores two records in each account, where it stored one in all.
A repeat of a transfer reads each leg's entry too. A refusal now needs room on the disks of all its accounts.

## Tests

`TestEveryAnswerIsThatOfASequentialModel` reuses a few IDs across posts, transfers, captures and accounts, with closes, expiries and archiving between. It failed at step 17 of its first seed before the change. It passed 600 seeds, of 83,000 calls, after it.
`TestCopiesOfARefusedCallAgreeWhateverComesBetween` puts a second obstacle and another copy before each request of a call.
