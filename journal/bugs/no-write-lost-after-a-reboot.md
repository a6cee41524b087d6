# A recovery's plan trusted rebooted disks

`recover` says that "no write" may be lost if the voters that are gone are too few to have committed anything by themselves. It counted every live replica as a survivor.
So with two of five voters gone, and a third restored from before a write that those three had committed, the plan promised a write that no survivor had. This was found by reading.
It needs a range that has a majority of live replicas and must still be rebuilt, such as one that is damaged on all of them.

The census already had `unproved_voters`, but a replica fills that in only while its range waits, and leaves out disks that an operator has confirmed. So each copy now says whether it is
`proved_current`, and only those count. The field is positive, so that a node of 0.2 claims nothing.

| The replica | Counts |
|---|---|
| Has applied an entry that names its incarnation, or its node has had only one | Yes |
| Runs with `--trust-disk` | Yes, since every quorum rests on that promise too |
| Has only been confirmed | No. `recover` itself asks for `node confirm`, so an operator may give it just to get on |
| Is not named in a range from 0.2 | No, although quorums count it. Its disk may have gone back to before the upgrade |

The cost is that the plan says "writes after" some time in cases where nothing was lost. What is rebuilt does not change.
