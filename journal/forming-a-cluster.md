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

A plan is offered to its nodes in order of directory ID, but for [followers](#a-thousand-waiting-nodes). Whoever meets a rival plan drops its own and finishes the rival,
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

## A thousand waiting nodes

On [1,005 nodes](a-thousand-nodes.md#1005-nodes), `init` through a node in `--join` formed nothing in 165 s, and through another took 170 s. There were three causes.

1. **A late node was called more.** A caller kept one hello open only at an address that had answered its last. After one timeout it sent five a second, seven times as many. It now always keeps to one.
   A node also holds a crowd's hellos for longer, about 4 s at a thousand, with jitter. It takes at most half of a hello's timeout, and the caller adds twice the last hold to that. So neither needs a new message.
2. **`init` made all its handshakes at once**, each against a timeout of 2 s. It now asks 128 at a time.
3. **Offers went one at a time.** A promise is for good, so two plans that were offered in parallel could each take half of the nodes, for ever.

The order matters only among nodes that two plans can both reach. An *anchor* names nobody, or is the least direct address in its own `--join`. A *follower* names an anchor.
Every plan with a follower has its anchor, and gets that promise first. So followers are offered the plan last, 32 at a time, and the rest go in order as before. With one `--join` for all, one node goes first.
Safety never rested on the order, and is as it was.

| Option | Why not |
|---|---|
| The least directory first, and then all the rest | Two calls that find different nodes may have different firsts. Planted, it fails `TestRacingInitsNeverBlockEachOther` about 230 times in 300 stories |
| Every node that someone names goes in order | Whether a node is named depends on who has started, so two plans can disagree |
| Send the layout to all, and then promise in order | It still takes a thousand round trips |
| A lower plan gives way to a higher | Promises could then be undone, and safety would need a new argument |
| Callers back off with a library's timer | A node that restarts counts as settled after 600 ms, and would not have heard from those that rest. A held hello breaks with its connection, and is sent again at once |

A `--join` can change between an `init` that was cut short and the next, and with it the order. So a hello says whether its node has promised, and `init` asks such a node first.
Two plans can still block each other if a `--join` changes, or a name fails to resolve, while two calls run at once. Release 0.4 does not know the new order either. `init` then says to empty the directories, which have no data yet.

| | Before | Now |
|---|---|---|
| 1,000 simulated nodes, 75 ms away: `init` with offers in order, and in parallel | 79 s | 3.4 s |
| 100 simulated callers: hellos a second at a node that answers too late, and 182 while it is prompt | 348 | Under 182 |
| 400 processes: until all had promised | 397 after 48 s | 6.3 s |
| 1,000 processes: the core of the node in `--join`, with no `init` | 0.19 | 0.06 |
| 1,000 processes: promises | None after 45 s | 796 after 58 s, when the run was stopped |

The processes had TLS, no delays and 100 ranges each. The node in `--join` shared one core with two busy loops, and the others shared three. Each ran once, on a machine that other work had overloaded.
At 1,000 that node got a tenth of a core during the offers, so the last row shows progress and no more. They were stopped before they served.
An earlier run at 1,000 with the new code formed nothing, because 36 nodes were missing. Another program had some of their ports.

A node whose `--join` names another by anything but its advertised address makes a handshake for each hello, since that may be a balancer. It now does so less often, but that case was not measured.
