# The test of full disks left one disk with room

`TestFullDisksKeepRunningAndDeletesFreeSpace` once ran for over 20 minutes, where it usually takes 36 s.

It filled five disks, waited for the nodes to give up the log that they could spare, and filled the disks again. The feed added a third source of space.
A node now deletes its history before it counts as full, so the first filling may leave it never full. In that run the leaseholder gave up its log only
after the second filling, and had 282 MB free a second later. The test's 300 wasteful batches then met the limit on the rate of kept results, which
asks for a retry, in place of the final refusal of a full disk. Each took about 145 s, as that limit intends on a disk of 768 MB.

The store was right, and the test no longer made the state that it is about. It now fills the disks three times, with every assertion and limit as before.

A first attempt waited until each node's `disk_full` metric was set. That failed in 2 of 8 runs, because a node is full for only a second before it frees
its log, and filling the other four disks took longer than that.
