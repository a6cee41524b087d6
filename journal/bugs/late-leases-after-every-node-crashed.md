# System ranges were late after every node had crashed

**Found by** an hour of `verify`, with nine nodes on six cores of a busy machine. It is open, under `cold-start-on-few-cores`.

**How it showed.** After most restarts of all the nodes, the system ranges had leases in 1.3 to 2.6 s. Two took 3.3 and 7.1 s, against a limit of 3 s, and in the second a transfer outlasted its deadline. No answer was wrong.

**Cause, not proved.** In the worse case, each node took 4.5 to 5.4 s between opening its directory and serving, and leases came about two seconds after that. A node that restarted alone took under 3 s in all. The nodes probably replayed their logs on cores that were too few, but a stall of the shared disk would look the same. No profile was taken, and nothing was tried.
