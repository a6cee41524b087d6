# Forming a cluster once

## The problem

`init` must be safe to repeat, to interrupt, and to run twice at once through different nodes. There is no consensus
group yet to decide anything. If two clusters formed from one set of nodes, each would acknowledge writes that the other
lacks.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The node that is asked makes a cluster of one, and the rest join it | Two calls make two clusters. Every replica would also arrive [by split and snapshot](system-ranges.md#creating-120000-ranges) |
| A majority of the waiting nodes agree | Nobody knows how many there are: `--join` need not name them all |
| **Every node of the plan promises itself to it, durably and once** | All of them must be up during `init` |

A plan is offered to its nodes in order of directory ID. Whoever meets a rival plan drops its own and finishes the rival,
which already holds every one of its nodes up to that point. So two calls cannot block each other, and the next call
finishes one that was cut short.

Before it plans, `init` asks every node that a waiting node names or is named by. All must answer, since a silent one may
belong to a running cluster. A waiting node that is still called by the members of some cluster, as after its disk was
wiped, stops `init` too.

## Balancers

That walk assumes that an address is one node. With ten nodes that all named one balancer, which kept two halves apart, repeating
`init` made two clusters, each complete as far as it could see.

| Option | Why not |
|---|---|
| Dial the balancer many times | One that hashes its callers gives the same answer each time |
| Accept it with `--nodes N` | `--nodes 5`, twice, on ten nodes |
| Refuse any address but a node's advertised one | It would refuse `localhost` for `127.0.0.1`, and a machine's second address |
| **Require one direct address in each `--join`** | A cluster that names only a balancer must add one |

An address is direct if it is the answering node's advertised one, or resolves to nothing but the socket on which the call arrived.
Every plan then contains that node, which promises once. Two groups whose lists have no node in common are still two clusters, as they should be.

## Rumours

A waiting node used to remember the first cluster that it heard of, and tell others. Emptying five nodes in turn then kept a dead
cluster's ID alive among five empty directories, and `restore` refused. Now only members tell. The first answer also used to decide which
cluster a node joined, so one reused address was enough to mislead it. It now waits for an answer or a failure from each
address, and 600 ms for old peers to call. Requiring a majority of `--join` to agree was rejected: a list of fifteen with ten not yet
started would stop a cluster from growing.

`internal/cluster/formation` has the protocol, and tests that race calls of `init` and cut them short.
