# A restarted node with a wrong clock refused good request IDs

In one simulated seed, a node whose clock was three hours ahead restarted while it was cut off. It won a lease 31 ms after it first heard its peers, but took
their time only on its next beat. Meanwhile it refused a write as too old. No answer was wrong.

Until it has once known the cluster's time, a node now compares clocks in every turn. The test is `TestARestartedNodeTakesItsPeersTimeAsSoonAsItHearsAQuorum`.
