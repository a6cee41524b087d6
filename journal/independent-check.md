# An independent check

The store's own tests share its client, and its authors' reading of the promises. `test/blackbox/` was written from the
requirements, `docs/`, the `.proto` files and `--help`, without sight of the code or its tests. It speaks raw gRPC through the
generated `api` package and etcd's API types. Only the ledger's workloads and the tickers call the public `client` and `ledger` packages, as
an application would. The author of the parts for quick failover had also read some of the store's tests.

[The latest check](#every-family-again) ran every family at 676bbfb, and found no wrong answer, lost write or panic. After one flood of
six, service took 13 s to be normal, against the checker's limit of 10 s.

[The check of quick failover](#quick-failover) found no stale read, second holder or lost write. It found that repeated pauses kept moving
leases, and that a repeat could get `DISK_FULL` in place of its first result. Both are fixed.

[The one before that](#an-operators-month) also lived an operator's month. It found a loss after two histories met, and a panic and a
loss in `recover`. Those three are fixed, and three smaller findings are open.

Earlier checks, which tried only the faults that the design expected, found no wrong answer and no lost write, at 76fa8c1, 14155e0 or 426cd37, or in [the repeat at 9097789](#the-repeat). That repeat
tried all 59 rows, in 194 rounds of faults and 6 floods, and 58 held. **One broke:** after two floods, service took 12 and 13 s to be
normal, against the checker's limit of 10 s. In the second of those, the checker itself had fallen behind.

Two rows held in that repeat but are not settled. [Floods still cost leases in some runs](#overload). And at 426cd37
[a user range once had no lease for 17 s](#a-dead-node-and-a-partial-cut), which 182 rounds of that fault
at 9097789 did not show, and whose likely cause is now fixed. [Earlier runs](#what-broke) also broke two rows that are fixed, and one that now has a narrower promise.

```sh
go build -o /tmp/leasekeeper ./cmd/leasekeeper
check="go run -C test/blackbox . --binary /tmp/leasekeeper"
$check --duration 8m --seed 1                     # about 40 of the faults, by the seed
$check --faults simple,compound --once            # 9 minutes
$check --faults damage,reshape --once             # 17 minutes
$check --faults brief --once --rtt 0              # 2 minutes
$check --faults kill-tycoon,blackout,chase --workloads tycoon,meddle --range-size 8MiB
$check --faults mishap --once                     # 2 minutes
$check --idle ask-split,ask-transfer --faults ask-split --once
$check --faults space --once                      # 5 minutes, as root, with 14 GiB of memory
taskset -c 2-5 $check --ranges 300 --overload 0-1 # 3 minutes
```

It starts seven nodes with 30 ranges, on 30 ports from `--port`, with `--range-size 128KiB --dead-after 20s --split-load 200`.
Unless `--faults` is given, six faults come with no traffic. Then come faults under traffic, and last a power cut to every
node, after which the record is checked. Splits and lease transfers go on throughout, and in half of the rounds some clocks are
250 ms behind the rest. It exits 1 if a promise broke, and keeps the nodes' logs and data.

| Family | Kinds | What they do |
|---|---|---|
| `simple` | 26 | Crashes, pauses, cuts, stalls and wrong clocks |
| `compound` | 19 | Strike while a node or region is catching up, or during a burst of writes, a split, a backup or lag |
| `brief` | 9 | Pause, freeze or cut off a busy holder for 150 to 800 ms, four times a round. Some leave it cut off when it wakes |
| `damage` | 36 | 18 harms to a stopped node's files: old copies, rollbacks, and changed, short or missing files. Each also comes as a *trap*, where the harmed node and two that lag are a majority. If it votes as its old self, acknowledged writes are lost |
| `mishap` | 5 | A frozen machine, three late mounts, two copied directories at once, a bad byte under three running nodes during a scrub and a backup, and five clocks a year behind |
| `reshape` | 8 | Growth, decommissioning a node or a region, rebuilding a dead node and a split by load, each with a failure in the middle |
| `space` | 5 | Fill a real 2 GiB file system under one node or all, to below the reserve or to the last byte. They run only if named |

Three more run only if named. `kill-tycoon` cuts the power of the large merchant's holder. `ask-split` and `ask-transfer` kill a holder, and at once run `range split` or `lease transfer` on its range.

`--overload` confines the nodes, with default settings, to the CPUs given. It raises the rate in steps of 3 s to find
*capacity*, the highest at which 99% are served within 1 s. It then offers three times that for 30 s and half of it for
25 s, twice. The second flood has a crash in it. Nothing is retried.

## How it judges

There is no search for a linearization. Each workload is built so that only one answer can be right.

| Workload | Why an error shows |
|---|---|
| Appends through add and splice: one ID to up to three nodes at once, and again minutes later | The final entries give the one order. Every acknowledgement, refusal and read must fit it in real time |
| Reads sent straight to each node, without waiting for earlier ones | A paused holder wakes to reads that began after its successor's writes |
| Banks: bounded adds through our API, compare-and-swap through etcd's | Every scan must have the same total |
| Random batches, one writer to a group | A model written from `batch.proto` predicts every field |
| Scans, counts and range deletes over groups that are being split | Their one writer knows the contents. Old deletes are repeated |
| etcd puts, each to a new key | The version counts how often it applied |
| Writes while most disks are stalled, or 250 ms slow | None may be acknowledged sooner |
| Hot keys: 6 to 126 writers overwrite, delete and range-delete six small keys, and repeat recent IDs | Each write also adds 1 to a counter, so the model can replay them in order. Every get and scan must match a state that was current |
| The ledger: up to three posts race under one ID, some with other content or another floor, beside two archivers. Many give up early | The final entries must explain every receipt, conflict, decline and read. Their sum must be what the balance's key holds |
| A third of those posts and archives come from a client written from `docs/formats.md` | A step that the page leaves out shows as a double post |
| Half of the other posts and reads go through the ledger service, and some posts through `PostAll` | The same entries must explain them, and each page of a statement |
| The tycoon: posts of up to 24 KiB to one merchant, by clients that are closed every few seconds. Nobody calls `Archive` | The same, and at most 40 MiB may be left live |
| Tickers: adds and reads every few milliseconds that never wait for one another, through the Go client and straight to the holder under attack | Each add's sum is new, and no read is below a sum already shown |
| `PutMany` over keys that are being split, with repeats | Their one writer knows every value and version |
| A relay that puts 1, 2, 3 and so on into nine keys by turns | A backup of one instant has consecutive numbers |
| Backups through a crash, restored to five new nodes | Each hot group must come back as one of those states, revisions included |
| New clients: five runs of `txn` a second, each adding 1 to its own key | The key must agree with the exit code |
| The flood: adds and gets over every merchant | A sum is never below one already shown, nor above the writes that were not refused |

## Every family again

The store at 676bbfb, after the log gained spare segments, descriptors gained spares, and the rules for copies and `recover` changed.
Each run had an eight-core AMD EPYC virtual machine to itself. The checker's changes for this check were written with sight of the log's
format, and of the code for copies and for dead nodes.

| Seeds | Flags | Rounds | Worst gap under load: user, system |
|---|---|---|---|
| 2101, 2102 | `simple,compound`, `ask-split` and eight kinds with no traffic | 58 | 1.67 s, 1.05 s |
| 2111, 2132 | `damage` | 74 | 3.12 s, 1.37 s |
| 2112, 2126, 2131, 2105 | `reshape`, and `rebuild` alone | 39 | 4.25 s, 1.77 s |
| 2121, 2125, 2124 | `space`, with 30 and 300 ranges, and beside the faults on hot keys | 21 | 0.94 s, 0.95 s |
| 2113, 2123, 2122 | `brief`, also at round trips of 0, and `mishap` | 29 | 1.26 s, 1.18 s |
| 2103, 2104, 2145 | The tycoon, `bridge` alone, and a mixture | 104 | 3.17 s, 1.03 s |
| 2141, 2142, 2146 | Two floods each on two CPUs, of 71,500, 90,000 and 180,000 a second | | 1.61 s, 1.34 s |

All 66 rows were tried, and 64 held. They covered 55,102 leases, 624,501 acknowledged appends, 523,842 repeats, 1,461,381 writes to hot keys and
12.5 million answers in floods. With no traffic the worst gaps were 1.15 s and 1.25 s. Leases were home within 9.5 s of every heal, and
the three floods with no crash cost no lease.

| Row that broke | Seen | Cause |
|---|---|---|
| Service is normal within 10 s of a flood | 13 s with seed 2146, after 180,000 a second and a crash. From the second after the flood, 83% to 98% were served promptly, and nearly all the rest got `OVERLOADED` | Open. Two CPUs have little slack at the 15,000 a second that followed: both recoveries relapsed after 20 s |
| No replica is rebuilt before `--dead-after` | One range left a dead node early, once with seed 2112 and twice with 2105 | The checker's error. Each was a learner, which the manual drops after 10 s. Seed 2126 ran with that corrected |

**A full disk.** Callers used to wait out `DISK_FULL`, which would have hidden both of [the last check's](#quick-failover) findings about it. Repeats and
hot writes now take it as final, unless an attempt's outcome is unknown. `hot-low-space` then shows 625 refused repeats at aed5024, and none at 676bbfb.
Of 25,909 hot writes that were refused, none left a gap. Nor did 3,170 at aed5024, so the old gap was probably a write that had applied and whose retry was
refused. That run was not replayed.

**The log's tail.** In 23 of 24 harms to the tail, the last file was a spare. The checker now finds the last write by its position.

These ran from a throwaway script, on five nodes with 10,000 keys and no traffic during the fault:

| Tried | Result |
|---|---|
| `recover` from two survivors with 4 to 30 flipped bits each, 12 times. In three, one survivor was behind | No value was wrong, no group mixed two moments, and every missing key was in a confirmed plan. Nine needed two to five confirmations, as damage came to light |
| A bad block of descriptors, or of their spares, on all five nodes, and of both on up to two, 12 times | Every key and ID was kept, with no operator |
| Old copies of two or three nodes beside two nodes that lag, with the originals stopped, 8 times | No stale read, and every key was there once the originals returned |

Trials at cf727db and 448efeb showed two things that cost no data:

- A current copy waits for a peer that has rejoined under a new ID, until `node decommission` is given the old one. Neither `node list` nor `/readyz` names that ID.
- Silence counts from a node's last report, and those are 5 s apart. A node that was killed 0.8 s after a start had lost its replicas 16 s later, under `--dead-after 20s`.

`--lie` broke 24 rows with seed 2143. `--botch` broke three with seed 2144, and its `trap-rollback` with no witness showed the lost writes with seed 2127.

## Quick failover

This check followed the 250 ms promises, the new transport, admission and client protocol, and the ledger's service and automatic
archiving. Nodes and checker shared five cores of a 32-core machine whose load average was 35 to 115. Round trips were 30, 75 and
45 ms unless stated.

| Seed | Commit | Faults | Rounds | Checked | Result |
|---|---|---|---|---|---|
| 1201 | ecaf283 | `simple,compound` | 39 | 47,046 acknowledged appends, 123,435 hot reads | All held |
| 1202 | a7683b7 | `brief`, at round trips of 0 | 23 | 88 faults, of which 45 moved the lease; 84,714 reads and 53,444 writes of tickers | All held |
| 1203 | a7683b7 | `brief` | 22 | 84 faults, of which 39 did; 79,512 reads and 52,485 writes | All held |
| 1204 | a7683b7 | Crashes, pauses and power cuts under the tycoon | 41 | 122 MiB posted and 3 left live, after 10 archivings and 157 closed clients; 4,828 repeats | All held |
| 1207 | aed5024 | Two floods of 90,000 a second on two CPUs, one with a crash | | 1,990,736 answers and sums. No lease lost in the first, and normal within 1 s | All held |
| 1208 | aed5024 | `brief,mishap`, harm to logs and tables, and six others | 25 | 43,322 acknowledged appends | **Seven rows broke** when the machine's disk filled |
| 1209 | f2e6e84 | `brief` and four others | 14 | 21,073 acknowledged appends; 39,209 reads of tickers | No wrong answer. **Three time limits broke** when the machine froze |
| 1210 | ea09f5c | Four of `brief`, and a power cut | 6 | 8,201 acknowledged appends; 14,457 reads of tickers | All held |

Apart from that freeze, under load and while majorities lived, the longest times with no lease were 1.58 s for a user range and 1.48 s for a system range.
A build that was made to ignore stamps gave 17 stale reads in eight brief freezes of a machine, so the tickers can see one.

| Finding | Evidence | State |
|---|---|---|
| Repeated pauses kept moving leases | At aed5024, in two runs, seven pauses of 500 ms within a minute each took all 8 to 10 leases of their node. The detector had not recorded a false alarm, probably since the node woke overloaded | Fixed in f2e6e84. At ea09f5c the first of five such pauses took 10 leases, and the others none |
| A repeat of a write that has applied gets `DISK_FULL`, and not its first result | Other work took the machine's disk below the nodes' reserve during seed 1208, and 211 repeats failed. A caller of `Do` or `Stream` that lost the first answer is told not to retry. The ledger's rows held | Fixed afterwards: a full holder now looks the ID up before it refuses |
| Six other rows broke in that minute | Their models take every write to succeed, and writes were refused. One hot group's numbers also have a gap, so a write applied although its last answer was an error. The finding above would explain that. The 18,408 refusals of single attempts had no effect | The gap's cause is not established |
| Ranges had no lease for 15 s with seed 1209 | The whole machine seems to have been frozen: its wall clock jumped by 80 s against its monotonic one. The nodes whose logs were read then reported stalled disks for several seconds, and a second cluster waited 11 s at the same time | Put down to the machine |
| Hiccups of 300 to 500 ms cost about as much as before, and sometimes more | The same 20 pauses and cuts ran beside 6117f8f, on six nodes at 600 requests a second. The worst waits were 789 ms at aed5024 and 717 ms before, and the new one was the longer in 12. Ten of 150 to 200 ms moved no lease | One run on a busy machine. No test bounds these waits |
| The public client linked Pebble | `go list -deps ./client` | Fixed in 5dd7234 |

The tycoon's clients are closed with calls in flight, and their process is not killed. The flood does not use the Go client's protocol. The
families `reshape` and `space`, and most of `damage`, were not run again.

## An operator's month

This check followed the changes for damage, identity, recovery, backups and the ledger's second format. It read the manual and
none of the store's code. The machine had 32 cores, and a load average of 17 to 133. No time limit was missed.

| Seed | Commit | Faults | Rounds | Acknowledged appends | Result |
|---|---|---|---|---|---|
| 901 | f5cef22 | `damage,compound` | 26 | 50,652 | Two rows broke, both by [the checker's error](#what-the-checker-had-wrong) |
| 902 | 3902889 | `mishap`, and harm to logs and tables | 13 | | Eight rows broke, likewise |
| 903 | 47ebfc0 | Nearly the same | 11 | 18,488 | All 42 rows that were tried held |
| 904 | 2c70809 | `simple,compound,mishap,reshape` | 36 | 55,240 | All 49 held |
| 905 | 7823a98 | Pauses, cuts, `mishap` and harm to logs | 21 | 27,674 | All 45 held |

In the last three runs the longest times with no lease were 3.5 s for a user range and 1.3 s for a system range.

The rest ran from throwaway scripts on five to eleven nodes, under ledger traffic whose acknowledged posts were all looked for afterwards.

| Tried | Result |
|---|---|
| 73 random days. Each had one of a power cut, bad or missing tables, a wiped disk, late mounts, moved or old copies and a frozen machine. Three of backup, scrub, splits, bit flips, a change of home, wrong clocks and a partition ran beside it | 140,333 entries, none lost, doubled or changed. Over 30 backups of those days restored as one instant |
| An upgrade from 6117f8f after a power cut under load, with a program on the old client still running. The same with bad tables, with three late mounts, one node at a time, and with a downgrade by mistake | Nothing lost. The old `ledger` got errors and no wrong answer once the new one wrote |
| 4,000 request IDs repeated after that upgrade, after clocks a year ahead or behind, after damage on all five nodes, and after a recovery | None applied twice |
| Staging copies of two, three and all five nodes, with and without `--moved` | Every copy exited, and the cluster was untouched |
| `recover` with a survivor mounted late, with a stale system range, interrupted three times, during a restore, and with the lost nodes returning | Only writes that the plan named were lost |
| The log's end cut or zeroed, six ways | The node gave up its ID each time |

| Finding | Steps | State |
|---|---|---|
| After two histories met, 4 to 7 ranges of 30 stayed stuck. Posts were in neither the cluster nor `conflicts/`, and a rolling restart then lost 72 and 25 posts that were acknowledged after every node was back | Stop nodes 4 and 5, image 3, post, and kill the rest. Roll 3 back in place, start 3, 4 and 5, post, and start 1 and 2 | Fixed: both histories had used one term. Two repeats lost nothing |
| `recover` never finished, or a node panicked, or it exited 0 without keys that the other survivor had and the plan did not list | Stop all five, flip four bits in the tables of each of two, and recover from those | Fixed, in four repeats. One of them dropped 78 keys, which its plan listed first |
| A second recovery demands the nodes that the first one barred, and says that they may return | Recover, let the lost disks rejoin, and lose three nodes again | Open at 7823a98. Adding the old IDs to `--lost` works |
| `scrub` stayed about 35 ranges short for 200 s, past `--max-wait`, in a whole cluster whose ranges kept splitting | Have a node rejoin under a new ID during it | Open at 2c70809, and seen once. A new `scrub` passed |
| One flipped bit in the log of each of three nodes of five stops every range until `recover` is run | Flip them while those nodes are stopped | Nothing was lost. [Fixed](lost-log.md#damage-in-the-middle), as `TestDamageInThreeLogsCostsNoNodeItsID` shows |

### What the checker had wrong

| It | Now |
|---|---|
| Expected any harm to the log to cost a node its ID | Harm to an earlier write may be survived. The trap and the record still show any lost write |
| Cut the log in the blank sectors that follow its end | Harm lands in what was written |
| Took the refusal of an ID from the future as final | It sends the ID again. A repeat of a write that has applied must never get that refusal |
| Gave an undone batch's writes revision 0, and tested `conditions_first` conditions late | The model follows `batch.proto` |

Other checks became stricter. Harm to a table must leave a node its ID, and a scrub must then pass, where the node used to be
wiped. A cut log needs no witness. The rules for final declines are no looser than those that they replaced: a declined ID may
never have an entry, and some call with its content must have met a balance that breaks its floor.

## What broke

At 76fa8c1:

| Promise | Seen | To repeat |
|---|---|---|
| `docs/operations.md`: a node whose files are damaged joins as a new node by itself | With its `identity` file changed, cut short or missing, it exits at every start, and says to use an empty directory. 7 of 7 trials, with seeds 701, 707 and 714. It never voted, and the other 15 harms needed no operator | `--faults identity --once` |
| `docs/operations.md`: writes get `DISK_FULL` if no node has room | They also get it when one holder crosses its reserve while six nodes have room, the first within 20 ms. The error is final, so `ledger.Post` failed. 10 writes with seed 704 and 74 with seed 710 | `--faults low-space --duration 1m --ranges 300` |
| A flood costs no lease | At 180,000 a second on two CPUs, about eight times what was served, there were 193 new leases against 129 planned moves. A user range had none for 5.1 s, and a system range for 2.7 s. Peers logged that one node fell silent, and then round trips of up to 1 s | The flags of [seed 716](#overload) |
| Service is normal within 10 s of a flood. This limit is the checker's own | Not so in the same run. But its rate of 15,000 a second was not sustained with no flood either, so this shows no failure to recover | The same |

Seeds 701, 704 and 707 ran at 8b77881, and the others at 76fa8c1.

| Row | What was done |
|---|---|
| `DISK_FULL` | Fixed in 9ebeb8a: a nearly full holder answers `OVERLOADED` while another replica has room. The check is unchanged |
| The `identity` file | The store is unchanged. Since 14155e0 the manual says that such a node exits, changes nothing, and is to be started on an empty directory. That is sound: without the file, the directory may be another program's. It does cost an operator's visit. The case has a row of its own, and no longer counts as a return with no operator |
| The two for the flood | Neither is fixed. Both broke again at 426cd37, and the second [at 9097789](#the-repeat) |

The new row starts the harmed node four times. It must exit each time, and the three starts made without the lab must give
code 1, name the identity file and ask for an empty directory. Every name and byte in the directory must be as before, and it
must answer no read. Once emptied, it must join under a new ID and the cluster become whole. The trap shows whether it votes.
Timestamps are not compared, and that of the empty `leasekeeper.lock` does change.

At 14155e0, 52 of the 58 rows were tried in 94 rounds, with seeds 801 to 808 and no flood. The fix for `DISK_FULL` held for
28,913 writes, and the new row in 12 trials. The worst gap was 5.57 s for a user range (`bridge`) and 1.87 s for a system range
(`grow-lose-region`). Seed 804 is not counted: two ports were in use after its last power cut, so it ended before its audits.
What held them is not known. One row broke, in 1 of 178 cases:

| Promise | Seen | What was done |
|---|---|---|
| Commands print and exit as documented | With seed 808, `range split west/load0/~` came straight after `range split west/load0/`, under traffic and with no fault in progress. Within 1.3 s, of a `--timeout` of 10 s, it exited 1 with `range 226 has no holder that answers` | Fixed in 9d0c180. The command had tried only three times in 0.8 s, and now waits up to `--timeout`. That has a row of its own |

At 426cd37, all 59 rows were tried in 155 rounds and 8 floods, with seeds 901 to 910, and 56 held. The worst gap was 5.04 s for a user range
(`relay-slow-link`) and 1.41 s for a system range (`beside-a-laggard`). Later runs of that commit broke [one more](#a-dead-node-and-a-partial-cut).

| Promise | Seen |
|---|---|
| A flood costs no lease | Seed 908 had 146 new leases against 97 planned moves. Peers logged that four nodes fell silent, and round trips of up to 1.3 s. A user range had no lease for 2.91 s, and a system range for 0.88 s. Seeds 906, 907 and 909 lost none |
| Service is normal within 10 s of a flood | Missed after 5 of 8 floods, two of them with no crash: 11, 12, 17 and 17 s, and once not within 25 s. The same rates held with no flood before them, so the flood is the cause |
| A decommissioned node is in no range | The checker's mistake, in 1 of 11 checks: it asked a node that was still loading replicas, and counted no list as a failure. It now asks the other live nodes in turn |

## The repeat

The store as of 9097789, built at f758c89, with round trips of 30, 75 and 45 ms. Up to five runs at a time shared a 32-core machine and its one disk.
Each had six cores to itself, and kept them up to 76% busy. The load average was 3 to 59. The figures add up these 194
rounds, each run once:

| Seed | Flags | Rounds |
|---|---|---|
| 1001, 1002 | `--faults simple,compound --once` | 46 each |
| 1003 | `--faults damage --once` | 33 |
| 1004 | `--duration 8m` | 42 |
| 1005 | `--faults reshape --once` | 9 |
| 1006 | `--faults space --once` | 5 |
| 1007 | `--faults ask-split --duration 30s`, and `--idle` with `ask-split,ask-transfer` three times over | 13 |

All 53 rows that need no flood held. The main ones:

| Promise | Measured |
|---|---|
| No two nodes serve a range at once | 18,940 leases |
| Reads are fresh | 172,567 reads, and 47,272 sent straight to a failed or deposed node |
| An acknowledged write survives the faults and a last power cut | 292,780 appends |
| No write is acknowledged before a majority has synced it | 210 writes with disks stalled or slow |
| A repeat returns the first result, and a refused write never happens | 200,066 repeats and 125,259 refusals |
| Hot keys | 506,487 writes and 817,914 reads |
| The ledger | 81,619 entries and receipts |
| No traffic: a range regains a lease | 12 faults; worst 1.13 s for a user range and 1.18 s for a system range (`deaf`) |
| Under load | 141 faults; worst 7.65 s for a user range (`bridge`) and 1.50 s for a system range (`delay`) |
| Leases are home, and the cluster is whole | 194 heals; worst 8.76 s (`unsafe-to-stop`) and 9.57 s (`no-majority`) |
| While majorities live, a retried request is answered within 15 s | 809,726 requests; worst 8.40 s |
| A node with a damaged, old or once full disk returns with no operator | 47 disks. Those with a harmed `identity` file were refused as the manual says |
| No write gets `DISK_FULL` while other nodes have room | 6,520 writes |
| Commands print and exit as documented | 259 cases |
| `range split` and `lease transfer` wait for a range that is between holders | 9 splits and 3 transfers, in 0.97 to 1.53 s |

The floods are seeds 1011 to 1013, under [overload](#overload). Five of their six rows held. **The row for normal service within 10 s broke
after 2 of the 6 floods**, both with a crash in them:

| Seed | Normal after | Seen |
|---|---|---|
| 1012 | 12 s | The rate fell from 90,000 to 5,000 a second. Seconds 1 to 11 after that each served 34% to 95% within 1 s, and most of the rest got `OVERLOADED`. Its flood with no crash took 7 s |
| 1013 | 13 s | The checker could not send 218,000 a second. It was still at work on the flood 8 s after its end, and then sent 315,000 overdue requests at once. So this does not show how fast the store recovers. Its flood with no crash took 7 s |

### A dead node and a partial cut

`bridge` kills one node, and cuts another off from two to four of the rest. Some voters still hear that holder, so
only expiry ends its leases, in up to 8 s. It gave the repeat's two longest gaps under load,
so it was then run alone at both commits, with `--faults bridge`. These rounds are not in the figures above.

| Commit | Seeds and `--duration` | Rounds | User gaps over 6 s | Over 8 s | Worst: user, system |
|---|---|---|---|---|---|
| 426cd37 | 1021 and 1022, `3m` | 39 | 10 | 2 | **17.01 s**, 2.10 s |
| 9097789 | 1021 and 1022, `3m`, at the same time | 41 | 11 | 0 | 7.66 s, 2.10 s |
| 9097789 | 1023 to 1027, `4m` | 141 | 38 | 0 | 7.73 s, 2.21 s |

So gaps of 6 to 8 s are not new. No run at 9097789 broke a row. **Seed 1021 at 426cd37 broke the limit of 10 s**, and had another gap of 9.67 s.

In the round that broke it, n2 was dead and n5 was cut off from all but n6. n5 logged that range 34 had lost its leader or majority with a split or move
in its log. The other nodes logged that their ranges had leases again 7 s after the cut. Yet the checker saw no lease for some user range until about the heal.
No request in that run waited over 5.11 s. The checker does not record which range has a gap, so the cause is not proved.
The simulation then showed [a failure that fits](deposed-leaders.md#a-move-across-a-bridge), which 8f115e8 fixed.

The store's authors then ran the unchanged checker at 8f115e8, each run on its own eight-core machine. No row broke in these 163 rounds. The
floods, `space` and the faults with no traffic were not repeated.

| Seed and flags | Rounds | Acknowledged appends | Worst gap: user, system |
|---|---|---|---|
| 1107, `--faults simple,compound --once` | 46 | 52,028 | 2.07 s, 1.21 s |
| 1108, `--faults bridge --duration 11m` | 76 | 87,234 | 7.67 s, 1.75 s |
| 1109, `--faults damage --duration 10m` | 32 | 70,153 | 3.06 s, 1.19 s |
| 1110, `--faults reshape --once` | 9 | 31,587 | 4.34 s, 1.38 s |

## Results at 76fa8c1

Round trips of 30, 75 and 45 ms. Up to two runs at a time shared six cores of a 32-core machine, and kept
them up to 96% busy. Its load average was 28 to 114. The figures add up these four, each run once:

| Seed | Flags | Rounds |
|---|---|---|
| 713 | `--faults simple,compound --once --ranges 300 --idle sigkill,sigstop,isolate,stall-disk,deaf,region` | 52 |
| 714 | `--faults damage,reshape --once` | 41 |
| 715 | `--duration 6m` | 36 |
| 710 | `--faults low-space,low-space,no-space,low-space,all-low-space,all-no-space --once --ranges 300` | 7 |

| Promise | Measured |
|---|---|
| No two nodes serve a range at once | 27,206 leases |
| A read reflects all that was acknowledged or read before it began | 108,133 reads |
| A failed or deposed node refuses, or answers freshly | 35,515 reads sent straight to one |
| Writes take effect in real-time order, with no gap | 219,297 appends |
| An acknowledged write survives the faults and a last power cut | 218,667 appends |
| No write is acknowledged before a majority has synced it | 189 writes with disks stalled or slow |
| One request ID applies once | 353,217 appends |
| A repeat returns the first result, at once or after splits, moves and restarts | 123,007 repeats |
| A refused write never happens | 100,014 refusals |
| Revisions rise with each write, and never go back | 327,430 revisions |
| A batch is atomic, and keeps its bounds | 86,617 scans of a bank |
| Conditions, operations and their errors are as batch.proto says | 33,323 random batches |
| Scans and range deletes are exact across splitting ranges | 12,320 spans |
| Large values come back whole | 755 reads of up to 2 MB |
| An etcd write applies once if acknowledged, and not if refused | 36,559 puts |
| etcd's API answers and refuses as documented | 34 cases in each run |
| Limits hold to the byte, and a refusal changes nothing | 33 cases in each run |
| No traffic: a user range regains a lease within 10 s | 12 faults; worst 1.24 s (`deaf`) |
| No traffic: a system range within 3 s | 12 faults; worst 1.27 s (`deaf`) |
| Under load: a user range within 10 s | 90 faults; worst 4.96 s (`retire-region`) |
| Under load: a system range within 3 s | 90 faults; worst 1.69 s (`grow-lose-region`) |
| 99% of leases are home within 60 s of the heal | 136 heals; worst 11.76 s (`retire-region`) |
| The cluster is whole again within 3 minutes | 136 heals; worst 12.78 s (`retire-region`) |
| While majorities live, a retried request is answered within 15 s | 470,761 requests; worst 9.34 s |
| Racing overwrites and deletes of small keys each apply once, in one order | 294,700 writes |
| A get or scan of those keys shows a state that was current | 467,909 reads |
| A command's exit code says truly whether its write happened | 9,695 commands, of which 417 exited 1 and 155 exited 4 |
| While majorities live, a new client is served within 15 s | 4,185 clients; worst 1.76 s |
| A backup through a failover restores each group at one instant, with all that was acknowledged | 2 backups, 3 groups each |
| A backup with a changed, short or missing file is refused | 24 harms |
| Ledger: each entry is one post that was not refused, and each receipt is an entry | 55,504 entries and receipts |
| Ledger: a repeat, however late, returns the first receipt | 49,235 repeats; the latest after 994 s, well past a request ID's 10 minutes |
| Ledger: a conflict means that the ID has other content | 41,166 conflicts |
| Ledger: a post is declined only if its ID is unused and it would break its floor | 16,423 declines; 2,151 of their IDs were used later |
| Ledger: no entry breaks its floor | 18,092 entries with a floor |
| Ledger: balances, lists, lookups and statements are current, archived or not | 52,409 reads |
| A node with a damaged, old or once full disk returns with no operator | **Broken** for 2 of 48 disks |
| A node that lost acknowledged writes gives up its ID, and one that lost none keeps it | 32 disks |
| A returned or new replica has every entry | 262 groups read from it |
| A new node takes its share while nodes fail | 3 joins |
| A decommissioned node is in no range, and five live nodes always stay | 8 checks |
| Once whole, a range has two replicas at home, two in the nearest region and one in the third | 136 heals |
| No replica is rebuilt before `--dead-after`, or for a lost region | Once each |
| A dead node's replicas are rebuilt, though their new node fails | 1 node |
| A busy range splits between groups, though its holder fails | 1 range, 32 s after its load began |
| A nearly full node gives its leases away, and if all are, only reads and deletes work | 8 checks |
| No write gets `DISK_FULL` while other nodes have room | **Broken** for 74 of 17,043 writes |
| The HTTP paths answer while the disk is stalled | 24 calls |
| Commands print and exit as documented | 134 cases |
| Under TLS, each certificate may do what its role allows and no more | 70 cases in each run |
| No node panics, or exits without cause | 873 checks |

A request's wait is partly this client's doing: it picks nodes at random, and gives a paused one 1.5 s each time.

Seeds 701 to 705 and 707 ran every family at 8b77881, one with round trips of up to 150 ms, and broke nothing else in the
store. Seed 703 broke the row for TLS by the checker's mistake. It expected a node's certificate to reach system data and
`AdminLocal` through the clients' API, which the manual does not promise. Those two cases are gone, and every other
certificate must still be refused there. Ten earlier runs with faults, from b9aac84 to 869bd03, broke no promise.

## Overload

Seven nodes shared two CPUs, or seven with seed 1013. In every run each refusal was retryable, and no answer was stale, no write lost and no refused
write applied: 8.7 million answers with seeds 1011 to 1013, 25.5 million with 906 to 909, and 8.5 million with 711, 712 and 716. *Normal* means five seconds in a
row that each serve 99% within 1 s. The table gives the slower of a run's two recoveries.

| Seed and flags | Commit | Flood, then rate, a second | Served within 1 s | Leases lost | Normal after | Gap in the crash: user, system |
|---|---|---|---|---|---|---|
| 1011, as 712 | 9097789 | 45,800, then 7,600 | 38,400 and 35,500 | 0 | 1 s | 1.70 s, 1.31 s |
| 1012, as 711 | 9097789 | 90,000, then 5,000 | 11,600 and 14,400 | 0 | **12 s** | 3.25 s, 1.99 s |
| 1013, as 708, on seven CPUs | 9097789 | 218,000, not sustained, then 36,400 | 9,600 and 5,200 | 0 | **13 s** | 1.06 s, 1.11 s |
| 907, as 712 | 426cd37 | 341,000, then 56,800 | 146,700 and 135,500 | 0 | **Not in 25 s** | 3.25 s, 1.93 s |
| 913, the same with `--capacity 113663 --times 0.5` | 426cd37 | No flood: 56,800 throughout | 57,000 and 56,200 | 0 | 8 s | 1.18 s, 1.09 s |
| 908, as 711 | 426cd37 | 90,000, then 5,000 | 37,700 and 27,800 | **49** | 9 s | 3.13 s, 2.55 s |
| 906, as 716 | 426cd37 | 180,000, then 15,000 | 56,600 and 54,600 | 0 | **17 s** | 2.12 s, 1.78 s |
| 909, as 716 | 426cd37 | 180,000, then 15,000 | 54,300 and 42,100 | 0 | **17 s** | 3.44 s, 1.88 s |
| 912, the same with `--times 0.5` | 426cd37 | No flood: 15,000 throughout | 15,000 and 15,000 | 0 | 0 s | 1.21 s, 1.12 s |
| 914, as 711 | 76fa8c1 | 90,000, then 5,000 | 39,100 and 32,300 | 0 | 2 s | 1.86 s, 1.12 s |
| 915, as 716 | 76fa8c1 | 180,000, then 15,000 | 56,000 and 40,200 | 0 | **13 s** | 2.84 s, 2.04 s |
| 712, `--ranges 300` | 76fa8c1 | 71,500, then 11,900 | 47,100 and 58,700 | 0 | 6 s | 2.19 s, 1.56 s |
| 711, `--ranges 300 --writes 80 --capacity 10000 --times 9` | 76fa8c1 | 90,000, then 5,000 | 12,500 and 14,300 | 0 | 4 s | 3.04 s, 1.56 s |
| 716, `--ranges 1200 --writes 50 --capacity 30000 --times 6` | 76fa8c1 | 180,000, then 15,000 | 23,100 and 26,500 | **64** | **Not in 25 s** | 6.38 s, 2.73 s |
| The same with `--times 0.5` | 76fa8c1 | No flood: 15,000 throughout | 14,600 and 13,600 | 0 | **Not in 25 s** | 1.52 s, 1.29 s |
| 716, as the first time | 8b77881 | 180,000, then 15,000 | 21,900 and 22,600 | 0 | **Not in 25 s** | 8.53 s, 1.83 s |
| 709, as 711 | 8b77881 | 90,000, then 5,000 | 15,300 and 12,800 | 0 | 7 s | 2.12 s, 1.71 s |
| 708, `--ranges 300 --writes 80` | 8b77881 | 29,300, then 4,900 | 13,300 and 14,300 | 0 | 6 s | 1.51 s, 1.33 s |

- **A flood can still cost leases at 9097789**, though seed 1012 had 3 new leases against 3 moves. The store's authors ran its flags four times at once
  on one disk, with seeds 908, 1008, 1108 and 1208, and stopped the runs before their end. In the first flood one of the four lost 44 leases (90 new,
  46 moves), and a user range had none for 2.15 s. [Their diagnosis](refusing-requests.md#what-is-left) says why.
- Seed 1011 was a mild flood. Its search stopped at 15,257 a second, against 113,663 with seed 907, and about four requests in five were served.
- Seed 1012 served a third to a half of what 908 did, and about as much as 711. Why is not known. It ran beside 1011 on other CPUs, at a load average of 12 to 36.
- **Seed 1013 overloaded the checker**, which ran alone on the other 25 CPUs. One goroutine builds all its requests. It fell behind within seconds, and sent ever larger bursts:
  up to 1.5 million requests, up to 9 s apart. Most got no answer, probably because [so large a frame ends its stream](../docs/client.md).
  So the nodes had no steady flood, and that row says little about them. Before it, they served 99.5% of 72,745 a second within 1 s.
- **Whether 426cd37 loses leases more readily than 76fa8c1 is not known.** Seeds 908 and 914 are one run of each. The slow
  recovery is not new, since seed 915 shows it too.
- The machine was less crowded for seeds 906 to 915, and 76fa8c1 served about twice as much with 915 as with 716.
  So 180,000 a second was three to four times what was served, not eight. The load average was 21 to 37 for seeds 906 to 909, and
  up to 68 for 912 to 915, which ran together.
- A run with no flood has no excess to refuse, and the checker reports that row as broken. It is not counted.
- **Whether 76fa8c1 loses leases more readily than 8b77881 is not known.** Seed 716 ran once at each, and the machine's load
  average was about 70 in the one that lost them and 40 in the other. At cc008ff, a flood like that of 711 lost 26.
- From the 10th second after the floods of seed 716, 76fa8c1 served 96% and 87%, and 8b77881 served 76% and 66%.
- The search overrates capacity, since its steps are short and the store is nearly empty. It also varies twofold between runs,
  so comparisons give `--capacity`.
- The check passes a cluster that is normal for five seconds and then relapses. So the row also gives the share served from
  the 10th second on, which was 99.6% or more with seeds 711 and 712. At 426cd37 it was 88.1% and 96.2% at worst, and
  otherwise 98.1% or more. At 9097789 it was 99.2% or more, but for 80.0% with seed 1013.

## Each check can fail

`go test -C test/blackbox .` plants one flaw at a time in the records of appends, leases, gaps, etcd's puts, hot keys, exit codes,
floods, the ledger, returning disks, a node without its identity, full disks, replicas' places, splits, harmed backups and roles.

`--lie` puts a liar between the client and an honest store. It replays old answers and polls, changes request IDs, refuses
writes that happened, acknowledges half a batch, doubles etcd's puts and falsifies exit codes. In a flood it turns some
answers into final refusals, and pauses a node. `--botch` leaves out a step that a fault relies on.

| Run | Broke |
|---|---|
| `--lie --seed 3 --duration 15s --faults isolate,sigkill,no-majority` | Each of the first 17 rows |
| `--lie --seed 203 --duration 25s --faults backup,hot-kill` | Among others, the five rows for hot keys, exit codes, new clients and backups |
| `--lie --seed 304 --ranges 300 --writes 80 --overload` two CPUs | The first four rows for overload, though honest runs at that rate also broke the fourth |
| `--botch --seed 706 --faults trap-rollback,load-split,retire-dead --once`, stopped before its audits | The rows for decommissioning and splits by load. The trap had no witness of the later state, and lost acknowledged writes as the manual says it can: scans, repeats and lease sequences all showed it |
| `--botch --seed 917 --faults retire-dead --once` | The row for decommissioning, as it now asks, and three time limits |
| The flags of seed 910 with seed 911, against 14155e0 | The row for commands that wait: 2 of 9 splits and 1 of 3 transfers gave up after about 1 s |

The runs with `--lie` were made at earlier commits. The rows for the time to go home, repair, HTTP and panics have not been
seen to fail. Nor have the two for a crash under overload, which measure gaps with the same code as the other time limits.

## Promises that it does not check

| Promise | Why not |
|---|---|
| The intended scale, renewal cost, system ranges first in a storm, transfers behind 50 queued snapshots | The lab has seven nodes and small ranges. `lagging-transferee` does press every lease on a node that lags |
| No request starts an acquisition | It cannot be seen from outside. Recovery with no traffic is checked instead |
| The time limits after a fault that takes a majority, the traps among them | None is promised until it returns. After a flood and a power cut to all on two CPUs, leases were home 11.5 s after the restart began, and at 9097789 in 9.0 and 11.1 s |
| The latency budgets, and the figures in `docs/performance.md` | The machine was shared |
| The exact limits on requests in flight, connections and message size | The flood shows only that some limit refuses |
| The Go client's credit for retries, that its new requests do not starve old ones, and a flood of clients that retry | The flood retries nothing, and does not use that client |
| `range split` and `lease transfer` wait for a range that is in another change | Only a range between holders is aimed at |
| A new node's count of replicas comes within 4% | Counts are small and ranges keep splitting, so it allows two and a tenth |
| A real rollback of a block device; a new address | Files are rolled back in place, while the node is stopped |
| `recover`, two histories, upgrades, staging copies, most nodes on copies, and descriptors' spares | Tried by the scripts of [the operator's month](#an-operators-month) or [the latest check](#every-family-again), and not by this program |
| A node with a member's address, or another cluster at one; `--moved`; damage on every replica of a range | Not written. `verify` has all but `--moved` |
| Failover in 0.5 to 1.3 s; that a throttled node gives its leases away; fairness between clients; a backup's hold of 250 ms, and `--partial` | Gaps are held only to 3 and 10 s. The rest is not written |
| A value that is rewritten with a sound checksum; `init` through a balancer | Not tried |
| Faults under TLS; renewing certificates and replacing the authority | Only the roles are checked |
| An interrupted restore; stored formats; metrics, alerts, the console and the systemd unit | Not written |

The manual's examples were last followed step by step around efd5506, on loopback addresses, and worked as written.
