# A record of the new core, from outside

Our own Raft, cohorts, promises of 100 ms and the ledger's typed calls all landed together. A model that wrote none of them reviewed the first three, and checked a record of real nodes against the promises.

## Method

The program of the [outside check](outside-check.md) sends batches, transactions, posts, transfers and holds through every interface, follows feeds, and records each attempt. Its checker still catches all 93 of the errors that it plants in a record. Three faults were added:

- **Short stalls.** A node is paused, frozen, cut off or has its disk stalled for 80 to 300 ms. Half of those that are paused or frozen wake cut off from their peers, but not from clients.
- **Reboots during moves.** Six policies change at once, and three nodes then crash or lose power in turn.
- **Upgrades.** Nodes go from 0.4 to 0.5 and back between rounds of faults, and the upgrade is finalized during short stalls. One run had the client of 0.4.

Short promises need 1,000 requests a second on a node, which a crowded machine cannot record. So eight runs used a build that asks for them at any load, forgets a false alarm after a second, and audits the keeper's skipped reviews. One run had the real build, beside 3,000 requests a second to one region.
To show that this can see a stale read, one more build relied on each promise for four times its length. The checker found 22 violations in 90 s.

## Result

Twelve runs of 100 to 240 s, on five to seven nodes, had 675,707 calls, 786 short stalls and 577 other faults and stops. None of 8,201,806 judgements failed. The last two runs were of 1434c18f.
Time limits under faults were not judged. Nor were TLS, `recover`, continuous backups or the log's expiry tried.

Three checks had also failed on 0.4. Each asked for more than the manual promises, and was changed:

| Flag | Why the check was wrong |
|---|---|
| A resumed watch reports the revision before its start | The manual allows that after half a second. None came sooner, and no event was missed. |
| A hold counts after its expiry | It stays open while a capture that began in time is open. |
| An expiry is 113 ms early beside a slow link | The check allowed 60 ms, and clocks may differ by 250. It now allows 300 beside slow links too. The case did not recur. |

## What only reading found

- [A relay could let old voters elect a leader](bugs/a-relay-let-old-voters-elect-a-leader.md), in 0.4 too. It lay in what a group adds to Raft, where the library is no oracle, so `TestGroupsAgreeInAStorm` now covers that layer.
  That test caught three of five more planted bugs in 300 seeds. It missed a supply that replaces entries without raising the term, and a campaign with a committed change unapplied.
- The guard against two frozen machines still assumed that a failover takes 250 ms. See [shorter-timeouts](shorter-timeouts.md).

## A second record: typed legs, dates, batches and encryption

Another model, which wrote none of these, extended the same program.

- **Dates.** Days are closed one by one while calls are backdated to both sides of the closing day, and repeated under other dates. Late in each run the books move to a zone that is in tomorrow, and today is closed under the calls that give no date. Each balance and trial balance as of a day is compared with the final entries.
- **Batches.** Unrelated callers' calls are gathered into batches and streams, in Go, gRPC and JSON, and each is judged as if it had gone alone.
- **Rules.** Some accounts have stored floors and get calls with none. Others are frozen and unfrozen under load.
- **Keys.** The key changes, and one node or all lose power during `keys rotate` or just after.

Fifteen runs of 80 to 180 s, on five to seven nodes, had 830,587 calls, 369 faults in rounds and 8,556,326 judgements. They were of commits from 14eae761 to 410ef61b.
Seven were encrypted, four used TLS, and three rolled from 0.4 to 0.5, back and forward again. In seven an account archived itself under repeats. Six used a build that asks for short promises at any load.
**No write was lost, no read was stale, and no closed total changed.** Two runs of `test/blackbox`, with 17 faults, broke no promise either once its clerk had been mended.

All of twelve errors that were planted in a record for the new checks were caught. A build that took entries for the last closed day gave 216 violations in 25 s.

| Bug | Cause |
|---|---|
| A stream of batches ended with the status OK while it owed answers, in three runs | Its deadline passed after the caller had closed its side, and the first reason for closing was the one reported. It now fails. |
| A capture was called `invalid` while three of six clocks were a year ahead | A node refused the time of a request ID that the router had made. Once the router can make no other, the error is now `unavailable`. The record does not show why it could not. |

The other flags asked for more than the manual promises:

| Flag | Evidence |
|---|---|
| `Reconcile` missed records of declines, in `test/blackbox` | Its clerk archived declines without [listing them](../ledger/FORMAT.md#lists-of-declines). The same happens on 0.4, and not once the clerk lists them. |
| Entries were dated a year ahead | Most clocks were. One such call began 32 ms after they had been put right. |
| Eight holds expired early, by about 130 ms in the five that were read | Seven were beside a region's fault, a delay of 250 ms in those that were read, and one came just after a node had been stopped for 254 ms at a time. That fits an error of half a one-sided delay in the cluster's clock, and clocks may differ by 250 ms. |
| A hold counted after its expiry, and resumed watches reported an earlier revision | These are the first record's two cases. |
| A request failed during a roll, and a total of today differed | The new checks counted a batch that is invalid on purpose, and left out entries from before the upgrade. |

The main program judged no time limits under faults, since the machine's load was over 100. `recover`, `node confirm`, continuous backups, encrypted backups, strict books, limited certificates and the ledger's commands were not tried.
One more upgrade was stopped for its use of memory, and was not checked. Large entries in ranges of 256 KiB had made over 1,200 ranges on too few cores, and three of them had no lease when a minute's wait for a whole cluster ran out.
