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
