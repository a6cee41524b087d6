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

`internal/node/formation` has the protocol, and tests that race calls of `init` and cut them short.
