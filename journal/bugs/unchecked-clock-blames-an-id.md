# A node that had never checked its clock refused good transfers

Seed 7401742 failed with "the request ID is from the future". Seed 7000355 had failed in the same words, and had passed on later code before anyone traced it.

A node restarted while it was cut off, with its wall clock hours wrong. It had heard no peer, so its own clock stood for the cluster's time. As the driver of a transaction it refused a good ID, and sent its own time for the caller to make IDs from. The sound nodes refused those in turn, and after three new IDs the transfer failed as invalid. Nothing had applied, but the caller was told that the fault was its own, and that a retry was useless.

Until a node has checked its clock, it now answers such an ID as unavailable and gives no time, so the caller tries another node. The seed passes on the commit that it failed on, with this change alone.
