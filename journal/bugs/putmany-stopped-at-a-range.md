# `PutMany` succeeded without writing the keys past a range's end

**How it showed.** A `PutMany` of four keys in three ranges returned no error, and wrote two. Only the result's number said so. The manual warned of it, but a program that had been
tested on one range lost keys on the day that the range split.

**Cause.** The operation was built for the ledger's archiver, which sends the rest again, and was then published as it was.

| Option | What it does to a program that follows 0.2's manual and loops on the number |
|---|---|
| Refuse keys past the range's end, unless a flag asks for a part | It breaks, and so does 0.2's own archiver. A new client would also get the old behaviour from a holder of 0.2, which ignores the flag |
| Refuse only if a flag asks for all | It works, but the default stays wrong for callers in other languages |
| **Whoever routes the request sends the rest** | It works: the first number is the whole count, and its loop ends |

**Fix.** The Go client and `KV.Do` both send the rest, with one function, so the new client is right against old nodes too. A failure after the first range is an unknown outcome.
`first_range_only` asks for a part. The archiver sets it, since it must know each range that took a copy. A request on `KV.Stream` is addressed to one range and is unchanged, because 0.2's client
speaks that and cannot be told from any other caller.

A repeat under the caller's ID must write no key twice, so each later step's ID is a hash of the one before. My first draft set `first_range_only` on every step. That changes the batch's digest, so a repeat
through a new node of a write that an old node had taken would have been refused as a reused ID. The first step is now the caller's own request.

**The same kind elsewhere.** `Client.Do` makes a lone range delete atomic, and `Client.DeleteRange` and etcd's `DeleteRange` go on to the end. A lone `delete_range` sent over gRPC still stops with a resume key, as a scan does. That was not changed: each such step is promised to be atomic, and a caller could not tell if a node had run several.

**Tests.** `client/putmany_test.go`.
