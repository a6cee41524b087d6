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

The first design gave the store timers, which would need their own keys in splits, snapshots and backups. But an expired hold matters only to a floor, to a report of what
is held, and to the hold's own capture or void. So each of those first reads the holds that are due, and ends them on condition that the store's clock has passed them.
That costs one more read, and an idle account costs nothing. The keys of an overdue hold stay until somebody asks.

## Remembering a hold

A hold's first answer and its end are final, and so must be archived. Both are stored like declined posts, which also use up an ID and make no entry. Archiving and the checks after a recovery
then cover them unchanged. A program built from 0.2 archived and reconciled an account that had a captured hold and an open one.

## The model

The model is the real package on the real evaluator. A test stops a capture, a void, and an expiry with a post behind it before each of their requests, and tries every order until one returns. That is 5,501 orders.
Capture won 181, void 181 and expiry 5,139, and in each the others were refused and the money was spent once. It takes a transaction as one step, and leaves faults to `verify`.
