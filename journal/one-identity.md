# One set of rules for identity

## The problem

Each of these made healthy nodes of 6117f8f give up their IDs, in the tests of `test/faults/identity_test.go`: three nodes started
for five seconds on empty directories, newcomers with a running node's `--advertise`, and copies of all five directories run as
staging. The causes were alike. A joining directory's word that it had an address, or had been some node, retired that node for good.
And any peer's word that it had seen more of a node's log was believed, even from a copy.

[Package `node`](../internal/node/doc.go) has the rules that replaced them. The options below were reasoned through, and not raced.

## Succession

| Option | Why not |
|---|---|
| A new disk claims nothing | The old node's replicas wait five minutes, go to its neighbours, and move again |
| Retire the old node after a delay | Any delay is shorter than some late mount |
| **The claim is only a hint for placement** | A node that returns must take its seat back, and its successor's replicas move again |

Raft never needed the retirement: an intact directory is just a voter that was slow. So the error for a replaced node is gone, with both
places that acted on it. With nine nodes and 30 ranges, a wiped disk got back exactly the ranges that it had.

## Telling a copy from its original

| Option | Why not |
|---|---|
| A copy is never the node without `--moved` | It breaks the documented move, and misses disk images |
| Ignore the word of a peer that looks old itself, by log position | A staging copy that writes more than production, and restarts, passes for production's future. The model shows it |
| A new random name at each detected copy | A disk image is not detected |
| **Each call carries the directory's recent starts** | It adds up to 32 pairs of numbers to each call, though not to frames |

Peers already stored the process and position that they last saw, so the history needs no new state on their side. It is checked in
the transport, and not in the store, because an old machine does harm before any frame is read: it takes over its node's stream, changes
its address in peers' books, and records that address in the list of nodes.

A staging copy with production stopped is the same, bit for bit, as a move of the whole cluster. Only `--join` says which cluster is meant, so a
copy forgets the addresses in its cache. Falling back on them after a delay was rejected, since a slow start of staging would then reach production.

## What the model found

A copy that only asks to be proved must not displace its original, so peers were changed to remember only processes that have written.
That was wrong as first built, and every test on real processes passed with it. The search found ten steps: a node writes unseen, restarts,
and acknowledges that write before it writes again, so nobody remembers it, and an older copy is then proved current. Now a process answers
nothing until its first sync.

A copy used to take part once it had heard all its peers. The search shows that with the original starting at that moment, each is
counted by a different peer. So it now writes first, and waits until every peer has seen that.

## A mount under a running node

The late mount was first tested by stopping the node between the empty directory and the real one. A real mount lands while the process runs.
Every access went by path, so on 6117f8f the process then changed files on the intact disk within three seconds. Checking the path before each
access would leave a window. Paths now resolve through the directory's descriptor, and a check each second only decides when to exit.

## Limits on the process

With `ulimit -n 256` and 600 idle connections to each of three nodes, 6117f8f lost its majority while it was sent 20 MB. Fixed shares of the limit were
chosen over catching `EMFILE`, which reaches whichever call comes next, the log's included. Idle connections are closed oldest
first, since a listener that blocks at its limit would lock out peers and probes.

## The size of the models

`go test -v ./internal/testkit/identity` visits these states. It then leaves out each of fourteen parts of the rules in turn, and prints the shortest history that goes wrong.

| Model | States |
|---|---|
| One node of three is copied: 4 writes, 2 restarts | 129,628 |
| The same with newcomers at its address: 2 writes | 20,533 |
| Both nodes of two are copied, as staging: 4 writes, 1 restart | 100,680 |
| Two nodes of three are copied, and all five directories run: 3 writes, 1 restart | 503,368 |
| Two nodes of four are copied, and the originals commit an entry on any majority | 34,951 |
| Four waiting nodes that name a balancer and one node: 3 calls of `init` | 5,825 |
| The same, and 2 directories are emptied | 102,441 |
