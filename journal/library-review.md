# Reading our use of Raft, Pebble and gRPC against their source

Tests seldom reach a library's limits or its rare errors. So a model read every call into the three libraries, beside
the code behind the calls that safety rests on. It found no stale read and no lost write.

## What was checked

| Library | Source read | For |
|---|---|---|
| Raft v3.6.0 | `raft.go`, `rawnode.go`, `log.go`, `log_unstable.go`, `tracker/progress.go` | What waits for a sync, votes included; the bounds on `Storage` at a restart; held-back commits around membership changes; the replies that the host makes up for snapshots and destroyed voters; shared memory |
| Pebble v2.1.7 | Commit, `Get`, flush and `Close` in `db.go`; reuse in `batch.go`; `SetOptions` and `SeekPrefixGE`; `ingest.go`; `open.go` | Flushes and ingests with no WAL; cursors over a batch that grows; limits; which errors prove damage |
| gRPC v1.85.0 | Sending, receiving and retries in `stream.go`; `Server.stop`; the transports' socket options | Buffers that are kept; replayed messages; handlers' goroutines; sizes; keepalives |

Each of Pebble's files was also removed, cut and changed in turn, to see what `Open` says. And 150 random histories of
1,500 writes, retries, reads, flushes and snapshots gave the same answers on a holder, a follower and a map, also with
Pebble's `invariants` build tag. Neither program was kept.

## What was found

Each has a test that fails without its fix. Nothing was wrong in the use of Raft.

| What the library does | What went wrong | Fix |
|---|---|---|
| Pebble panics at a batch of 4 GB | Commits were bounded by their requests' bytes. 1,000 short writes that each kept five values of 1 MiB **ended the node**, and a restart applies the same entries | Cut a commit at 8 MiB of changes |
| vtprotobuf's decoder has no limit on nesting | One request of 16 MiB **overflowed the stack** | A server measures the nesting of a message above 512 KiB before it decodes it |
| Pebble retries a compaction that meets damage, in level 0 with no pause | Damage that no request read was only logged | Every later commit fails, and the node is rebuilt |
| `pebble.Open` does not mark a missing or short table, or a missing manifest, as corruption | The node exited at every start, and was never rebuilt | Recognize those errors |
| Pebble makes a new store if its manifest's marker is lost. So does our log in an emptied directory | The node started as itself. Without its log it had forgotten its votes, until a peer noticed | Check the log and the state against each other |
| A gRPC handler's goroutines outlive it, and Pebble panics if it is closed under a reader | A node that stopped during a slow read crashed | The store waits for reads |
| Protobuf keeps unknown fields | They escaped the limit on a request, so an entry could outgrow any frame | Count them |
| gRPC clients take 4 MiB by default | Refusals did not count toward a frame's size | Count them |
| gRPC limits a message's bytes, and decodes it whole | 8 MiB of empty requests, conditions or etcd compares **kept 370 to 570 MB** for 0.6 s or more before any limit applied, and a message may have eight times that | Count a long message's parts first, by its descriptor, so that every service is covered |
| `Server.Stop` waits for connections that are in their handshake | A caller that stalled there held a stop up for 10 s | Close recent connections when the grace ends |

## Left as it is

- gRPC reports every error from a codec as `INTERNAL`, so a message with too many parts gets that code.
- Decoding is bounded for each message, at about 50 MB beyond its bytes, and not for a node. Many calls at once can each take that.
- A commit of writes that each read or store megabytes can take long enough for the node to fall silent.
