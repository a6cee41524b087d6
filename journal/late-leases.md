# Late leases, and a shorter period

## The problem

With no traffic, 2 of 49 failovers took 1.54 and 2.12 s, where the rest took up to 1.34 s. Under peak load the worst
wait was 1.43 to 1.49 s, against a target of 1.5 s.

## Finding it

The simulation showed nothing at first: 1,200 failovers of an idle cluster all took under 1.43 s. Its syncs are quick,
and a node holds six leases and not 1,333. So a scratch build kept each replica's election messages, and printed them
when a lease came late. On real processes, 3 of the first 14 trials had a lease after 1.57 to 1.67 s, all for one reason.
With syncs and turns each slowed by up to 30 ms, the simulation then showed it too.

| Cause | Cost | Fix |
|---|---|---|
| **A follower stood against the candidate that it had just backed.** It held back from when its answer was sent, which is after a sync. If its own turn came meanwhile, it campaigned, and forgot that it had given way. The vote split two and two | A back-off, 400 to 600 ms | Hold back from when the pre-vote is heard |
| **A deaf leader renewed until its followers were about to campaign.** The entry came too late for the candidate and in time for the voters, which then refused a shorter log | About 400 ms | It waits with renewals once it has heard no majority for 400 ms |
| The first fix judged a pre-vote before an entry from the same frame had reached the log, so a voter that refused held back as well | 400 ms | Log that entry first |

The stagger of 120 ms should keep two followers apart. But idle ones can date the last heartbeat a beat apart, which leaves
20 ms. The trial of 2.12 s was not seen again. Two split votes in a row would give about that.

| Ruled out on paper | Why not |
|---|---|
| A longer stagger | It makes crossings rarer, and delays every range whose first candidate cannot win |
| A voter backs one pre-vote at a time | Two candidates can each lock up half, and wait for the same back-off |
| A loser retries at once | It cannot tell a split vote from a rival's win, and may depose the winner |
| Followers ignore a leader that is 400 ms quiet | A hiccup would lose entries, and followers would still differ about the last one |

## Taking time off

Under load, times from the holder's last heartbeat were: campaign at 750 ms, won at 870, question sent at 930, promises
over at 1,100, lease applied at 1,190. A waiting post then needed a round trip of its own. Three changes shorten that.

**The period is 1 s, from 1.1 s.** Elections still start after 750 ms, so hiccups move what they did. But a holder counts a
promise for 500 ms and not 600, which a slow link can use up while its holder still counts as healthy. This is the share of
time in which some range was unserved, in 60 idle simulated clusters with one node's frames delayed:

| Added to round trips of up to 72 ms | Period 1.1 s | 1 s | 1 s, and no waiting for beats over slow links |
|---|---|---|---|
| 200 ms | 0 | 0 | 0 |
| 300 ms | 0 | 13% | 0 |
| 350 ms | 0.4% | 41% | 0 |

So over a round trip of more than 200 ms, heartbeats are read and answered at once. Script 25 checks it. Calling such
a peer distant sooner would have moved leases under a CPU overload. A shorter period would gain little, since the election
now ends at about the same time.

**The question goes out when the election is won**, and not once the leader's first entry has applied. In 100 simulated
kills with slowed nodes, the median went from 1,206 to 1,156 ms, and the 90th percentile from 1,336 to 1,241 ms.

**Waiting writes follow the acquisition into the log.** They carry the sequence that it will give, and the log refuses
them if it fails. The first version also did so on a leader that was cut off, and script 09 failed: a write that used to be
refused now had an unknown outcome. The leader must now count a majority's promises.

Not built: proposing the acquisition before the promises end, and serving after. It would hide one more round trip, but a
third holder could then take over from the second while the first still served, and the model has no rule for that.

## Results

`test/bench/failover`, nine nodes and the load on six cores of a shared 32-core machine, with load averages of 19 to 90. Each
run has two trials of each of six single failures, at 8,000 requests a second of `day` on 6,000 ranges. The figures
are each run's worst wait, and after it the mean of the six kinds' worst, in ms.

| Seed | Period 1.1 s, first fix | Period 1 s | And the other two fixes | And the early question and writes |
|---|---|---|---|---|
| 1 | 1,492, 1,371 | 1,311, 1,228 | | |
| 2 | 1,361, 1,307 | 1,399, 1,271 | | |
| 3 | 1,394, 1,310 | | 1,227, 1,199 | 1,228, 1,171 |

The last two columns also have that day's other changes to the store. Peak load was not run.

With no traffic and 12,000 ranges, and the simulation running on the same cores for part of each run, the last lease of
24 trials came within 1,667 ms before, with four trials over 1.5 s. It came within 1,269 ms after.

Hiccups of 200 to 500 ms in disks and in links, for 20 s each at 6,000 requests a second, took no lease from its holder.
