# The customer's load on ninety four-core machines

## The questions

One 32-core machine can run nine nodes at the customer's load for each, or ninety nodes with almost no load. It cannot run ninety
loaded nodes. That leaves three questions which only more machines can answer:

1. With nine nodes, two successors share a failed node's 1,333 leases, and their elections fill their cores. With ninety, 29 share
   them. Is the worst wait then under 0.6 s, and if not, which step of the takeover is long?
2. A node has 8 peers in the lab, and dozens in a full cluster, so its frames are smaller. What does a request cost then, and do the
   nodes hold 800,000 requests a second?
3. 0.2 failed requests when a region was cut off, and moved 43 leases a second with no fault. Do windows, successors chosen by
   capacity, the client's cache of entries and calmer balancing cure those at full size?

The smallest cluster that answers them is the customer's: 90 nodes, with 24 more machines for the load.
