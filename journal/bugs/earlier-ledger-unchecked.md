# 6117f8f's ledger package can post twice after a recovery or a partial restore

**Found by** an independent test of the ledger, by a model, as a lead from reading. It was later shown on real processes. It is fixed in part.

## How it showed

A merchant that only 6117f8f's package had written had an archive. A recovery, or a partial restore, cost the archive its IDs and the key group nothing. A repeat of one of those posts made a second entry.

## Cause

The [check after a recovery](recovery-parts-a-ledger-from-its-archive.md) is made by the client, and that package has none. It cannot be changed, but it is shut out of a merchant that has been upgraded.

## Fix

A key group and its archive are neighbours, so only the edge of a lost span can part them: at most two merchants for each span, whose names are in its bounds. `recover` and `restore` upgrade those that are of format 1 and have an archive.

That package reads the archive before each post to such a merchant, so it can post nothing twice while the archive's range is down. `recover` therefore upgrades first, and leaves no window if the key group is serving.
The others are upgraded as the command ends, which is before the runbook has anyone repeat a post.

## What is left

| Case | Why |
|---|---|
| A repeat between a range's opening and the end of the command, in a restore, or if the key group was down too | Closing it means rewriting users' keys inside a rebuild or an import, in every replica alike, which was judged a greater risk. It was not built |
| The group goes back, and a process that knows of the archive gets a lost post's receipt there | It reads only that one key, so no change to the group can stop it. A check by the present package voids the record |
| A backup in format 1, whose ranges are from different moments | Every boundary is suspect, so an ordinary restore would shut the package out of every large merchant |

A node cannot refuse the post by itself. The group's range does not know that the archive's was rebuilt, and the archive's sees a plain get, the same as the present package sends.

## An attempt that failed

The second case was tried by voiding the lost records straight after the upgrade, as a check does. That package's repeat then got an error in place of the lost receipt.

But the runbooks have an operator put lost keys back from a backup after the command. With the key group put back, a merchant that reconciled before was now damaged, since the command had voided sound records
that the group had only seemed to lack. It would also have left the window until the command ends, and late copies. It was not kept.

## Cost

The earlier package is shut out of such a merchant even if nothing was lost. Where a rebuilt range's edge cuts an archive whose key group is down too, `recover` starts 3 s later.

## Tests

`earlier_ledger_test.go` in `test/faults`, whose two tests made a second entry before the fix. `TestTheEarlierPackagePostsNothingTwiceAfterItsArchiveHasLostIDs` in `ledger` shows a repeat that comes before the upgrade, and is still marked `earlier-ledger-unchecked`.

## Closed by refusing the client

Upgrading merchants from `recover` and `restore` only narrowed the window, so it was deleted, with the copy of the old package that its tests used. Nodes now refuse the Go client of 0.1, which that package was released with.

No release states a version, and the client of 0.2 and callers in other languages had to go on working.

| Check | Fault |
|---|---|
| Refuse a stream that states no version | It refuses 0.2's client and every other language too |
| Refuse a stream that does not ask for a clock sample | Other languages need not ask, and 0.2 does not on a stream that it has just opened again |
| Refuse the old post's batch | The store would have to know the ledger's keys, and look at every write |
| **Refuse the lookup with which 0.1 dials** | It costs other requests nothing, but does not stop a program that dialled before the upgrade |

That lookup asks for 512 ranges from the first key, with the content type and metadata of our own Go client. `Preload` in 0.2 can send the same, over gRPC, but only after it has learned its cluster and been told that the route is not cached.
At first a lookup that names a cluster was refused by any node that had the route. A review showed that this fails `Preload` if the nodes' caches fill between its two lookups.
Letting every such lookup through would admit each program of 0.1 that sets `Options.Cluster`. It now gets the cached routes in place of ranges. Later clients read either, and 0.1 fails to dial, though with a less clear error.
A node that has yet to cache the first route still answers it in full.

Two other ways in remain, and the upgrade steps name both: a program of 0.1 that is never restarted, and a copy of the old package that is compiled against a later client. Neither can post to a merchant of format 2.

The old package wrote `ledger/testdata/format-1` before it was deleted. The tests are `TestOnlyTheGoClientOfTheFirstReleaseIsRefused` and `ledger/format1_test.go`, and those named above are gone.

## Its posts are refused too

The three ways in were marked `first-ledger-gets-in`. They all end in the same batch, so a node now refuses that as it arrives from a user. The table above rejected this because the store would have to know the ledger's keys.
But the check fits beside the gateway's other refusals, and any batch without exactly two conditions, four operations and one alternative passes it by those counts. Refusing every condition on `}/archived` would be shorter, and could refuse another program's keys.

Such a program can now post nothing from the upgrade on, so it cannot go unnoticed until a recovery. Its reads are plain gets, which no node can tell from ours, so the guarantees still assume that none is in use.

`TestThePostOfTheFirstLedgerIsRefusedHoweverItGotIn` failed before.

That test had replaced one of dialling, which is back under the mark `first-client-dials`. The client of 0.1 can still dial a node with no cached routes if it names its cluster.
The client of 0.2 sends the same lookup with the same headers and needs the answer, as `TestOnlyTheGoClientOfTheFirstReleaseIsRefused` shows, so a node cannot refuse it.
