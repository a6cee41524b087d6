# A thousand nodes

## The questions

1. Do 300 machines with a core each, and 1,300 ranges for each, form a cluster and hold 400 requests a second each through a region's loss and return?
2. What, if anything, costs a node more on 1,000 than on 300?

One machine has run 100 idle nodes, but cannot give 300 a core each. The smaller cluster comes first, so that the larger is not spent on what it would show.
