# The ledger service, imports and statements

## The problem

The ledger's rules lived in a Go package, so other languages had to copy them. A caller on one gRPC channel waited out its
deadline when its node was paused. An ordered import took a round trip for each entry.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| How the node reaches the keys | A client that dials its own node | A second router, a certificate and a hop |
| | **A client that calls the node's KV service in the process** | The same checks and admission, by construction |
| A decline | A field of a successful response | A caller that forgets to look pays out |
| | **An error, named in a trailer** | A status from gRPC or a proxy cannot pass for a final answer |
| Failover | A short deadline, and then the next node | It abandons a call that was only waiting for a new holder |
| | **Send a slow call to the next node too** | Safe, since the first answer for an ID is final |
| Ordered posts | One batch at a time | 110 posts fit a batch, which is 2,900 a second at a round trip of 38 ms |
| | Several, each conditional on the last ID before it | Wrong if that ID was posted earlier and its neighbours were not |
| | Several, with a counter key for the import | A crash leaves the key behind |
| | **Five, each conditional on every earlier ID in flight** | Two more lookups a post on average, and nothing to clean up |

## Results

Five node processes with the lab's round trips, on a 32-core machine whose load average was about 50.

| Case | Result |
|---|---|
| Importing 30,000 entries of 200 bytes to a merchant with no archive | 7,500 to 7,700 a second in three runs |
| Node.js, when the node that it called is paused | Worst wait 372 and 402 ms |
| The same, killed | 238 and 303 ms |
| The holder is paused | 512 and 484 ms |
| The node that it called is the holder, and is paused | 583 ms |

Without the conditions on earlier IDs, both tests of `PostAll` fail.
