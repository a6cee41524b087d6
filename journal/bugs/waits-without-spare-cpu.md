# On busy machines, planned work and costly requests delay other requests

**Found by** the fault suite, on machines that were short of CPU. **Still open.**

**How it shows.** With nodes on two shared cores, moves and rebuilds made requests wait 0.7 to 1.8 s, against a limit of 400 ms. On a busy machine,
one client's costly requests can hold up another's posts for over 500 ms. No request fails, and no answer is wrong.

**What was tried.** Traces on small machines showed [five causes](../slow-bystanders.md), and each was fixed. Slowing compactions did not help.
What the remaining waits are for has not been traced.

**Test.** The limits on waits in `growth_cluster_test.go` and `costly_test.go`, marked as `waits-without-spare-cpu`. A wait of over 10 s fails them outright.
