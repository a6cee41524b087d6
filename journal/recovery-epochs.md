# Recovery epochs: fence what an override overlooked, and destroy nothing

## The problem

`recover` bars the nodes that the operator names. Two runs on real processes showed what that misses. In both, new nodes had replaced the survivors while those were down, so no survivor had heard of them.

| Run | Release 0.2 |
|---|---|
| Two such nodes return | The directory shows their replicas to be removed, and they delete the only copies of an acknowledged write. `status --check` passes |
| Three return | They are a majority of every range as it was, and serve beside the rebuilt ranges for the whole minute that was watched |

No list of IDs can name a node that nobody has heard of. And `node confirm`, which is new in 0.3, has the same flaw: the operator may be wrong.
Release 0.2 also reconciled forks by itself, with bids between holders and rules about which snapshot may replace which replica. Each fix there had left a narrower case open.

## What an epoch is

| Option | Why not, or why |
|---|---|
| A counter | Two recoveries that know nothing of each other take the same number |
| The high bits of the generation, with no new field | It would have worked beside 0.2. But 0.2's generations are in milliseconds, so two recoveries within 17 minutes would tie. And the position to continue from needs a field anyway |
| **The time in microseconds, raised above all that the override has seen** | Ordered without any contact. `recover` already began terms and lease sequences there, so the ledger's stored checkpoints stay comparable |

A range's generation starts again from its epoch. Caches, the directory and the compact pages of routes all prefer the higher generation, so they prefer the higher epoch with no change of format.
A rebuilt system range used to add its generation to the counter of range IDs. In microseconds that would pass 2^48, where made-up IDs begin, so it adds a thousandth of the epoch.

A descriptor keeps its last four overrides, each with the epoch and entry from which it continued. A copy that has missed more, or is from a sibling epoch, is kept without any comparison.

## Fencing

Each node has one table from keys to the highest epoch known, in a file beside its log. Everything feeds it, and one function acts on it. The table is by key because range IDs do not survive a recovery from a parent.

- **Every Raft message carries its sender's epoch**, if that is not zero. Comparing epochs only when nodes connect would race with the first append, which cuts off a last write whose commit the follower does not know of.
- **A replica whose log already has the epoch's entry commits it instead.** Otherwise the majority that committed an epoch could be fenced by the news of it.
- **A replica that is merely behind is fenced too**, and costs a snapshot. Letting it catch up would need proof that its side has no majority of its own.
- **Nodes poll.** In the second run neither side had any reason to call the other. A node now asks its `--join` addresses and the listed nodes, decommissioned ones too. It skips working peers while it knows of no epoch, so a small cluster that has never been overridden makes no such call.
- **A client's word is enough**, since it may be the only link between the sides. That lets a client stop a range. Checking its claim with a peer would fail in exactly that case, so the node only refuses numbers that cannot be a recent time. [Seals](bugs/invented-epoch.md) have since replaced this.

The table is enforced only once a starting node has been vetted. A copy learns from its replicas which peers could prove it old, and with all of them fenced it would have waited for nobody.

## Keeping

Fencing turns a replica into a remnant and deletes nothing. The comparison comes later, in the two places where keys are destroyed, since only a descriptor has the position and a fence may come from a bare number.

It compares the copy's last *write*, not the end of its log. A range logs a renewal every few seconds, so nearly every returning replica would otherwise leave a file.
System ranges are left out for the same reason: every node writes its report there all the time, and a recovery reseeds the rest from the latest cache.

## What failed on the way

| Guess | What showed it wrong |
|---|---|
| Saving the file is enough | The first run saved the write, and `status --check` still passed. The two nodes were on no list, so nobody asked them. A node that has met an epoch now lists itself |
| A replica that stops at a fork can leave its halves alone | In a test, a half that the stopped history had split off sent a snapshot to the other history's parent, which took itself for one that was behind. The write there was gone. Snapshots from a node with a stopped replica are now marked as doubted |
| The epoch on each message covers a wrong `node confirm` | Not between the election and the commit of the epoch. A voter that returned just then lost its last write. Such a leader's appends now say that they override, and a follower that did not vote for it stops rather than drop a write |
| Only the leader that a confirmed disk elected needs to say so | If that disk died before the commit, a successor inherited the entry, won the returning voters' votes with it, and overwrote an acknowledged write unsaved. Appends now carry where the log ended before the override, until the epoch is applied. A follower compares its last write with that, so its vote no longer matters |
| Files in `set-aside/` show all that their node had | They were opened with the logs of the replicas in the engine. A half that was split off since the last flush is not there, so its writes were in no kept copy, and a recovery from those files would have missed them too. A split just before the crash showed it on real processes. The halves' logs are now read as well |
| Only a copy from a lower epoch can need keeping | Two recoveries that give up each other's nodes are settled by the bar, which knows no epochs. The nodes of the higher one were set aside, and nothing reported their writes. A copy from any other epoch is now compared |
| A replica that leaves can apply its whole log, as a recovery's source does | In the simulation it applied a split that had never committed, and the half campaigned. A half now leaves with its parent |
| Doubts can go entirely | Before an upgrade is final, and under `--trust-disk`, forks happen as in 0.2, and word of an old disk is sometimes the only sign. What is left is a list of node IDs, which stops a replica and never chooses |

## Forks within one epoch

The replica that meets the other history saves its keys and stops. `recover` then overrides the range. One that still serves cannot be rebuilt from a copy without losing the writes that it takes meanwhile,
so its holder logs the new epoch instead. Positions in two histories cannot be compared, so that epoch records none, and every copy that it fences is kept.

The cost is an operator's time where 0.2 needed none, and a replica that was only behind can stop needlessly while its range names an old disk.
The gain is that histories which have both moved and split, which 0.2 left serving for ever, now end with one command. `fork.go` went from 370 lines to about 260, and the bidding went.
In all, the product gained about 1,000 lines net, most of them for fencing and keeping.

## Before an upgrade is final

A dead node blocks finalizing, so `recover` must work at version 2. A node of 0.2 drops the field when it rewrites a descriptor, and its replica would later pass for one of an older epoch.
So such a recovery has no epoch, and is as safe as 0.2's. A stopped replica accepts the leap of 2^20 in the generation as the override, and a range that serves gets that leap from an `Outbid` entry.

## Checks

| Check | Result |
|---|---|
| The three fault tests of returning nodes, in `test/faults/recover_unknown_test.go` | All fail on 0.2's program, and pass now |
| `fence_model_test.go`: five real stores on a simulated clock, with random partitions, restarts, live epochs, and recoveries that see only their own side | 1,500 seeds pass. In a first run one found no holder, because the test's stand-in for `recover` reused a replica ID that a node had buried |
| The same, with the saving of copies turned off | 14 of 20 seeds fail |
| The same, with holders exempt from fencing | 13 of 20 seeds fail |

That model has one range. Splits are covered only by scripted cases in `fence_test.go` and `fork_test.go`, and by `TestARecoveryEndsHistoriesThatHaveMovedApart`.
The cost of polling, and of the snapshots that follow a `node confirm` at full size, has not been measured.
