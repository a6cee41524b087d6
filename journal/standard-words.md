# Standard words for private ones

Up to 0.2 the code had its own words for ideas that the field already names, and some had several meanings:
"beat" was a loop's period, a liveness report and a keepalive. In 0.3 the identifiers, files and comments were renamed.
Older journal entries, and the patches in `attempts/`, still use the old words. This table translates them.

| Old word | New word | In the code |
|---|---|---|
| vouch for, voucher | support, supporter | package `rules/support`, `peer.Supporters` |
| tenure (in the store) | leadership | `replicas.Leadership` in `leader.go`, `keeper.Phase` |
| beat (of the loop) | tick | `health.Tick` |
| quick beat | interval of quick heartbeats | `health.QuickInterval` |
| beat (to the liveness range) | heartbeat | `membership.Heartbeat`, `HeartbeatEvery` |
| beat (of a session) | keepalive | `session/keepalive.go` |
| haste | priority | `consensus.Priority` |
| restraint | election backoff | `BackoffUntil` |
| patience (of a lagging node) | timeout extension | `Lag.TimeoutExtension` |
| patience (elsewhere) | timeout | `learnerTimeout`, `LoanTimeout`, `scrub.Options.MaxWait` |
| shelf, shelve, unshelve | deferred queue | `apply.DeferredQueue`, `Cursor.Defer`, `Cursor.ApplyDeferred` |
| rows | row cache | `state.rowCache` |
| door | shared state | `serve.SharedState`, `Replica.Shared` |
| crew | worker pool | `admission.workerPool` |
| parcel | multipart message | `peer/multipart.go` |
| aside | out-of-band message | `consensus.OutOfBand`, `peer.OutOfBand` |
| burial, bury, buried | replica garbage collection | `lifecycle/gc.go`, `GCCount`, `collectGarbage` |
| sealing (of 0.1's records) | checksum backfill | `repair/backfill.go`, `Writer.BackfillChecksums` |
| witness (a saved log position) | high-water mark | `ranges.HighWater`, `Log.SetHighWater` |
| witness (a peer asked for the time) | clock peer | `serve.ClockPeers` |

## Words that stayed

| Word | Meaning | Why it stayed |
|---|---|---|
| streak | a support epoch | "Epoch" already names recovery epochs, and `support.Epoch`, which counts streaks. |
| remnant | keys that no replica owns | It is a field of the API, and "orphaned" is already used in another sense. |
| bar | to fence off a lost node for good | It is a gRPC method, and "fence" is what a recovery epoch does to older replicas. |
| refill | repair by snapshot | A metric has the name. |
| fork, rival | diverged histories; a competing candidate, plan or transaction | They are plain English. |
| round | the interval in which the loop lets work gather | It is plain English, and "batch" already names a request. |
| witness | a node that has seen another write | It is plain English. |
| tenure | one holder's time with a lease, in checkers and the console | It is plain English. |

Nothing that a user or a disk sees has changed. The liveness keys still begin with `{beats}`, and two explanations of a
takeover still say "vouch". Fault tests keep their names, by which their durations and known issues are listed.
