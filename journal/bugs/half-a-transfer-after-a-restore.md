# Half a transfer showed just after a restore

An independent checker read every account as soon as `restore --at` had returned. In three of its five runs, an account at first lacked its leg of a
transfer that the original cluster had acknowledged, while another account had its own. A moment later the transfer was whole. The command line was too
slow to see it, and the project's own checks waited for the cluster to settle.

A backup has the records of the transactions that were open at its instant, and the new cluster finishes them once it opens. The ledger's reads
overtake open parts. That is safe on a live cluster, because a commit is acknowledged only after every part has applied. A restore breaks that premise:
the acknowledgement was given by another cluster.

| Option | Why or why not |
|---|---|
| `restore` waits for the open parts before it returns | The cluster is open by then, so a client that is already retrying still sees half. Each shard knows only its own parts, too |
| Finish the parts before the cluster opens | A range takes imports only until its first other write, so a restore that was interrupted then could not be repeated |
| Nothing overtakes a restored part | Chosen. It is one bit in the part's record, so it lasts through a failover, and a live cluster's transactions pay nothing |

`TestNothingOvertakesARestoredPart` covers the first leaseholder and a later one. With the fix, the same checker found no such read among 451, against 34 among 1,107 in the runs that had shown it.

## A trial balance was not zero either

The checker then got totals of -317 and 252 from restored books that were whole a second later. Those backups came from a cluster whose clocks had been
a year ahead. A restored record kept its timestamp, so an open leg committed a year after the trial balance's cut and was taken off, while its sibling
was among the restored keys and counted.

Raising the new cluster's timestamps to the backup's would have carried the wrong clocks into it for good. Giving each record the time of its own import
would still let a part outside a feed's prefix lift the commit above that feed's first mark. A restored record now has the earliest timestamp instead.
No mark can pass it while it is open, and it commits before all of them. The backup that had failed in two of three tries then gave zero in four of four.
