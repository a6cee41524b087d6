# `recover` said that all was well while every range waited

Two of five nodes were gone for good, and a third had rebooted. The manual sent the operator to `recover`. That counted any majority as enough,
printed "No range needs rebuilding" and succeeded, and every range went on waiting for proof.

Each replica now tells the census which rebooted voters it waits for. `recover` prints the `node confirm` command, and refuses to run until the wait has ended.
It refuses before it changes anything, because its last steps need the system ranges, which may be among those that wait.

It could have rebuilt those ranges instead. But a confirmation has the same result, which is the newest surviving log in a new recovery epoch, and it copies no data and bars no node.
