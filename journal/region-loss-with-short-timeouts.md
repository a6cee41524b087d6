# A region's loss with short timeouts

## The question

[At full size](time-table-0.5.md) a region's loss cost 2.4 and 3.9 s, where 0.4's cost 1.6 s on another day's machines. On one machine it had become nearly twice as quick.
Is that the build or the machines? If it is the build, is it the short timeouts, and the rule for a deaf node in particular?

Only machines that their hosts slow down one at a time show this. Thirty nodes, with a third of the ranges and the load, have the same peers and work for each node, so they are enough.
