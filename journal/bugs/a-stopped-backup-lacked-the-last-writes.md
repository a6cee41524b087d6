# A stopped backup lacked the last writes

`backup --follow` got SIGTERM a second after a transfer was acknowledged, and exited 0. The backup ended about two seconds before that transfer.
A write can be restored only once the log has a mark past it, and marks trail by up to 6.5 s. So an operator who stopped the payments, then the backup and then the cluster had a backup without the last payments.

A stop now opens a second feed with no cursor. Its first mark follows every acknowledged write, so the goal does not depend on this machine's clock.
The log goes on until it has saved two marks at or past the goal, because a restore's last cut is sure to reach only the earlier of the last two marks.
The second feed asks for a lag of 1 s, which brings the log's marks sooner too, and costs idle ranges more log entries while the stop lasts.

With five nodes, nine ranges and two shards, six stops took 0.9 to 1.4 s, and each backup then had as many keys as the cluster. It was not measured on a large cluster.
With the cluster down, the command exited 1 after 8 s, the default of `--stop-wait`.

`TestACleanStopSavesEveryAcknowledgedWrite` checks it. With no wait, that test restores neither of its two keys.
