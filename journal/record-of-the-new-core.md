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
