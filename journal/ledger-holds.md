# Holds

## The problem

With 0.2, an authorization had to be a real debit, and took 62 lines and a sweeper to undo. Floors must apply to the balance less what is held, in posts and in commuting
legs alike, and a plain post must not pay for that.

## Where the held amount goes

Only the chosen option was built.

| Option | Verdict |
|---|---|
| A seventh field in the head, and bounds on the difference of two fields | One batch for every account. But escrow would have to learn differences, and 0.2 could not even read the account |
| A key for the held amount, which a floor's caller reads and then tests | The test locks that key, so holds and debits of one account would wait for each other. 0.2's posts would spend held money |
| **A counter of what is available, which an account gets with its first hold** | A floor is again a bound on one field, so the store learns nothing |

The account is marked as a closed one is, so a batch that knows nothing of the counter overflows. That shuts out 0.2's posts and leaves it its reads. The price is that each
process's first post to such an account takes two writes. If most accounts come to have holds, and are seldom posted to by any one process, the first option would be the better one.

## Expiry

The first build had each call read the holds that were due by the caller's own clock, and end them by a write. New tests found three faults in that:

- A caller whose clock was slow captured an expired hold, or was declined for good because of one. All eight kinds of call went wrong.
- Reading an account had to write, so it failed on a full disk and for a certificate that may only read.
- A capture that was held up on its way could commit long after the expiry.

| Option | Verdict |
|---|---|
| Timers in the store | Not built. They need their own keys in splits, snapshots and backups, an index in each holder's memory, and writes on a full disk. A timer also fires late, so a capture would still need a deadline |
| A sweeper in each node's ledger service | Not built. It would have to scan every account, and would be later still |
| **A hold has expired once the store's clock has passed it, and the next write records that** | An idle account costs nothing |

That needed two small things of the store. A `Get` can return the store's clock, so a read knows which holds have expired, and `Account` subtracts them.
And a commuting part can test the clock as it votes, so the store itself refuses a late capture. The part keeps that reading, or it could fail when it commits.

Two limits remain. Only a recorded expiry is final, so if most nodes' clocks are put back, a hold that only reads have seen expired is open again.
And a debit that races an expiry is judged with the holds that were open when its call began. Neither can spend money twice.
Both later showed as wrong answers, and were fixed: see [the hold that opened again](bugs/an-expired-hold-opens-again.md) and [the declined debit](bugs/an-expired-hold-declines-a-debit.md).

## Remembering a hold

A hold's first answer and its end are final, and so must be archived. Both are stored like declined posts, which also use up an ID and make no entry. Archiving and the checks after a recovery
then cover them unchanged. A program built from 0.2 archived and reconciled an account that had a captured hold and an open one.

## The model

The model is the real package on the real evaluator. A test stops a capture, a void, and an expiry with a post behind it before each of their requests, and tries every order until one returns. That is 5,199 orders.
Capture won 10, void 300 and expiry 4,889, and in each the others were refused and the money was spent once. It takes a transaction as one step, and leaves faults to `verify` and the simulation.
