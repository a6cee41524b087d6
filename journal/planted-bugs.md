# Planted bugs

A check that passes shows nothing until it has been seen to fail. Twelve safety rules were each removed, one at a time,
from a scratch copy of `0a519de`. No switch for any of them is in the code.

## What caught each

Every bug ran the simulation's scripts and its quick set of 24 seeds. Those that no seed caught then ran 300, which took
about 280 s on one core. The unit tests came afterwards, and were run against the same changes.

| Bug | The change | Seeds that fail | Scripts | Unit test |
|---|---|---|---|---|
| No stasis | `ServeUntil` subtracts nothing | 0 of 300 | 21a | `lease`: `ServeUntil`, `HolderHasStoppedWhenItsLeaseLapses`; `support`: `Counts` |
| No sequence check on writes | `Apply` skips `Covers` for a write | 0 of 300 | none | `replica`: `CommandOutsideItsLeaseDoesNothing` |
| Acknowledging before the sync | A follower sends its reply as it appends | 2 of 24 | none | `consensus`: `AcknowledgementWaitsForTheWriteThatHasItsEntry` |
| Serving after a release | The grant stays for reads while the lease moves | 1 of 24 | 13, 20a | `store`: `HolderStopsServingInTheTurnThatItReleases` |
| Serving after a restart | Replaying its own lease gives a new process a grant | 14 of 24 | 17a and 11 more | none |
| Forgetting request IDs at a split | An ID's key includes the range's ID | 1 of 24 | none | `store`: `RetryAfterASplitAppliesOnce` |
| No vouch check | A grant is valid until it expires | 17 of 24 | 08, 12, 18 and 5 more | none |
| Counting a streak before an entry has applied | A new streak goes straight into the grant | 2 of 300 | 24, written for it | none |
| Answers from before the election | `Denied` takes any answer | 0 of 300 | none | `support`: `OnlyAnAnswerFromAfterTheElectionCounts`, `LaterElectionNeedsALaterAnswer` |
| Serving the right half after proposing a split | The grant keeps the whole span | 10 of 300 | 20b | `store`: `RightHalfIsNotServedOnceASplitIsProposed` |
| Serving before the engine has the earlier writes | The grant ignores the applier | 0 of 300 | none | `store`: `NewHolderWaitsForItsEngine` |
| A vote request before its term is durable | It is sent as Raft offers it | 0 of 300 | none | `consensus`: `VoteRequestWaitsForItsTerm`, `NoTermIsWonTwice` |

So `go test ./...` caught seven of the twelve before, and catches all of them now.

`leasekeeper verify --nodes 6 --ranges 60` ran on eight, with `--faults` chosen to suit. It does not apply to the other
four: none of its faults makes both of a holder's clocks lose time, and the rest are explained below.

| Bug | `--faults` | Run | Result |
|---|---|---|---|
| No vouch check | `isolate,mute` | 67 s | Overlaps of about 0.66 s; 23 groups not linearizable |
| Acknowledging before the sync | `blackout,power-loss` | 69 s | In round 1 a node gave up an honest disk; in round 3 acknowledged posts were missing |
| Serving after a restart | `restart,kill` | 65 s | Stale balances in round 1; 23 overlaps; 24 groups not linearizable |
| Forgetting request IDs at a split | `split,mute,pause`, then `split,delay,deaf` | 66 s, then 249 s | Missed in 3 splits. In 50 more, 2 groups were not linearizable |
| Serving after a release | `transfer,deaf`, then with `delay` | 65 s, then 248 s | Missed, in 81 transfers |
| Serving the right half | `split,deaf`, then with `delay` | 64 s, then 195 s | Missed, in 47 splits |
| Serving before the engine | `transfer,slow-disk` | 66 s | Missed, in 59 transfers |
| Counting a streak early | `pause,partial,isolate` | 70 s | Missed |

The four that it missed each need a fault to begin within about a round trip of some step, or a request to land within
one. `verify` draws those times at random, so it finds a rule that is missing in every failover, and seldom one like these.

## Why random runs miss some

- **Stasis** matters only when both of a holder's clocks lose time at once. Simulated clocks do not drift, so it takes a
  frozen holder whose wall clock is also stepped back, which script 21a does on purpose.
- **The sequence check** is covered by a second rule. Only a leader proposes, only while it holds the lease, and Raft
  never logs its entry after one of a later term. So no stale write reaches a log. The check stays, since a write's
  safety then rests on the log alone, and it is tested directly.
- **An early streak** needs a deposed holder that has not stepped down, hears two peers again, and does not hear its
  successor. Script 24 arranges that. It fails in 8 of 10 seeds with the bug, the default among them.
- **An old answer** needs a second election against the same holder while the first one's question is still open, and
  the holder serving again in between. The [model](lease-model.md) has the counterexample.
- **The engine's backlog** was hidden by the simulation: every fault that held up a node's commits held up its reads too.
  With a stall of the apply lane alone added to the faults, 1 seed of 300 failed.
- **The early vote request** needs a candidate to win with a stalled disk, reach a minority, lose power and win again. The
  keeper also keeps a node from campaigning once its disk has been stalled for 750 ms. `NoTermIsWonTwice` plays the whole
  history, and with the bug a follower applies an entry that never committed.

A wrong guess: the restart bug was first planted as a grant for the lease in the saved state. 13 of 24 seeds caught that,
and `verify` saw nothing in 68 s. A real node saves its state so seldom that the lease in it had presumably expired.

## The host's other rules

Six more changes showed that the tests of the Raft host can fail. Each was caught by the test named for it: dropping every
empty append, dropping none, one quorum check in place of two when stepping down, no guard against a follower that lost its
log, holding back the commit of a membership change, and a sole voter that says it has resigned.

## What fuzzing found

`FuzzFrame` gives a running store any bytes as a frame. Within 25 s it found that an append whose entry was no command went
into the log, and then made the node panic. No honest peer sends one, but it would have stopped the node at every later
start too. `Message.Decode` now refuses it, and 39,000 more frames found nothing. The seven fuzzers of single decoders
found nothing in 8 s each. Nor did five more, for snapshots, exports, plans, layout files and transaction files, in
20,000 to 150,000 inputs each.
