# A payment that one can find and undo

## The problem

With 0.4, finding a processor's reference meant reading every account, and a lookup returned one leg. One sale could be refunded twice. The first capture ended a hold, a hold could not change, and the feed had only entries.
A transfer's data also went to every leg, so it left its region. Any transfer may be refunded later, so every one needs a record, and yet a plain one may cost only 3% more.

## Where the record goes

| Option | Verdict |
|---|---|
| A key for the record, and one in each other account that points to it | Not built. A key on five replicas costs about 12 µs, so two are 6%, and they would need archiving of their own |
| In the record of the ID | Not built. IDs stay on the nodes for good, and metadata should leave with retention |
| **In the entries.** The first has the record, and the others its account | No key is added. Archiving, retention, backups and fingerprints carry it unchanged. A Go program built with 0.4 cannot read such an entry, but had to be rebuilt anyway |

The record needs no checksum, since the transfer's name is a hash of all that it has. Reconcile works the name out again.

A leg in another region has a SHA-256 in place of the data. Its digest is then what it always was, so a repeat of a transfer from 0.4 matches, and so does one with its legs in another order. A digest of the shortened data would have needed two forms of every comparison.
Regions go by accounts' names and not by placement, since every copy of a call must build the same legs.

## References and reversals

Both are *claims*: an ordinary part that puts one key, on condition that it is unchanged. The first attempt guesses that the key is missing, so a first refund reads no list.

| Question | Option | Verdict |
|---|---|---|
| What has been refunded | A counter in the account's key group | It changes, so it could never be archived, and a group cannot be split |
| | A chain of notes | A refund of only the fee has no leg in the first account |
| | **A list in a key of its own, beside the archive** | It names each reversal, so a repeat after a recovery knows whether it has been counted |
| Where a reference is indexed | In the first leg's region | A lookup has no region, and two regions could each take the reference |
| | **Under its hash, in one prefix** | Its text stays at home. The transfer waits for that prefix's region, as below |
| A reversal with no legs | What is left | Its content would depend on when it came |
| | **The whole original** | After a partial refund it is refused, and the error says what is left |

The lookup of a reference first told any Go client the account and the ID, on the ground that using them takes a right. But references such as `order:1001` are easy to guess, so one tenant could list another's accounts.
The guard now writes the caller's prefixes into the call, and the node that reads the key refuses a link outside them. That node has no guard, so this refusal is not in the audit log. The service's is.
The service still read the payment with the node's rights and checked the result, so a damaged, lost or retired foreign account was named by the read's error, and a refused reversal could name a third leg. It now checks each account before it reads it.
Rewriting the errors by their kind was the other option, and would have missed the next new one. Any refusal on the way from a reference gets the same words, since a mended reference can lead through the caller's own leg.

A refused claim stays refused, so it is recorded as a closed account is, and leaves the ID free. That showed an older gap: a freeze could hide such a recorded answer from a repeat.

## Holds that change

A void or an expiry used to delete the hold's keys even if its condition failed, since only a capture could have come between. With partial captures that would have lost the held money for good.
They now end a hold only as they read it. The first version took 13 operations for each hold, and so a third more writes after many expiries. Reading again only on a mismatch takes 10.

An adjustment is a kind of post, so the holder's rules for floors, freezes, archived IDs and expired holds apply with no new code.

After a recovery, a lost partial capture may find its hold gone, or too small because a raise was lost too. It posts anyway, and ends the hold as expired. As captured, it made the hold's last capture look like a rival's.

## The feed

Events are derived from the keys that writes already put. Only closing got a key, since archiving goes on writing a closed head. A decline has no amount, because only a digest is stored.
Consumers must ask for events: 0.4 promised that a line is an entry or a mark.

## What a plain transfer pays

Five nodes and the caller shared four cores of a machine with a load of about 60 on 32. `test/bench/transfers` ran with 120 ranges and 16 bytes of data. The figures are the nodes' µs for each transfer.

| Comparison | Without | With | Change |
|---|---|---|---|
| The builds before and after, in turn | 406, 414, 400, 436, 483 | 423, 429, 414, 426, 446 | 2.9% in the medians |
| The same, side by side | 456, 481, 471, 484 | 481, 498, 490, 508 | 3.5 to 5.5% |
| Only the annex, side by side | 508, 525, 510 | 519, 525, 515 | 0 to 2.2% |
| Only the nodes' code, side by side | 544, 558, 579 | 557, 554, 582 | -0.7 to 2.4% |
| Only the annex, in turn, on a later build | 356, 363, 346, 326, 372, 363 | 368, 338, 365, 371, 351, 352 | 0.9% in the means |

**So it costs 1 to 5%, and the limit of 3% is not shown to be met.** The two parts add up to less than the whole, perhaps because the caller's extra work shares the cores. No function stands out in the profiles. Four labs at once were too noisy to use.
The annexes of two legs have about 60 bytes. We guessed that those were the cost, and [halved them](attempts/abbreviated-annex.patch). That gained nothing: 373, 360, 364, 345, 362 and 366 beside the last row.

## Times

These are medians of 15 calls through JSON, in ms, on five idle nodes with the lab's round trips. The accounts were in east, and the references' range in another region.

| Transfer | With a reference | With four, and 4 KiB | Show by ID | By reference | First reversal | A later one | Partial capture | Adjustment | 1,000 holds listed |
|---|---|---|---|---|---|---|---|---|---|
| 67 | 130 | 131 | 2.0 | 34 | 68 | 105 | 68 | 34 | 4.5 |

One batch of 2,000 took 451 ms for transfers, 701 with references, 352 for lookups and 862 for reversals. A lookup is at most two requests from its caller. The home's node reads the ID, the entry and the list.

## The check

The bank races three partial captures, an adjustment, a void and the expiry of a hold, two transfers for one reference, and three refunds of one payment. Its test plants four bugs, and it finds each.
One run of `verify` with seven rounds and three restores checked 213 partial captures, 446 refunds and 336 refusals. The simulation runs the same calls without references, and passed 150 new seeds.

The first run through a recovery found two transfers with one reference. The recovery had lost the first one's claim, and a node went on with the second 1.6 s later, though its caller had left.
That is the loss of an acknowledged write, which a recovery allows, so the check now spares rebuilt keys. To prevent it, a rebuilt range would have to refuse claims until every account had been read.
`reconcile --all` then passed, because the reference's key was there and the reversal was listed. It now names a transfer whose reference leads to another, and a reversal that exceeds what the earlier ones left. That costs a read of the original for each reversal but the first.
No repeat can mend either, so a post of 0 under the ID that settles a lost leg ends the report. Captures in excess are not named, since an ended hold keeps no amount.

One of 2,000 later seeds, 7310790, failed with a refund whose outcome was unknown. [That was the driver's fault](bugs/driver-missed-an-epoch.md).
