# Watching a failover, and timing requests, without paying for it

**Problem.** A failover lasts about 1.2 s. `status` takes 2 s when a node is paused, and walks every replica on every node, so a chart made from it would miss what it is for. And `lease explain` needs figures for any one of 6,667 ranges on a node, nearly all of them idle.

## The chart

**Considered, not built.** Having the browser ask each node needs a route and a trusted certificate for every one. Putting counts in heartbeats costs something while nobody looks, and reaches only a node's peers. Using each node's latest answer until it is too old hides the start of a pause for that long.

**Chosen.** While somebody looks, the node asks all others for three counts every 100 ms. Each round is its own sample and waits 500 ms at most, while later rounds go ahead. A silent node delays the chart and does not distort it. Surveys and listings skip the nodes that the latest round found silent.

**Measured** once, on 27 node processes with 36,000 ranges (6,667 replicas each, as at full size), on a shared 32-core machine with a load average above 60:

| | Nobody looking | One browser |
|---|---|---|
| Cores, the console's node | 0.14 | 0.29 |
| Cores, each other node | 0.13 | 0.17 |

With a node paused, the overview took 18 ms, one range 61 ms, and a page out of 6,667 problem ranges 485 ms. No answer was over 5 KB. That cost is why rounds now slow down from 50 nodes on, not 100.

At 90 nodes and 120,000 ranges only the listing was timed, with canned store reports in one process: 175 ms for a page of all ranges, and 409 ms for a page of problems (`go test ./internal/ops/admin -bench Console`).

**Wrong at first.**

- The page turned red whenever leases were being balanced, since some are always between holders. It now calls them "changing hands" unless a node is down or a survey agrees.
- Of two labels that collided, the earlier won. A node's return then hid the next failure for 30 s, which the browser test met as a 30 s stall.
- A recovery was timed when the keeper next saw its new holder serving. A holder that sent the lease home in the turn that it acquired it was never seen so, and a whole outage could go uncounted. The outage test failed in 2 of 61 runs, and in none of 160 after the fix.

## Requests

**Considered, not built.** A histogram and a sketch of groups for each range is memory that idle ranges would keep. A fixed share of requests shows nothing to somebody who tries one `put` and asks about it.

**Chosen.** One ring of 15,360 samples for each node, searched when somebody asks. The share follows the node's load, so that at most 256 requests a second are timed. A multiplicative hash of a counter picks them: that needs no random numbers, and does not lock on to one step of a client's cycle.

**Measured.** 5.5 ns for each request at 24,000 a second (`go test ./internal/base/measure -bench .`). Throughput with and without was not compared. Its price is that a quiet range on a busy node has few samples.
