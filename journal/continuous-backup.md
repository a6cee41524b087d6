# A continuous backup, and a restore to any moment

## The problem

A bad deploy could be undone only by going back to the last whole backup, and losing every payment since.
The aim was to risk at most 15 s of writes.

## What is saved

`backup --follow` saves the feed in a sorted segment every 2 s, and takes a base each day. Only the chosen options below were built.

| Question | Chosen | Rejected |
|---|---|---|
| What is a base? | An ordinary backup. It is already confirmed by a second replica, can be shared, and can be restored alone | Copying each range at its own moment. It would save one hold of writes a day, and need a second way to copy |
| Which changes does a cut have? | Those whose log entries are stamped by then, with the records of open transactions. The new cluster finishes those | Those that had committed by then. Commuting parts apply out of commit order, so a head would include a leg that the cut lacks |
| What is in a segment? | Whatever came since the last one, and the latest mark | Only the changes up to its mark. While one range is down no mark comes, and all the others' changes would wait in memory |
| What about repeats after a restart? | Each record is a whole new value, and the highest timestamp wins. Segments can then be read in parallel too | Replaying in order |
| Where is the log applied? | In the command, which merges it into each range's copy and loads the result as any restore does | In the cluster. Imports would need deletes, and a range's last key would no longer say where to resume |
| How is it sorted? | In a temporary Pebble store | Sorted runs with one merge. A terabyte makes 16,000 runs, each with a part of 10,000 ranges |
| Who reports the age? | Every node, from a record in the cluster | The command. Its metric would vanish just when it matters |

A gap in the log ends a window, and starts a new base. It follows a recovery, a change to lost keys, or an absence longer than the nodes' history.
At first a follower that had been away began a base that was due, found the gap a second later, and needed another. A base now waits until every shard's log has grown.

## Times and timestamps

The first version dated each mark by the cluster's clocks, and never let that date fall. `verify` can set most clocks a year ahead for a few seconds,
after which such a backup would have had no later time for a year. This was found by reading its list of faults, before any run.

Marks are now dated by the follower's own clock. It reads the nodes' logical clocks with each segment, and takes the median.
Where those leapt, stood still or fell back between readings, the date is the latest possible, so a restore is early and not late.
Every shard of a restore converts the time through the same two marks of shard 0, and so finds the same cut while the log still grows.

The log has no request IDs. So a restored cluster refuses IDs that are dated up to ten minutes after the moment, as it does for a backup of 0.1.

## Checks

`verify` keeps a backup of two shards through every run, kills each command now and then, and restores two random moments.
Each of these bugs was planted in a build of its own, and the first run of 45 s caught it.

| Bug | What `verify` said |
|---|---|
| Records of transactions are not replayed (two runs) | A transfer was posted to only 2 of its 3 accounts, and a capture to 1 of 2 |
| Changes after the cut are not left out | The restore had a write that was sent 2.8 s after its moment |
| One record in 499 is dropped | 31 merchants' ledgers were wrong |
| The oldest record of a key wins | 1,567 were wrong |
| A restarted follower starts at the present | The restore had a client's write 234, and lacked its write 103 |

## Measurements

All are from a machine that was busy with other work.

| What | Result |
|---|---|
| Writes lost when the follower and every node are killed, with most ranges idle, in 20 runs | The last 5.0 to 7.7 s |
| A follower of five nodes at 11,000 `night` requests a second, in three runs | 0.30 to 0.33 core and up to 190 MB. The nodes reported an age of 5.4 to 7.2 s |
| Those nodes' CPU for 12 s of traffic, alternately without and with it | 52.6 and 73.3 s, 64.1 and 68.4 s, 69.3 and 69.6 s. The store was growing, so this does not settle what it costs them |
| `BenchmarkALogOfPosts`, with 2 GB of changes on two cores | Encoding 37 MB/s on one of them, sorting 63 MB/s, merging 158 MB/s |

So the customer's peak of 150 MB/s needs eight shards or more. A log larger than 2 GB has not been sorted, and compactions will make that slower.
