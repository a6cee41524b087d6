# Journal

Each file records one decision: the problem, the options with their numbers, and why one won. The figures are those of
their day. [docs/](../docs) describes the present, and [standard-words](standard-words.md) translates the words that older entries use.
[attempts/](attempts) has patches that were built and not adopted. [bugs/](bugs) has a file for each bug: who found it, how it showed, its cause, its fix and its test.

## Leases

| File | Subject |
|---|---|
| [lease-race](lease-race.md) | Three ways to end a dead holder's lease, and why long leases with support won |
| [baseline](baseline.md) | The version with plain expiration leases, which later ones are measured against |
| [late-leases](late-leases.md) | Why a dead node's last lease was sometimes late, and shortening the period to 1 s |
| [deposed-leaders](deposed-leaders.md) | Why requests waited after a node's return, and when a deposed leader campaigns at once |
| [second-clock](second-clock.md) | Stale reads from a frozen machine: stamps, witnesses, and the end of takeover on expiry |
| [heartbeats](heartbeats.md) | What counts as a heartbeat, so that a node with a stalled disk gives way |
| [short-promises](short-promises.md) | Heartbeats every 30 ms, a timeout that follows jitter, and the margin for slewed clocks |
| [shorter-timeouts](shorter-timeouts.md) | Timeouts of 100 ms for busy nodes, promises that follow the round trip, and three ways in which that lost elections |
| [fenced-commits](fenced-commits.md) | An acquisition is logged while promises run out, a refused heir stands again, and why the fence alone gained nothing |
| [moves-that-keep-serving](moves-that-keep-serving.md) | A holder answers reads until its target is ready to commit |
| [long-pauses](long-pauses.md) | Five ways in which a hiccup during a failover cost another second, and why the simulation had shown none |
| [quick-elections](quick-elections.md) | Two round trips from silence to service, and why a stalled disk lost elections |
| [fetching-without-a-leader](fetching-without-a-leader.md) | Replicas with no leader level their logs, so that any majority that can talk elects one |
| [two-modes](two-modes.md) | Why a failover took either half a second or a whole one |
| [bad-nodes](bad-nodes.md) | Taking leases from a node that is throttled or keeps crashing |
| [judged-by-work](judged-by-work.md) | Timing work in transit, since heartbeats pass links that requests cannot |
| [lagging-transferee](lagging-transferee.md) | Keeping leases from replicas that wait for snapshots, and other runs with full ranges |
| [overload](overload.md) | Keeping leases through an overload |
| [admission](admission.md) | One fair queue, metered work, and a limit on writes in flight |
| [quotas](quotas.md) | Budgets for streamed requests and feeds, and a share of them for each caller |
| [windows](windows.md) | A backlog waits in the client, and seven controls go. Floods, and 10,000 clients |
| [retry-storms](retry-storms.md) | Why copies kept a cluster down, and why the newest call goes first |
| [cpu-quotas](cpu-quotas.md) | Counting a control group's quota as the node's capacity |
| [heirs-by-capacity](heirs-by-capacity.md) | How a node measures its room, how followers agree on a successor, and why leases now seldom move |
| [election-storms](election-storms.md) | Where a failover's time goes, relayed entries, quicker moves, and two ways of ordering elections that did not help |
| [slow-is-not-dead](slow-is-not-dead.md) | Why load no longer lengthens a timeout or sends clients away, and which control loops between nodes stay |
| [returns](returns.md) | Why a region's return hurt more than its loss, the repairs that fed a lag, and what still misses the target |
| [one-move-home](one-move-home.md) | After a region returns, each lease moves once and no replica fetches for it |
| [flow-control](flow-control.md) | A follower that cannot keep up serves its own clients first, and leaders pause it |
| [packets-to-peers](packets-to-peers.md) | One connection for both directions, hurrying one follower, and what an idle node spends |
| [slow-bystanders](slow-bystanders.md) | Outdated routes, queued long writes, unpaced moves and large syncs, each of which made a request wait with no fault |
| [refusing-requests](refusing-requests.md) | Why a saturated loop refused nothing, and four ways to refuse |
| [recovering-from-overload](recovering-from-overload.md) | Why a lost region and a thousand nodes stayed overloaded, and what ended it |
| [cheaper-takeovers](cheaper-takeovers.md) | What a takeover costs for each range, what was cut, and why a successor was late |
| [cohorts](cohorts.md) | Renewals with no review, a minority that sends nothing, and what an audit of shared decisions caught |
| [rows](rows.md) | Each replica in one piece of memory, what a takeover and a return still cost, and which rules about lateness could go |
| [leases-on-full-cores](leases-on-full-cores.md) | Why starved nodes collect garbage seldom, and a gate on late heartbeats that was not adopted |
| [starved-cold-starts](starved-cold-starts.md) | Why nodes that share few cores never finished their first elections |
| [planned-moves](planned-moves.md) | What a planned move of a lease costs a request, and how many leases a settled cluster moves |
| [shedding](shedding.md) | Why a node that cannot keep up gives leases away |
| [hot-clients](hot-clients.md) | Why one client's backlog drained slowly |
| [clients-that-fall-behind](clients-that-fall-behind.md) | Why a client that was behind stayed there, and calls that wait without a goroutine |
| [flows](flows.md) | Key groups take turns in a client's backlog, and waiting calls leave the sweep |
| [flood-waste](flood-waste.md) | Work that a flood wastes, and the trials that did not help |

## The store

| File | Subject |
|---|---|
| [key-groups](key-groups.md) | Atomic batches within a key group, in place of transactions |
| [nested-conditions](nested-conditions.md) | When a nested batch's conditions are tested |
| [one-loop](one-loop.md) | One event loop for every range on a node |
| [splitting-the-store](splitting-the-store.md) | Twelve packages in place of one type, checked by unchanged traces |
| [transactions](transactions.md) | Where parts are stored, why every answer takes two phases, the queue of waiters, and timestamps |
| [hot-accounts](hot-accounts.md) | Exact sums of an account's open legs, and when a credit may pass a waiting debit |
| [driver](driver.md) | One goroutine polls, runs requests and answers, and the goroutine that syncs turns the loop. Half the CPU was missed |
| [request-arenas](request-arenas.md) | Messages are reused, and keys never are. It halves allocations, and saves little CPU |
| [busy-lists](busy-lists.md) | A cache of entries alone collapses on a narrow connection; sharing reads fixes it; separate connections lost |
| [paced-sweeps](paced-sweeps.md) | Archiving paced by bytes, and why one merchant still takes more than a core |
| [stripes](stripes.md) | Why tables end at sampled keys, so that a full disk can still compact |
| [tails](tails.md) | Tails of lists in the engine, and the staircase of request IDs in level 0 |
| [huge-pages](huge-pages.md) | Why huge pages failed before, and making them in the background |
| [rounds](rounds.md) | Syncing and sending in rounds, to save CPU |
| [plain-frames](plain-frames.md) | Taking frames between nodes off gRPC |
| [bad-links](bad-links.md) | Large entries, silent connections, dead name servers, and turning clients away |
| [shared-log](shared-log.md) | One append-only file for every Raft log |
| [spare-segments](spare-segments.md) | Why starting a log segment held a sync up for half a second, and making them in advance |
| [shared-lookups](shared-lookups.md) | Sharing the holder's lookups with followers, which has since been replaced |
| [evaluate-once](evaluate-once.md) | Logging a write's effects in place of its request |
| [state-speed](state-speed.md) | What a post, a read and a list cost in the state engine |
| [full-stores](full-stores.md) | Sizing the engine for a full node, cheaper compactions and lookups, and why the log is not written directly |
| [tuning-pebble](tuning-pebble.md) | Compression only where it pays, a larger write buffer, and why row blocks were not adopted |
| [own-engine](own-engine.md) | A prototype with tiered runs for each range, and why Pebble stays |
| [cheaper-writes](cheaper-writes.md) | Deferring followers' writes, caching small keys, and what else cut a request's cost |
| [cpu-profile](cpu-profile.md) | Where a request's CPU goes, three small gains, and six attempts that failed |
| [request-ids](request-ids.md) | Where request IDs live, and how they are forgotten |
| [snapshots-install](snapshots-install.md) | Installing snapshots, both tiny and large |
| [refills](refills.md) | Refilling a damaged replica, checking each copy, and salvaging when all five are damaged |
| [split-owners](split-owners.md) | Keeping both halves of a split through crashes, snapshots and removals |
| [bad-blocks](bad-blocks.md) | Keeping Pebble working around a bad block, without giving up good data |
| [encryption](encryption.md) | Encrypting files that are written in place, and rotating keys under load |
| [scrub](scrub.md) | Looking for damage in cold data, and keeping the scrub's place |
| [surplus-space](surplus-space.md) | Finding the space of deleted and replaced values, which Pebble misjudges |
| [stopping-before-an-old-entry](stopping-before-an-old-entry.md) | A damaged replica stops before an entry of 0.1, and borrows what it cannot read |
| [threads](threads.md) | Running more threads than a small machine has cores |
| [gc-pacing](gc-pacing.md) | Pacing the garbage collector by load |
| [closed-timestamps](closed-timestamps.md) | How a range promises that no write will come below a time |
| [change-feed](change-feed.md) | Each node's history, how a feed finds it, and what it costs |
| [shared-feed-reader](shared-feed-reader.md) | One reader, one survey and one queue of entries for all of a node's feeds |
| [new-key-lookups](new-key-lookups.md) | Asking the tables' filters directly, and what else the engine costs on full stores |
| [lending-by-a-dry-run](lending-by-a-dry-run.md) | How a stopped replica lends records, and gives up only what every replica lacks |
| [rebuild-rate](rebuild-rate.md) | Pacing snapshots by delay, their CPU for each byte, and failovers with cold caches |
| [steady-replication](steady-replication.md) | Groups that append and commit without the Raft library, which checks them later |
| [campaign-window](campaign-window.md) | Campaigns paced by their own answers, and a trial of seven rules about lateness, of which four went |
| [what-a-takeover-costs](what-a-takeover-costs.md) | The profile of a takeover and a return, why frames for cohorts were not built, and the decision to keep our own Raft |
| [return-on-two-cores](return-on-two-cores.md) | A region's return with and without the deleted rules about lateness, and what keeps a range's costs from their targets |
| [own-raft](own-raft.md) | Replacing etcd's library and its bypass by one path, with the library as the tests' oracle |
| [log-index-and-catching-up](log-index-and-catching-up.md) | A chained index that gained nothing, and reading a returned peer's entries in one pass |
| [driver-ticks](driver-ticks.md) | Who turns the loop, the length of a tick, and a large node's ceiling |
| [prefetching](prefetching.md) | Overlapping the loop's cache misses, the last comparison with 0.2, the remaining profile, and 10,000 clients |

## The cluster

| File | Subject |
|---|---|
| [forming-a-cluster](forming-a-cluster.md) | Making `init` safe to repeat, and to run twice at once |
| [system-ranges](system-ranges.md) | The directory, membership and liveness, and serving without them |
| [replica-layout](replica-layout.md) | Which nodes keep a range, and how many peers that gives a node |
| [allocator](allocator.md) | Moving replicas with no master |
| [range-sizes](range-sizes.md) | Knowing a range's size without reading it |
| [merges](merges.md) | Sealing a small range and carrying it in its neighbour's log, and scans that read ahead |
| [forks-and-merges](forks-and-merges.md) | Three ways in which a restart, a merge or a seal hid a second history |
| [residency](residency.md) | Confining keys to regions, zones, and erasing what a replica leaves behind |
| [placement-by-load](placement-by-load.md) | Returning regions, full disks and hot holders |
| [moving-for-load-and-bytes](moving-for-load-and-bytes.md) | Spreading a busy or growing span, and measuring the distance of a later region |
| [room-for-replicas](room-for-replicas.md) | Rebuilds that stop short of the reserve, and a needed voter that is full |
| [editions](editions.md) | What grew with the number of nodes, and reading the system ranges only for news |
| [busiest-merchant](busiest-merchant.md) | One merchant at its limit for an hour on separate machines, and what failed |
| [huge-groups](huge-groups.md) | Repairing a key group that outgrows the log |
| [full-size](full-size.md) | The road to 90 machines and 400,000 requests a second |
| [separate-machines](separate-machines.md) | Real power cuts, and nine and ninety two-core machines |
| [one-identity](one-identity.md) | One set of rules for empty disks, copies and reused addresses |
| [lost-log](lost-log.md) | A log that shows its own loss, and two histories when it cannot |
| [lost-majority](lost-majority.md) | Rebuilding a range from its newest surviving copy |
| [old-disks](old-disks.md) | Noticing a directory that was put back from a copy |
| [lineages](lineages.md) | A snapshot proves that it descends from the replica that it replaces |
| [one-way-to-discard-a-copy](one-way-to-discard-a-copy.md) | A copy goes only on a proof or a saved file, and why a trusted disk is not an automatic confirm |
| [reboot-marker](reboot-marker.md) | Telling a restart from a reboot with a file in tmpfs, and what `--moved` and `node confirm` say |
| [proved-replicas](proved-replicas.md) | Counting a rebooted voter only once its range has named it, with Raft's library unchanged |
| [recovery-epochs](recovery-epochs.md) | Fencing what an operator's override overlooked, keeping its writes, and why nothing arbitrates forks |
| [giving-a-node-up](giving-a-node-up.md) | When `recover` may give a node up |
| [lost-keys](lost-keys.md) | Why lost keys are unavailable, and never absent |
| [inherent-limits](inherent-limits.md) | Which issues no design removes, and why |
| [whole-groups](whole-groups.md) | Why a key group is restored only whole, and its survivors go to a file |
| [rolling-upgrades](rolling-upgrades.md) | Two numbers on each node let 0.2 and 0.3 serve together, and make finalizing safe at any crash |
| [migrating-and-trust](migrating-and-trust.md) | Rolling only from 0.4, `start --migrate` for the rest, and `--trust-disk` as an automatic confirm |
| [price-of-safety](price-of-safety.md) | What 0.3's protections cost a failover and a request |
| [identities](identities.md) | Who is calling, and which cluster answers |
| [ninety-machines](ninety-machines.md) | The intended load on ninety four-core machines |

## Clients and operators

| File | Subject |
|---|---|
| [client-routing](client-routing.md) | How the client finds a new holder, and what a request costs it |
| [ledger-format](ledger-format.md) | Final declines, one key for a merchant's counters, and shutting out old copies of the package |
| [ledger-batches](ledger-batches.md) | The steps by which package `ledger` posts, settles, archives and checks an account with general batches |
| [ledger-bounded-group](ledger-bounded-group.md) | History leaves a busy merchant's group by itself, in bulk |
| [rights](rights.md) | Rights in certificates, revoking by key, an audit log on each node, and what the check costs |
| [ledger-accounts](ledger-accounts.md) | Closing accounts and dating entries in a format that 0.2 still reads; JSON and imports |
| [ledger-transfers](ledger-transfers.md) | What a repeat must match, and the three collapses of a fee account |
| [ledger-final-answers](ledger-final-answers.md) | Why a refusal is recorded in every account, and why `closed` and `hold-ended` leave the ID free |
| [ledger-holds](ledger-holds.md) | Where the held amount goes, and expiry without timers |
| [ledger-service](ledger-service.md) | The ledger from any language, failover by hedged calls, and ordered imports |
| [ledger-at-the-holder](ledger-at-the-holder.md) | Typed calls, a tag in place of a request ID, and why transfers still run in most callers |
| [storm-of-aborts](storm-of-aborts.md) | Why a backlog at a fee account aborted what waited in it, and how a holder tells a slow driver from a dead one |
| [the-last-leg](the-last-leg.md) | What one transfer costs, why no leg commits as it votes, and why one entry for a whole batch gains little |
| [typed-legs](typed-legs.md) | Transfers that holders evaluate, one entry for the legs of a range, and why a transfer still costs five posts |
| [books-that-close](books-that-close.md) | One effective date from the votes, sums by day at no cost to a post, and closed days in each range's state |
| [payments](payments.md) | A record inside the entries, references and reversals as further parts, and holds that change |
| [account-names](account-names.md) | A name is the region of account 0, so no key changes, and why a merchant is not one key group |
| [batches](batches.md) | Calls across accounts, jobs that go range by range, and archiving at 50,000 posts a second |
| [ledger-and-epochs](ledger-and-epochs.md) | How the ledger learns of a recovery |
| [etcd-api](etcd-api.md) | etcd's API as a layer over batches |
| [etcd-snapshots](etcd-snapshots.md) | Making etcd's `Range` a snapshot across ranges |
| [cold-clients](cold-clients.md) | Why no request waits for the directory, and how routes are kept and sent |
| [client-frames](client-frames.md) | The client's own protocol, its CPU, and its connections |
| [etcd-cost](etcd-cost.md) | What a call costs through etcd's client, and serving busy connections in rounds |
| [backup](backup.md) | A restore that is an init |
| [one-instant](one-instant.md) | A backup at one instant: four designs, the model, and what a pin costs |
| [large-inputs](large-inputs.md) | Scans, listings and restores at ten times their usual size |
| [cluster-reports](cluster-reports.md) | Counting ranges without the directory |
| [watching-a-failover](watching-a-failover.md) | Charting a failover and timing requests cheaply |
| [audit-losses](audit-losses.md) | Records that are synced before their change, an archive that a flood cannot erase, and revocations that outlast a restore |
| [trial-balance](trial-balance.md) | Adding up every account at one moment, with no old versions |
| [etcd-watch](etcd-watch.md) | How much of etcd's Watch the feed can serve |
| [http-connections](http-connections.md) | HTTP/2, and a limit on connections that cuts no call |
| [retention](retention.md) | Moving old entries to a bucket, and archiving in blocks |
| [archive-and-tails](archive-and-tails.md) | Why a busy merchant's posts and a fee account's transfers waited for archiving |
| [shared-gets](shared-gets.md) | One request for a client's identical reads, and where the client's CPU goes |
| [sizing-pings](sizing-pings.md) | Answering gRPC's window-sizing pings late, and what each interface costs against etcd |
| [buckets](buckets.md) | Backups in S3, and how several commands share a backup or a restore |
| [restore-speed](restore-speed.md) | What limited the speed of a restore |
| [continuous-backup](continuous-backup.md) | What a continuous backup saves, and how a time becomes a restored state |
| [what-a-backup-calls-saved](what-a-backup-calls-saved.md) | What a backup checks of its location, its shards and its bucket before it says "saved" |
| [slow-log](slow-log.md) | The log of slow requests |

## Checking it

| File | Subject |
|---|---|
| [lease-model](lease-model.md) | An exhaustive model of leases and support |
| [simulation](simulation.md) | Running the real store from a seed |
| [ci-schedule](ci-schedule.md) | What the fault tests use of the machine, and how the checks came to run in lanes |
| [bugs-found](bugs-found.md) | The bugs that the simulation and other checks found |
| [last-gaps](last-gaps.md) | The last known ways to a loss: backups, old records, copies that vouch for each other, old splits, bad descriptors and recovery |
| [library-review](library-review.md) | Reading our use of Raft, Pebble and gRPC against their source |
| [verify](verify.md) | Checking the promises on real processes |
| [independent-check](independent-check.md) | Checking the promises again, with a separately written client and checker |
| [outside-check](outside-check.md) | The same for transfers, holds, feeds, restores and upgrades, which found three wrong answers, and a second check after their fixes |
| [record-of-the-new-core](record-of-the-new-core.md) | The same for our own Raft, short promises and half-upgraded clusters, and a review that found a lost write |
| [record-of-fenced-commits](record-of-fenced-commits.md) | The same for fenced commits, moves that keep serving, merges, retention and the new payments, and a planted bug that it missed |
| [record-of-0.5](record-of-0.5.md) | The same at the last commit, with closed periods, encryption and recoveries, and why an hour of `verify` stopped in its 55th minute |
| [old-bugs-on-0.5](old-bugs-on-0.5.md) | The programs that showed the bugs of 0.1 to 0.3, run again on real processes, and those that had to be adapted |
| [last-checks-of-0.5](last-checks-of-0.5.md) | Ten thousand seeds, of which four missed a time limit, and an hour of steady load in which memory grew |
| [planted-bugs](planted-bugs.md) | Safety rules removed one at a time, and which check noticed |
| [stored-releases](stored-releases.md) | The stored clusters of 0.3 and 0.4, and an attempt to break `--migrate` |
| [checking-ledger-answers](checking-ledger-answers.md) | Checking every answer of the ledger workload |
| [marketplace-workload](marketplace-workload.md) | Checking every answer when posts are payments, and keeping one merchant's backlog from delaying others |
| [workload-accounts](workload-accounts.md) | Keeping the workload off real merchants' keys |
| [first-release-figures](first-release-figures.md) | What the first release measured: failover, etcd, large inputs and planned work |
| [lab-faults](lab-faults.md) | How the lab delays links and sets faults |
| [second-release-figures](second-release-figures.md) | What 0.2 measured, and the targets that it missed |
| [fourth-release-figures](fourth-release-figures.md) | What the fixes of 0.4 cost the main job |
| [fifth-release-figures](fifth-release-figures.md) | Every run of 0.5 against 0.4: failover, full stores, single calls, ranges, busy cores and a slow node |
| [time-table-0.4](time-table-0.4.md) | Where 0.4's time goes on 90 machines, beside the hardware's limit |
| [time-table-0.5](time-table-0.5.md) | The same with short timeouts: false takeovers, a slower loss of a region, and a quicker return |
| [time-table-0.5-rows](time-table-0.5-rows.md) | The same on more crowded hosts: pairs of slow nodes, a survivor that cannot follow, and the limit that CPU sets |
| [time-table-0.5-fenced](time-table-0.5-fenced.md) | The same with fenced commits: quicker takeovers, quorums with no spare, full nodes that keep their leases, and the fee accounts' limit |
| [time-table-0.5-final](time-table-0.5-final.md) | The same with the last build, made without cgo by mistake: the stalls that this caused, and what stands in the way of each target |
| [two-builds-on-one-cluster](two-builds-on-one-cluster.md) | The worse figures were the hosts', and not the build's |
| [a-thousand-nodes](a-thousand-nodes.md) | What gives way on 300 and 1,005 nodes with a core each |
| [peers](peers.md) | 0.4's cost and failover beside TigerBeetle's and PostgreSQL's |
| [region-loss-with-short-timeouts](region-loss-with-short-timeouts.md) | Four builds through a region's loss on the same thirty machines, and the rule for a deaf node |
| [arrears](arrears.md) | A slow survivor logs writes and applies them later, and windows that follow a write's time |
| [full-nodes](full-nodes.md) | Where a request waits after a takeover, slow pairs, and telling a full node from a slow one |
| [shedding-beside-a-hot-range](shedding-beside-a-hot-range.md) | Why a full node keeps its leases, why leases move with no fault, and a cure that was not adopted |
| [slow-machines](slow-machines.md) | One signal for slow nodes, the timers behind false takeovers, and a region's loss beside a slow survivor |
| [second-limits](second-limits.md) | Limits that a marked test must still keep, and tests that were made strict again |
| [third-release-figures](third-release-figures.md) | Every run of the main job on nine nodes, in 0.2 and 0.3 |
