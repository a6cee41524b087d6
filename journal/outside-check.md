# An outside check of 0.3

[The earlier independent check](independent-check.md) predates transactions, transfers, holds, feeds, continuous backup and rolling upgrades. This one covers them.
A model that wrote none of the product listed the promises in the requirements and the manual, and wrote a recorder and a checker for them.
Those use only the packages `client` and `ledger`, the command line and `/v1/leases`. They share no code with `verify`, and are not in this repository.

It found no lost write and no stale read of a key or an account. It found three wrong answers. Two came in the first moments of a restored cluster, and one just after a leaseholder was cut off.

## What was found

The first 20 runs made 685,889 calls through 124 sequences, delivered a million changes to feeds, and restored 133 backups or moments.

| Finding | Cause | State |
|---|---|---|
| Just after `restore` returned, reads showed one leg of a transfer and not the other. A second later the transfer was whole. | The new cluster opens before it has finished the transactions that were open in the backup, and the ledger's reads overtook those. | [Fixed](bugs/half-a-transfer-after-a-restore.md). Afterwards none of 1,599 such reads was wrong, in 39 restores. |
| Just after `restore` returned, a trial balance was -317 where it had to be 0. One backup gave a wrong total in 7 of 9 restores. | Most of the original cluster's clocks had once been a year ahead, so its timestamps still were. The open legs kept those timestamps, while the new cluster's marks started from its own clock. The trial balance left those legs out, and counted the others. | Fixed. A restored transaction now commits before every mark of the new cluster. |
| A trial balance of one region was wrong when it began just after that region had been cut off from its peers, while clients could still reach it. Some of them lacked acknowledged entries. Once the check aimed at this, 24 of 168 were wrong. | A new feed takes its first mark from the replicas that believe that they lead. A deposed leader still believes so, and may already have closed its latest timestamp, so the mark needs no majority and is old. A trial balance uses two such marks. They were equal, so it took no later entries off the balances that it had read. | [Fixed](bugs/a-first-mark-from-a-deposed-leader.md). Afterwards none of 341 was wrong. |

The first guess was that only reads were affected, since the trial balances of some thirty restores were right. The second bug showed only once a run had set most clocks wrong before its backup.

The third showed once in 20 runs of mixed faults, and at once in a sequence that was written for it.

After the last fixes, six more runs made about 130,000 calls, with 371 trial balances and 21 restores. All 26 rules about answers held. The four about time were not judged, since the machine was shared.

Three other kinds of record were flagged, and broke no promise:

- Every node of five lost power, and two came back with old disks. The ranges waited until `node confirm`, as [the manual](../docs/operations.md#after-a-reboot) says that they will.
- During an upgrade, 0.3's `ledger post` command refused nodes of 0.2 with a clear message. That command is new in 0.3.
- Four restored clusters could not be read within a minute, while the machine's load average was about 300. Two of those restores were repeated later, and were whole. A likely cause is that a trial balance of all accounts steps through other keys five at a time, and these clusters had thousands.

A transfer that was open at the restored moment can get other entry numbers in the new cluster than it got in the original. The checker allows that, and so does the manual. A leg is numbered when it applies, which is after the restored moment, so the backup has no number to keep.
A bookmark notices the change, and fails with `ErrRewritten`. A bare entry number has nothing to notice it by, and the manual says not to resume from one.

Two runs on twelve cores of their own, with nine nodes and 300 ranges, judged the time limits. Each had five failures of up to two nodes or of a region. A failover's time includes running the command that causes the fault.

| Time | Limit | Worst |
|---|---|---|
| A user range's failover | 10 s | 0.63 s |
| A system range's failover | 3 s | 0.48 s |
| Leases going home | 60 s | 8.9 s |
| A mark's lag, while other feeds asked for 1 s | 6.5 s | 1.1 s |
| Writes that the continuous backup lacked | 15 s | 2.5 s |

## The method

Each run starts a lab of five to nine real nodes. Four Go clients and the command line send 100 to 500 calls a second, and every attempt is recorded with its times and its answer.
One client's connections stall and break, and another can be left able to reach only the nodes that are cut off. About one call in nine has a deadline of at most 81 ms, which leaves outcomes unknown.
Payments are repeated through other clients, at once and much later. Captures and voids race with each other and with their hold's expiry. Accounts are archived, and ranges split and move, throughout.

Six feeds and a continuous backup run meanwhile. Four of the feeds resume from a cursor every few seconds, and sometimes from a much older one.
At the end every node loses power, and then everything is read. The backup is restored into new clusters, at its last moment and at moments within 2 s of a fault, and those are read too.

The faults come in directed sequences, which mostly aim at leaseholders.

| Subject | Sequences |
|---|---|
| Crashes | A holder dies, and then its heir. Three nodes fail under open transactions, and then two more. Nodes stop cleanly while another is away. A node is away for longer than `--dead-after`. |
| Pauses | A paused or frozen holder wakes cut off, with a client that reaches only it. Short stalls follow one another. |
| Links | One holder is mute while another is deaf. Two regions are cut one way, while other links are slow, delayed or half open. One region returns just as another is cut off. |
| Disks | Power fails while syncs are stalled, or on every node twice. Disks fill. One is empty, or is mounted late. One or two old disks could form a majority with nodes that missed the same writes. |
| Clocks | Leases move quickly between clocks that are 250 ms apart. One clock is far off, or most are. |
| Load | A holder is starved of CPU, or 2,100 callers flood a region, and then a node fails. |
| Operators | Ranges split and move behind a node's back. Power fails during a decommission. A backup runs through a crash, and the continuous one is killed. Three rebooted disks are confirmed. |
| Upgrades | The cluster rolls from 0.2 to 0.3, back and forward again, and is finalized. Or crashes change the nodes' releases, and nodes die during `upgrade finalize`. |

## The promises

| Promise | How the record is checked |
|---|---|
| An acknowledged write survives, and a refused one never happens. | Each answer is compared with the final state, down to the entry's number and balance. |
| An ID applies once, and its first answer is final. | All attempts under an ID must agree, and other content must never be accepted. |
| A transfer is whole, and breaks no floor. | Legs are counted. Each debit must leave the holds that were surely open. Each decline must have had a possible cause. |
| Exactly one of capture, void and expiry ends a hold. | All answers about a hold must fit one ending. An expiry must be within 250 ms of its time, and the held sum must fit the open holds. |
| Reads are never stale. | Balances, lists, lookups and statements must match the final entries, and be as new as anything that was seen before they began. |
| Batches and transactions are atomic and strictly serializable. | Each write appends to its groups' numbered logs. The order of those versions and of real time must have no cycle. Commuting parts must keep a fixed sum. |
| No two nodes serve a range at once. | A lease sequence must have one holder, and must never answer after a later one has. |
| A trial balance is a cut. | It must equal the entries that had committed by its mark, which must include all that were acknowledged before it. |
| A feed has every change in order, and its marks are consistent. | Each change must come before the mark that covers it. A transaction has one commit time, which follows all that its writer had seen. Reads after a mark must see its changes. |
| A restore is a consistent state, from the moment asked for. | It must have only real writes, whole transactions and all that their writers had seen. A moment must be right within 2 s, and a full backup must be one instant. |
| No request fails in a rolling upgrade or a return. | Every call of that time must get its answer. |
| Leases return in 10 s or 3 s, and go home in 60 s. Marks trail by at most 6.5 s, and a backup by 15 s. | The nodes' leases are polled while the callers are silent. These limits are judged only on cores that nothing else uses. |

The checker has 30 rules. To show that each can fail, it spoils a sound record in 45 ways, one at a time, and requires that the rule for that flaw breaks. All 45 were caught.

## What was not checked

- The intended scale and latency. The labs had at most about 300 small ranges, and their disks were in memory, so a loss of power was the lab's imitation of one.
- TLS, rights, revocation and the audit log.
- etcd's API, the ledger's gRPC and JSON service, and programs that were built with 0.2's client.
- `recover`, lost keys, damaged blocks, `--trust-disk`, and an old disk before an upgrade is final.
- Buckets, sharded or partial backups, and an interrupted restore.
- Closing accounts, imports, statements by date, `PutMany`, deletes of spans, and request IDs near the end of their ten minutes.
- That a slow consumer delays no write, that a dead driver's locks go within a second, and that user ranges serve while the system ranges are down.
- The time that writes take to resume after wrong clocks are put right. They did resume.

## A second check, after the last fixes

Another model that wrote none of the product wrote a new recorder and checker, which also use only `client`, `ledger` and the command line, and are not in this repository. It checked commit `4b84c1a3`.
**It found no lost write, and no wrong answer while the [assumptions](../docs/guarantees.md#assumptions) held and clocks were within 250 ms.**

The 27 runs had five to nine nodes, with their disks in memory. They made 842,791 calls, of which 41,177 had an unknown outcome, and delivered 1.4 million changes to feeds.
They took 12,540 trial balances and 14,410 first marks, and they also closed accounts and imported rows. Each run ended with a loss of power on every node, after which everything was read.

| Sequence | Times |
|---|---|
| A holder is cut off, alone or with its nearest peer, and is usually frozen or paused as well. Feeds, trial balances and reads begin as it wakes, through clients that reach only it or have an old route. | 105 |
| A holder is starved of CPU, and then it and a peer, or its heir, or two of its peers are killed. | 63 |
| The cluster rolls from 0.2 with kills, splits and changes of placement, while a node is away. Another is killed around `upgrade finalize`. In some runs the absent node missed over 1 GiB, and needed snapshots. | 11 |
| Every node loses power, one or two stay away, and `node confirm` is run for the rest. | 34 |
| Two nodes lose power with their disks stalled, and then all do. | 21 |
| A lease moves between clocks that are 240 ms apart, and then one of those nodes is killed and the other paused. | 15 |

The checker has 19 rules. They cover acknowledged writes, IDs, whole transfers, floors, holds, stale reads, closing, the order of imports, feeds, first marks and trial balances.
It spoiled a sound record in 32 ways, which cover every rule, and caught them all. It also caught a real bug: on the commit before `ecc87422`, 736 of 1,704 first marks were too old.

Three kinds of record were flagged:

| Finding | Cause |
|---|---|
| A further run broke an assumption on purpose, and four times froze a holder's machine together with its nearest peer's. Reads were stale, first marks were old, and trial balances lacked acknowledged entries. Each of those calls began before the thaw or within 150 ms of it. | That peer's clock confirms the lease for a first mark, wherever the client runs. The assumption spoke only of reads, and now names first marks and trial balances too. |
| 37 trial balances that were under way during `node confirm` failed with `ErrCompacted`, though no change was old enough to be dropped. `ErrRewritten` would fit better. None gave a wrong total. | The code suggests that the first mark's time is chosen before the new epoch and its cursor is made after it, so the feed then skips the older epoch's history. That was not tested, and is not fixed. The remedy for both errors is to start again. |
| In the first run, a few holds expired too early or stayed open too long, and a debit spent what one of them had held. | The sequence was at fault. The lab leaves a frozen machine's wall clock behind until the node restarts, so the clocks drifted seconds apart. The sequence now restarts that node, and the checker allows nearby holds the length of the freeze. It did not recur. |

It did not judge any limit on time, or whether requests fail during an upgrade. It left out backups and restores, `recover`, old disks, TLS, etcd's API, the ledger's service, statements by date, and transactions other than the ledger's.
