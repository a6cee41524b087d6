# Where the time goes at full size: the last build of 0.5

## The questions

Since [the last run](time-table-0.5-fenced.md), the rules for elections, hiccups and full nodes have changed, and so has a client's start. What do faults cost now at 400,000 requests a second?
Do 800,000 through a region's loss, `marketplace` at 200,000, and 1,200,000 or 1,600,000 through a kill hold? How long do 10,000 clients that start together wait?

The run was built without cgo by mistake, and its nodes stalled. So a control asks whether the default build stalls on the same kind of machines.
