# A second clock for reads, and no takeover on expiry

## The problem

A holder timed its promises on its own two clocks. A virtual machine that is frozen stops both, so on waking it had up to
500 ms of promises left, however long it had slept. We froze a holder of 6117f8f, wrote through its successor, and woke it cut
off. It answered 2,913 stale reads, spread over every API.

A second fault turned out to be tied to it. With one node deaf and a holder cut off from the other regions, the holder's
neighbour still vouched for it, the answers fell short, and ranges waited for the lease to expire: 7.5 s in one trial and 2.2 s in
another. Waiting out a lease is also unsafe against a frozen holder, even with stamps. The model's history is a holder that
freezes in bursts, keeps its streak, and has fresh promises under a lease that has expired unseen. So expiry had to go as a way
to take over, and that needed a question which any live majority can answer.

## Reads

| Option | Cost | Verdict |
|---|---|---|
| Ask a majority on every read, as Raft's ReadIndex does | a round trip to another region, 30 ms or more | Not built. Leases exist to avoid it |
| Compare the caller's wall clock with the holder's | none | Not built. Safety would rest on clocks agreeing |
| Ask the nearest peer on every read | measured below | Kept for reads with no stamp |
| The caller stamps each read from a sample of the holder's clock | about 30 bytes | Kept |

Choices within that:

- **The witness keeps no state.** Its ordinary frames already carry its time, and the holder knows when each arrived. That pair is a
  sample timed from the witness's send, so the holder makes the stamp itself from one reply. An idle node's first read then
  needs no wait for a sample to age.
- **Neither loop takes part.** A busy loop turns once in 3 to 15 ms, and a request and its reply would have crossed three turns.
  The request is a frame of its own, answered on the network's goroutine.
- **The response is held, not the request.** The read runs at once on its caller's goroutine, and only the check waits. Holding
  requests would have put every such read through the one worker that serves parked reads.
- **Routers stamp with a sample at least 500 ms old.** A promise counts only if its heartbeat followed the sample, and an idle
  holder relies on heartbeats up to 500 ms old. At most 0.2% of stamped reads were held.
- **The stamp pays for its own drift**, one part in 500 over a life of 5 s, so shorter promises need no more margin for it.

Six nodes on a 32-core machine with a load average of 20 to 50, so the spread is wide. Each cell covers three runs, which
alternated between the builds. One run of 6117f8f is left out of the last two rows, because its figures suggest that the lease had
moved to the neighbour. The test now notices such a move, and measures again.

| Reads of one key | Median of one caller, ms | Before | CPU for each with 32 callers, µs | Before |
|---|---|---|---|---|
| The Go client | 0.24 to 0.46 | 0.22 to 0.35 | 41 to 59 | 46 to 50 |
| `Do` and etcd, at a neighbour | 1.05 to 1.49 | 0.98 to 1.33 | 226 to 294 | 216 to 247 |
| `Do` and etcd, at the holder | 0.97 to 1.44 | 0.36 to 0.63 | 216 to 254 | 111 to 141 |

A read at the holder now costs what a forwarded one does. Spacing the requests for the time would save CPU and add waiting, and
was not tried.

## A stamper on the holder's machine

The rule was that two machines must both freeze before a read can be stale. But nothing checked that they were two. A client beside its node is
an ordinary deployment, and with two nodes on a machine the nearest witness is always the one that shares the holder's clocks. We found this by reading.

| Option | Verdict |
|---|---|
| Refuse every stamp from the holder's machine | Not built. A lab would have no stamp at all, and no witness |
| Refuse it if the range has a replica on another machine | Not built. A dead or unheard peer's machine is unknown, so the rule must guess, and either slows a lab or leaves a gap |
| Judge by the connection's address | Not built. Containers on one kernel have different addresses |
| A stamp from this machine counts only the promises of voters on this machine | Chosen. Those voters' clocks stopped too, so their promises really do still run. It needs to know only about peers that are vouching |

A peer names its machine at the end of its reply to a request for the time, where 0.2 ignores it. A stamp names its maker's, in 9 bytes.
A stamp that names none may be from here, and is treated so once the upgrade is final. From then on a read by 0.2's Go client waits for a
witness, at the cost in the table above. We preferred that to a stale answer.

## The question

The old question was for a pair of nodes, and a voter answered only once it had stopped vouching altogether. A voter could have
been made to end its streak when asked, but then one stuck range would make the holder renew all the others. So the voter names
the range in later promises.

- **A name ends with a receipt, not with time or the election.** It is then in frames for one round trip, and a dead holder's names
  go when its streak does. The receipt also lets the voter answer at once, without waiting a second for earlier promises.
- **At 1,024 names the voter ends the streak.** Holding back the promise until the list had drained would stop the holder's other
  ranges, and holding back questions would leave a dead holder's ranges unanswered.
- **The answer is a duration.** The voter says how long its earlier promises still run, and the candidate waits that long. So the
  voter keeps no timer for each range, and the answer travels with the vote.
- **A campaign after a release asks nothing**, or sending leases home would fill promises with names.

That was not enough for two faults. The neighbour also refused pre-votes until the holder stepped down, after 1.5 s, and four
round trips more leave no slack under 2 s. Stepping down sooner in every case would turn shared hiccups into elections. Instead the
neighbour tells the holder of the pre-vote, and a holder with no majority steps down on that evidence. Without this the
simulation misses 1.8 s.

| One node deaf, and a holder cut off from the other regions | Until every range is served |
|---|---|
| 6117f8f, 300 ranges, two trials | 2.2 s and 7.5 s |
| Now, 300 ranges, six trials | 1.14 to 1.34 s |
| Now, 12,000 ranges, two trials | 1.38 s and 1.43 s |

## Planted bugs

| Bug | Unit tests | 60 seeds | The scripts of freezes and partitions |
|---|---|---|---|
| A read needs no stamp | caught | 3 fail | caught |
| A stamp counts against any promise | caught | 1 fails | missed |
| An answer is due at once | caught | missed | missed |
| The holder ignores names | caught | missed | missed |
| A receipt brings no answer forward | caught | missed | missed |
| A doubted leader stays | missed in `store` | missed | caught |

The simulation misses the third because a holder stops at 500 ms and nobody campaigns before 750. It misses the fourth because names
and Raft's messages share frames, so the holder is deposed anyway. Both rules will carry weight if silence becomes shorter than a
promise, or heartbeats get their own connection. The [model](lease-model.md) shows both to be needed.

## What a read cost in 0.2

| Reads of one key | Median wait, one caller | The nodes' CPU for each, 32 callers |
|---|---|---|
| The Go client | 0.2 ms | 23 µs |
| `Do` or etcd, at the holder's neighbour | 1.1 to 1.3 ms | 220 to 260 µs |
| `Do` or etcd, at the holder | 0.9 to 1.1 ms | 180 to 200 µs |

That is one run of `go test -tags faults ./test/faults -run OnlyReads -v` at 9dc0d0d, with six nodes on a busy 32-core machine.
