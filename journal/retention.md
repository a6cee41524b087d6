# Retention

## The problem

The peak's 80,000 posts a second fill the customer's 7.7 TB in under two days, and nothing could leave. Deleting an account's oldest entries made its statements fail as damaged.
We wanted entries to move to a bucket with no change in any answer, through kills, recoveries, restores and a bucket that lies.

Figures are from five node processes that shared four cores of a busy machine, with the lab's round trips.

## Where the pointers live

Only the last option was built. The others were compared on paper.

| Option | Verdict |
|---|---|
| One object for each range and month, found by name | Ranges split and merge, two holders or two clusters would write one name, and nothing says what the object should contain |
| A stub in the archive in place of each block | A small account gets one a day for ever, so disk use is not level. Stubs from lost histories need the rules of late copies |
| A list of stubs in the key group | It is atomic with the account, but the busiest one would add millions a day to a group that cannot split |
| **The top of a tree in the key group, and the rest of it in the bucket** | One key of under 16 pointers for each level. One conditional write adds pointers and deletes entries, and a restore takes both back together |

Objects have random names and are never changed or deleted. That is the whole answer to a deposed holder, a second cluster and a restore to an earlier time: each can only leave an object that nothing points to.
Nothing collects those. No node can know what a backup or another cluster still needs.

The first design also kept periods that are open in the cluster. Dated balances use each day's stored sum, and never read entries, so there was no need.

## Keys

The plan was `objects.Encrypted` under the nodes' keys. But nodes may have different keys, any node must read what another wrote, and rotation would have had to rewrite the bucket or keep every old key.
One key for the cluster would make one value the single point of failure for all history.

So each block has a random key of its own, in its pointer. GCM's tag then does the work of a hash. The keys are protected and rotated with the disks and backups that hold them, a reader's rights stop at its own accounts' blocks,
and erasing an account erases its history. Objects are encrypted even if the nodes are not, so encrypting a cluster later leaves nothing open. A pointer takes about 56 bytes.

A block vouches for itself, so a pointer need not name its bucket. Reads try every URL that has been set, which also lets an operator move the objects.

A directory that each node has on its own disk passes a read back, and then has the only copy. So `set` writes a marker, which most nodes must read and none may fail to, and a node reads it again around each object.

## Posts must not need the bucket

Two paths did. A repeat of a leg read its entry, to tell it from a post with the same digest. The index now says whether any retired post looks like a leg.
And the first post after a restore audits an archived account, which would have read terabytes. The index now has the balance, the fingerprint and the sum of the receipts of what it covers, and that audit starts from there.
A review found a third: a batch in which a freeze had refused one post looked the others' IDs up with their entries. It now reads only the records.

One path is left. After a recovery or a restore, an archived ID's record is believed only if its entry agrees, since it may be a late copy from a lost history. Such a repeat reads one block, or gets `cold-unavailable`.

## Recoveries

A recovery can take the group back to before it got its pointers, while the archive has already deleted the entries. So a spare of the index goes into the archive first.

`TestNoRecoveryOfTheGroupLosesAnEntryThatHasLeftIt` stops archivers and retirers at any write, delivers that write much later, and takes the group back to any moment. **It found a wrong answer in 4 of 900 seeds.**
A spare from a lost history is right about the entry that was sought, and a page then ran on into entries that were lost. A read now stays within the stretch that left the group under one check. 2,500 seeds then passed.

Of nine planted bugs, the tests caught seven. One of the others showed that a read after writing the spare was needless, and it was deleted. The other, reading past the end of a shelf, got a test of its own.

A model that had not written it then tried real processes, once each, on an account with 40 to 108 MB of entries. Statements and repeats were right in every case, and `reconcile` found no damage:

- `recover` from two nodes that had missed an export, and `lost restore` of a group from before an export beside an archive from after it.
- `restore --at` before an export, after which both clusters retired to one directory.
- A feed and a continuous backup through an export, while the account's ranges were split and merged 18 times each.
- An archive that 0.4 began, that 0.5 added to before and after finalizing, and that 0.4 read in between.

## Speed and size

3,150 accounts had 100 entries each, of about 750 bytes that do not compress.

| | Time for 311,850 entries | The five nodes' CPU for each | A pass with nothing due |
|---|---|---|---|
| One read to find each account, and four packers | 84 s | 306 µs, of which about 85 are the idle nodes' | 103 s |
| Accounts found by the trial balance's sum, fewer reads for each, and 64 packers | 10.6, 11.6 and 10.4 s | 78, 92 and 85 µs | 1.9 and 2.2 s |

**The wrong guess was that a holder's own reads are local.** A node that is alone in its region asks a peer for the time before it answers a read that no client has stamped, which took 45 ms. The three changes were not measured apart.

That is 27,000 to 29,000 entries a second on four cores. The peak's 80,000 would take about seven of the 360 cores. The bucket got 17 objects of 14 MB, and 751 bytes for each entry.
A node's `state/` went from 270 MB to 26 MB, or 83 bytes for each entry, nearly all of it the records of IDs.

In the simulated year, with 30 days kept, entries and indexes took 0.68 to 0.72 MB at five points, against 8.2 MB at the end without retention. IDs took 0.75 MB.
Days' sums and marks took 0.11 MB. They also grow, by about 37 bytes for each account and day of use.

`night` at 2,500 a second, with `--hot 5s` to SeaweedFS and two kills, had no wrong answer or failure, and a worst wait of 290 ms.

**What it costs:** `reconcile --all` can no longer check small accounts in bulk. It took 18 s for 903 retired ones. Retiring only moves whole runs, so a list of 100 in a quiet account may read 100 small blocks, 16 at a time.

## How nodes learn the policies

The node that sets a policy tells all the others. For one that was away, every node also read the settings' key once a minute, all at the same moment. So one holder took a request and a connection from each node, even with no policy.

| Option | Verdict |
|---|---|
| Spread the reads over the minute | The holder's work still grows with the cluster |
| The key's holder tells every node that has not answered | It calls them all again whenever the lease moves |
| A revision in each range's copy of the books' terms | It changes the replicated state, and setting a policy would need every range to be up |
| **Only the key's holder polls it. A node that knows a policy tells one other its revision each minute, and that reads the key if its own differs** | Each node makes one call a minute and takes about one. With no policy there are none |

A stale node does no harm, since it reads the key before it stores each object. A node that has restarted retires nothing for about a minute. After all have, the news takes about log₂ N + ln N minutes by the usual estimate, or 17 for 1,000 nodes, against the day that is promised.

**The wrong guess was that this polling had raised an idle node from 0.037 to 0.046 core.** Three labs of six nodes and 3,000 ranges ran side by side on four cores of a very busy machine. These are thousandths of a core for each node, in windows of a minute. The order of the labs changed between the rounds.

| Build | First round | Second | Third |
|---|---|---|---|
| Every node polls | 32.6, 32.5 | 28.3, 30.2, 28.9 | 28.3, 29.5, 31.2 |
| Retention never runs | 30.3, 29.9 | 26.9, 28.5, 27.1 | 28.2, 28.2, 30.3 |
| Only the holder polls | | 30.2, 31.2, 29.9 | 29.0, 30.1, 32.4 |
| 1fd42def, from before retention | 29.7, 29.5 | | |

Without retention a node took 0.0001 to 0.003 core less, but ending the polling gave none of that back. Labs of like builds differ by about as much, so neither the rise nor its cause shows at this size.

`status --check` used to pass while the bucket refused everything. It now fails while any node's last pass has met an obstacle, and an alert follows after 30 minutes. A pass that is catching up keeps the last one's obstacle until it ends.

## Archiving in blocks

The archive now uses the same block of entries, uncompressed and under 24 KiB so that busy nodes do not put it behind posts. The group records which *shelf* of blocks counts for which entries, so blocks need no stamps,
and a late delete by retention cannot reach a later history's.

| Nodes' CPU to archive one entry of 700 random bytes, in alternating runs | µs |
|---|---|
| Singly | 132, 120, 133 |
| **In blocks** | 105, 111, 111 |
| In blocks, and not deleting the originals at all | 105, 122, 114 |
| Only the IDs | 38, 41, 39 |

**Blocks gain 15%, and the known issue stays.** We had expected keys to be the cost. The profile is flat, and is of moving bytes through five logs, write buffers and compactions.
Deleting by span was not built, since not deleting at all gained nothing. Compressing blocks was not either: the workload's data does not compress, and only the test's zeros would have gained.
What would help is not to copy, by splitting sealed entries off the group, and archiving IDs in sorted runs.
