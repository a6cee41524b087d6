# A leader that salvaged its copy kept its followers waiting

One simulated seed of 600 left a system range without a lease for over 3 s. Its damaged leader had salvaged a copy, and installing that closes
the replica and opens it again as a follower. Nothing told the others. Their leader's node was healthy, so they refused every candidate for 2.4 s.

A leader now resigns before a snapshot replaces it. The test is `TestALeaderThatInstallsItsSalvagedCopyTellsItsFollowers`.
