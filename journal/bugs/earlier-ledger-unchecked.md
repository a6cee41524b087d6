# 6117f8f's ledger package can post twice after a recovery or a partial restore

**Found by** an independent test of the ledger, by a model, as a lead from reading. A unit test shows it. It is open.

## How it shows

A merchant that only 6117f8f's package has written has an archive. The archive loses IDs, and the key group does not. A repeat of one of those posts makes a second entry.

## Cause

The [check after a recovery](recovery-parts-a-ledger-from-its-archive.md) is made by the client, and that package has none. Once the present package has written to a merchant, the earlier one is shut out of it.

## What was considered

No change was tried. The earlier package cannot be changed, so only the cluster could stop it, and the cluster knows nothing of merchants.

| Idea | Why not |
|---|---|
| Upgrade every merchant in a rebuilt range | It shuts the earlier package out of sound merchants too, and of every merchant after a restore |
| Have `recover` check merchants, and shut it out of the damaged ones | Clients reach a rebuilt range before the command ends |
| The same in `restore`, before it opens the cluster | It could work, but a restore would have to read every archive, and it covers no recovery |

## Test

`TestTheEarlierPackagePostsNothingTwiceAfterItsArchiveHasLostIDs` in `ledger`, marked `earlier-ledger-unchecked`.
