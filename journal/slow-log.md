# The log of slow requests

## The problem

A run on 90 machines had waits of 5 to 10 s that its counters could not explain. One holder refused 1,130 requests in a second while it delayed none, and
`overloads_total` did not say which of fourteen limits had refused them. A request that waited in its client left no trace on any node.

## The decision

Each ticket adds up its time in queues and while parked. When a request has taken 250 ms, it is counted under the stage that took longest. Once a second
a node logs each stage's count, and its slowest request. Refusals are counted by the limit that made them.

| Question | Choice | Why not the other |
|---|---|---|
| Which requests get a line? | The slowest for each stage in each second | A line for each of the first few would show the start of every second, and hide the worst wait |
| Who logs a wait in the client? | The node, from a number in the request | The Go client has no logger, and an operator has the nodes' logs and seldom the callers'. The cost is that a request which is never sent is never logged |
| How is the limit known? | The search for expired requests notes it for each queue, every 10 ms | By the time that a request starts, nothing holds it back |
| Which clock ends a request? | The end of the loop's last round | It needs no extra reading of the clock. A time can be short by one round, and the time that a read spends on the disk is missed if no round ends meanwhile |

The nodes' own requests are left out. At first they were not, and during a region's cut their retries of 4 s were the slowest in every line.

The rest was settled by reasoning, and the log's cost was not measured.

A response's way back is not timed, since its ticket has ended. The line gives the bytes that the client had yet to be sent, which shows a full connection.

## What it showed at once

| Run | The log or the counts said |
|---|---|
| One merchant at 25,000 requests a second, on an overloaded machine | Posts queued behind `writes_in_flight` once replication took 150 to 580 ms |
| A follower with a quarter of a core | 7,820 of 7,960 refusals were for `backlog`, and not for `cpu`. That led to [the order of applying](flow-control.md) |
| A region's return | A survivor that had been 60% busy held its own clients for `cpu`, for 543 ms |
