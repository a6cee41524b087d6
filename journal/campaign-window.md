# Campaigns go through a window, and four rules about lateness go

**Pacing by the work's own completion replaces pacing by the links' lag.** It needs no measure of lateness, and it does no worse on two full cores.

## The problem

Campaigns had an allowance for each tick. It rose and fell with the lag, unless the node had requests left to refuse, was capped while most peers were silent, and was cut while a returned node awaited its leaders.
Lag shows a queue only once the queue exists, so a cold start overshot.

Ten nodes with 48,000 ranges on one core never settled. Their profile was not one of elections. Each time that a peer was suspected, lost or heard again, the node visited all of its 24,000 leaderless replicas.
Those passes were 17% of the CPU and the keeper's reviews as much again, and each was long enough for the peers to suspect the node in turn.

## The design

| Choice | Why |
|---|---|
| A failover's campaigns wait for no answers, and start 128 in a turn. Those of system ranges, and of ranges with a request waiting, start at once | There are only as many as one node had leases, and callers wait for them |
| Any other takes a place in a window, until it knows a leader or its voters have had two round trips | The queue that they make is then bounded on any machine |
| The window begins at 16. A campaign that finds another leader narrows it, to 4 at least, and any other widens it, to 128 at most | That tells a returned node from a cold start by the outcome, with no guess from the peers' flags |
| A replica in the queue has a stance, and no pass visits it | It gets a whole review when its turn comes |

## What failed on the way

- **The window alone changed nothing**, because the passes over waiting replicas remained. With the stance, the same cluster kept what it won, but only while the next flaw held its window at 4.
- **A window of 4 while pings keep coming** was the old rule for a returned node. A new leader's first append counted as a ping, so a cold start stayed at 4, and won 200 leases a second.
- **Starting a failover's campaigns all in one turn** saves a review for nine ranges in ten, but the busiest range then waits for the whole batch at each step. Nine nodes shared two cores at 4,000 requests a second, and east was cut off four times for each build.
  From detection to service, the successors' busiest ranges took a mean of 450 ms that way, and 365 ms with 128 in a turn. The slowest range and the callers' worst wait were the same. The trial below ran without the limit.
- **The queue released replicas that had found a leader meanwhile.** Those are four in five, and each used up a place for a turn. Eight nodes with 30,000 ranges slowed to 150 leases a second.

| Cold start on one core, in single runs on a busy Xeon machine | Before | After |
|---|---|---|
| 5 nodes, 24,000 ranges | All home in 20 s | 18 s |
| 8 nodes, 30,000 ranges | Not run | All leased in 24 s, and home in 43 s |
| 10 nodes, 48,000 ranges | At most 17,274 leases, and often none, in 60 s | At most 13,527 in 70 s, before the window went by outcomes. Not run since |

`TestAColdStartOnOneCoreKeepsItsLeases` settled within 28 s in all of 11 runs, on cores that other tests also used. In two, the first few hundred or thousand leases lapsed for a moment, so `cold-start-on-few-cores` stays open.

## Seven rules on trial

Eighteen nodes with 23,976 ranges shared two cores of a quiet AMD EPYC machine. East was cut off for 10 s, and the leases were sampled for 12 s after it returned. The cores were 91 to 100% busy before the cut.
[Switches](attempts/lateness-switches.patch) took each rule out of the build that has the window. Ten such clusters ran side by side, six times, at 1,800 and 3,000 requests a second in turn.
The first two runs were slower for every cluster, and took a third more CPU. The machine was new, and was probably touching its memory for the first time.

| Without | Fewest leased after the return, % | Worst wait, s | Home after 12 s in the last four, % | Runs with failed requests |
|---|---|---|---|---|
| Nothing | 77, 99, 97, 99, 99, 90 | 10, 4.4, 1.8, 2.2, 1.3, 1.8 | 99, 76, 83, 95 | The first: 38 |
| Slowing moves by the lag | 86, 96, 95, 98, 98, 97 | 10, 9.8, 1.6, 2.0, 1.4, 1.8 | 100, 94, 100, 100 | The first: 25 |
| Slowing catching up by the lag | 79, 99, 98, 97, 99, 92 | 10, 3.2, 1.7, 2.8, 2.3, 3.2 | 100, 88, 99, 94 | The first: 5 |
| Waiting longer to ping a lagging follower | 89, 99, 99, 100, 99, 100 | 3.7, 2.7, 1.3, 2.0, 1.4, 3.3 | 98, 72, 100, 73 | None |
| Letting peers' changes gather | 99, 89, 99, 100, 99, 99 | 8.3, 7.6, 1.7, 1.8, 1.7, 3.0 | 100, 71, 100, 85 | None |
| More time for elections in a storm | 84, 93, 99, 100, 99, 99 | 8.2, 3.4, 1.8, 2.1, 2.2, 4.1 | 99, 71, 91, 81 | None |
| Spacing frames by the lag | 92, 86, 97, 97, 99, 99 | 6.1, 3.4, 1.4, 1.9, 1.3, 2.2 | 91, 72, 98, 94 | None |
| A starved replica's patience | 99, 18, 86, 99, 48, 91 | 4.9, 10, 1.5, 1.8, 1.7, 2.6 | 83, 81, 100, 79 | The second: 17,885 |
| The first five | 69, 97, 82, 97, 97, 93 | 10, 4.4, 2.0, 3.3, 2.1, 2.3 | 100, 100, 100, 100 | The first: 1,571 |
| All seven | 98, 11, 97, 97, 97, 97 | 3.5, 10, 1.5, 4.6, 1.5, 1.9 | 100, 100, 100, 100 | The second: 19,281 |

**The first four are deleted.** None did better than the noise, and slowing the moves kept leases away from home. Moves still have their window, and catching up its batches and the follower's window.

**The patience stays.** The two collapses, and the deepest dip of the later runs, came without it. The time for a storm stays too, since the cut's worst wait was longer without it in four runs of six.
The spacing of frames made no difference here, but it is meant for loads that this case does not reach.

Six runs cannot show a small loss, and the four were not tried together without the fifth on that machine.

**The case still does not pass reliably on two cores.** With the deletions it ran three times, with 45 s watched, on a Xeon machine where other jobs also took those cores at times. The fewest leased were 88, 40 and 0%.
The first two failed no request, with worst waits of 1.9 and 1.5 s. The third, whose cores were 100% busy before the cut, failed 14,597. No build with the four rules ran beside them. Earlier that day, one such build kept 96% and the build before the window 63%. [Later runs with a control](return-on-two-cores.md) found no harm from the deletions.

## What this does not cure

- **Turns that are 400 ms apart.** In the simulation, four seeds of six still leave a range without a lease for the 20 s that are watched, and one more for 13 s. A round trip then takes longer than any promise lasts, so even a leader that has won cannot serve.
  That is `starved-failover-is-late`, and no cheaper range helps it.
- **The nodes' own calls and redials** were to back off, since they had been a quarter of a collapse's CPU. They are now 3 to 6% of it on two full cores and 11% in the worst cold start, and redials are at most 0.7%.
  A slower retry would also delay every recovery, so no backoff was added.
