# A lost region's checks of the directory grew with the cluster

**Found by** a reading of the code, by a model. It was not seen on real processes, since it takes hundreds of nodes.

**Cause.** A node checks each split range that it inherits against the directory, at up to 50 a second. That was sized for 90 nodes. With 1,000, the survivors of a lost region could send 33,000 reads a second.

**Fix.** Above 90 nodes, each takes its share of one limit for the cluster, and at least five checks a second. So 1,000 nodes send about 3,300. A node's own splits are published at the old pace.

**Cost.** In a large cluster, a split whose holder died before publishing it stays out of the directory for longer: up to 20 s for each 100 ranges that its heir has inherited. Lookups find such a range through its replicas meanwhile.

**Test.** `TestPublisherWritesOnlyWhatIsMissing` in `internal/cluster/directory`.
